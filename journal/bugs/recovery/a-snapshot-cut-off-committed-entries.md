# A snapshot cut off committed entries, and a debug build died of it

**Found by** CI: in `a_backlog_drains_though_two_disks_filled_while_uploads_were_on_their_way` a node was gone at the end. The error
quoted the last eight lines of its log, which were all backtrace. The test then failed so in 2 of 14 runs on a busy machine.

**Cause.** A leader whose followers are full steps aside, which restarts its Raft. A restarted Raft knows of no commit after the newest
checkpoint. The new leader's snapshot ended among the old leader's uncommitted entries, and for such a conflict `openraft` cuts the log
back to the last commit that it knows of. That took off the entries that had made the group, and one of its debug assertions caught it.
A release build has no such assertion. By reading, it would have installed the snapshot and been right, but a crash between the cut and
the install would have left a log that is shorter than its witness says.

**Options.**

| | |
|---|---|
| Turn off `openraft`'s debug assertions | Hides the cut, and every other assertion with it. |
| Tell a starting Raft the last commit | The stored commit lags, so the window only narrows. Raft would also apply the whole log before it serves. |
| First send the replica's own Raft an empty append that names the snapshot's last entry | Chosen. Raft cuts only from the conflict, as for any append. What remains is a log that ends before the snapshot, which was already handled. |

**Test.** `a_leader_that_restarts_with_entries_that_never_committed_returns_by_snapshot` failed with Raft's panic before the change. An error
that quotes a node's log now leaves out the backtrace's lines.
