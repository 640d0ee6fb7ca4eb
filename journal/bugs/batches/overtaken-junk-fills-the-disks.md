# Fixed: overtaken junk fills the disks

Found by a model tester, who tried to break a fix. Its report:

Kind: hang and security (an anonymous client stops every task's uploads). Found by break-sized on splitsum-repl (945f62a2).

Promise: FM5, UP9, UP10, UP12.

Seen: default settings, 120 MB of room. 30 MB of junk wait for a sized task's last place, beside another task's ordinary load. The

disks go 140 MB below their reserve and keep falling, every upload of every task is refused, and with no load at all each node

writes about 50 MB a second. The valid report that would free the junk can no longer be uploaded.

Cause (by reading): `favour_newest` (leader/aggregation/overtake.rs:93, new in cd902d42) halves a run into about ten jobs that all keep

the whole run's stretches. `move_one` (relocate.rs) copies all of a job's stretches, so one pass stores the junk ten times.

`Backlog::bytes` counts only `own_bytes` (state/src/lane/work.rs), so nine tenths look like finished log, `is_worth_moving` stays

true, and the copying never ends. It had been suspected that `relocate.rs` may copy cut jobs without end; overtaking makes it easy.

With plenty of room, the same endless copying should begin at about 45 MB of overtaken junk a lane (not run).

A fix to try: move only a job's own positions, or move the jobs that share stretches once.

**Fix.** Overtaking is taken out again, since this was worse than the stall that it mended. No release had it.

**Test.** `tests/cases/batches/overtaken-junk-fills-the-disks`.
