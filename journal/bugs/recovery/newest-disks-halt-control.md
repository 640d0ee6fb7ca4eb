# Putting the newest disks back halted control

**Found by** a model tester, on release 0.6.0.

**How it showed.** A cluster was started from old copies by mistake, and the groups that were behind halted. The operator put the newest
disks back, as `status` said, and control halted instead. Idle lanes had also acknowledged uploads onto the old disks.

**Cause.** The halt was for each group. One that had written nothing since the copy elected a leader on the old disks, so its witnesses went
beyond the newest ones.

**Fix.** One replica that is behind shows that the whole directory is old. No replica on that node starts Raft, and no other group's recovery
takes the node's answer, until some member's log is seen to have what was committed. The second half is needed because after a power cut
only the former leader's witness may know. It is in `recovery/old_copy.rs`.

**Cost.** Control is down while old disks halt any group that shares a node with it. A node's replicas now start only once all have opened.

**Test.** The case `newest-disks-halt-control`.
