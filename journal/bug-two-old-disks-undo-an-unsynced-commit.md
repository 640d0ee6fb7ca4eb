# Open: two old disks undo a commit that their leader had not synced

**Found by** a model, with a walk of the recovery model that restores any disks and has witnesses. No walk had both. It has not
been tried on real processes.

**How it showed.** Both followers sync an entry. The leader commits it, writes its witness, and dies before its own sync. Both
followers get old disks before their witnesses have the entry, and one of them is rebooted. The other is then elected without it.

**Cause.** [A disk counts as old](bug-restore-then-power-cut-halts.md) only if it is behind what it had synced. So only one disk
is known to be old, and the leader's witness does not halt the group. Two bad disks of three are beyond the fault model, but R16a
says that a witness shows them.

**Fix.** None has been coded, for lack of time. Counting the leader's disk as old would bring that halt back.

**Test.** `two_old_disks_undo_no_commit_that_their_leader_has_witnessed_and_not_synced`, expected to fail.
