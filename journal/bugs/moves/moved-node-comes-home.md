# A node that was moved to another machine and back lost acknowledged reports

**Found by** a model tester, checking a record of requests against the promises.

**How it showed.** Node A was started on another machine with a copy of its disk, and committed 100 uploads with B while C was down.
B crashed, and A was started on its first machine again. Its old marks matched its old disk, so it resumed at once, and elected a
leader with C. The hour was released with 200 of 300 reports.

**Cause.** A mark proves that its own machine saw nothing later, and not that the replica never ran elsewhere.

**Fix.** On the other machine A had no mark, so it had to ask every member. That makes them all witnesses. Each start without a mark
takes a higher *incarnation* number, and every Raft message, inquiry and answer carries all the numbers that its sender knows. A
superseded incarnation is refused, and recovers once it has heard that it is one, and [has been called](../other/two-incarnations-depose-each-other.md).

| Also weighed | Why not |
|---|---|
| Deleting the marks at a clean stop | It misses a crash, and makes every restart wait for all members. |
| Asking a quorum at each start | A new wait, which must find the right members from an old log. |
| Random numbers, of which the last inquiry wins | A late message would accuse a sound replica, perhaps while a partner is down. |
| Keeping the numbers in `meta` | A node with a full disk could not answer an inquiry. |

`recovery_model::moving` loses a commit without the refusal, or if a partner that reboots does not learn the numbers again.

**A fault in the fix.** The numbers were first stored by replacing their file, and a failure stopped the replica. A model tester filled one
node's `/dev/shm` and rebooted another, and the cluster stopped. The file is now made at the start and written in place. If even that fails, the
replica gives up its mark and carries on.

**What remains.** A witness that runs 0.4.0 remembers nothing. A snapshot of a running machine's memory still restores a mark with its
disk, and that shows only if the replica has recovered in between.

**Cost.** Up to about 100 bytes in each of Raft's messages, which 0.4.0 ignores.

**Tests.** `moving::` in `multiraft`'s `hosts`, and `disks::a_node_whose_marks_have_no_more_room_answers_a_partner_that_has_rebooted`.
