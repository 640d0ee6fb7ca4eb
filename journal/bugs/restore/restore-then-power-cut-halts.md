# A power cut after one disk's restore halted control

**Found by** a walk of the recovery model, which was then made to excuse it, and by a model tester on real processes.

**How it showed.** One disk of three was old, and another had every acknowledged entry, but the group halted for old disks.

**Cause.** A leader with a slow disk writes a commit to its witness before it has synced the entry itself. After a power cut its disk is
behind the witness, and passed for a second old copy. With two, a group waits for all that they had synced, which included an entry that
was never committed and is on no disk.

**Fix.** The witness also records how much of what was committed the replica had synced. The commit must still be reached, but the disk
counts as old only if it is behind that. Having the leader wait for its own sync would let one slow disk hold up every answer.

**Cost.** A few bytes for each replica in the witness, which release 0.6.0 ignores.

**Tests.** The case `restore-then-power-cut-halts`, and `one_old_disk_stops_nothing_beside_a_leader_that_loses_power_before_its_sync` in the
model, which no longer excuses such halts.
