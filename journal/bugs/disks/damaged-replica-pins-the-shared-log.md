# A damaged replica kept finished reports in the shared log

**Found by** a model tester, from reading the code, and then shown on real processes.

**How it showed.** While a replica was too damaged to open, other groups' finished reports stayed on that node's disk, up to 96 MB of them.

**Cause.** The replica's records in the [shared log](../../decisions/shared-log.md) may be the last copy, and segments leave only from the log's start.

**Fix.** Every 30 s, entries that are overdue for settling are copied to a new segment as one batch, and the older segments go. At a start, a
record that goes back to an earlier index takes the place of all before it. Without that rule, a crash between the deletions of two segments
would leave the tail of the originals before the copy, which reads as a gap. 0.4.0 lacks the rule, so copying begins at format 5.
On real processes, a shared log that had stayed at 4 MB fell to 64 KB, and the replicas lost nothing once they were mended.

**Cost.** Up to about 2 MB is written every 30 s for each such replica, while the node takes other entries.

**Tests.** `sharing::a_replica_that_cannot_settle_keeps_its_own_entries_and_no_others_on_disk_through_any_crash`, and
`crashes::nor_does_one_while_records_are_carried_to_the_shared_logs_end`.
