# A full node never came back if its lanes had sums on disk

**Found** by two models, as testers of release 0.8.0. One of a Leader's nodes had a smaller disk, which a backlog filled. The others drained the backlog. The full node kept its
finished log, and stayed out of service for as long as anybody waited.

**Cause.** Only a snapshot frees the log of a follower that has fallen behind its leader's. A snapshot whose files do not fit is refused, and a lane's now has its sums as files.

**Fix.** A follower on a full disk gives its replica up, if the snapshot is beyond its log and would fit in the place of its own files. That takes the path of a damaged replica: the
node says "empty", and the files stay until a leader with a quorum orders a new replica. An empty learner has nothing to give up, so this cannot go round in circles.

**Rejected.** Keeping room for the largest snapshot. A full follower does not know how large its leader's files have grown since.

**Open: a borrower.** A recovering replica that must [borrow](../../../crates/multiraft/src/recovery/borrowing.rs) a snapshot is refused in the same way, and logs that. It cannot be rebuilt, as its group has no
leader. It could only delete its log before it has the snapshot, while the lender's disk, which cannot be written, holds the only other copy. So it waits for the operator to make room on either disk. This is by reading.

**Test.** `a_follower_whose_old_log_leaves_no_room_for_a_snapshot_is_rebuilt`. In one run of the tester's script, the node was ready again with no log left, and a collection did without another node. The script
still failed, since it also demands a cluster without alarms: with 270 MB of its 400 free, that disk counted as down to its reserve. The alarm was right. That reserve is 80 MB and eight times the lanes' checkpoints, each
of which holds anything up to 16 MB of sums that have yet to cool. So it was 225 MB in one run, and can be more than the whole disk. Three more runs passed, as did the other tester's script, whose node had 673 MB free 2 s after the backlog had drained.
