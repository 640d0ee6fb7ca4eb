# A snapshot from before the upgrade undid commits

Found by a model tester, who tried to break a fix. Its report:

**Kind:** loss. **Promise:** B1, FM2; REP4's fix ("a partner that has heard from the machine since ... can tell").

A snapshot is taken while the node runs 0.6.0. All nodes are upgraded, the format is raised, and both partners hear its counts. It is put back and started

with the new binary, with the outages of `machine-snapshot-undoes-commits`. 100 of 150 acknowledged reports are stored. The node that has all 150 then panics

at its start (openraft raft_state/mod.rs:292: two leaders in one term).

**Cause:** the snapshot has marks and no `counts`, so `multiraft/src/rollback.rs:88` draws a new series and the marks stay trusted. `:139` ignores a count of

any other series. There was no reboot, so incarnations do not help.

**Try:** give up the marks if a partner repeats another series while this node kept marks that came with no counts.

**Repeated:** the first node died in 5 of 5; the last script, which reads the ledger, ran once. Control (snapshot after the upgrade) passes, 1 of 1. Needs SPLITSUM_RELEASED.

**Fix.** A node that finds marks without counts takes a series that follows from the boot's ID. The upgraded node and its restored snapshot
thus have the same series, and the partner's higher count exposes the second. Counts are now stored before the first mark, also by `recover`,
so only 0.6.0 leaves marks without them.

**Turned down.** Giving up such marks would make each upgrade a recovery, and strand a sole voter. Deriving every series from the boot would
accuse a pod whose marks were cleared without a reboot.

**Cost.** None.

**Test.** `tests/cases/upgrade/snapshot-from-before-the-upgrade`.
