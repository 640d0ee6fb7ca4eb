# The ledger showed an ended batch's younger reports as aggregated

**Found by** a model tester, in a recorded run before 0.7.0.

**How it showed.** A `batch_size` task's batch expired with its oldest report, and the collector was told so. Both ledgers still had its
15 younger reports as `aggregated`. They were in no result and in no count of losses, which breaks the first promise for as long as
their own buckets last: up to 90 days.

**Cause.** A lane or a shard expires each part of a batch with that part's bucket. Only control knows that the batch has ended. The same
held for a batch that was lost or abandoned, whose buckets need not be old at all.

| Option | Verdict |
|---|---|
| Control tells each group which batches have ended | It needs a new set in the record that every group follows, and a revision for each end. It would free those sums sooner, but leaves the batches that 0.7.0 has ended as they are. |
| The ledger asks control | Not enough. A Helper dates a batch by its first job, so its control misses a later job's older reports. |
| The ledger asks control, and also ends any batch that has lost reports to an expired bucket | Chosen. Nothing new is stored, so it holds for old data too. |

The ledger already called a bucket expired before its groups had heard, so this is one more reason in the same place.

**Cost.** One more read of control for the ledger of such a task. It needs format 8; before that only the second rule applies. The sums of
the younger reports stay in memory until their buckets expire, as before.

**What the Helper cannot know.** If only the Leader gives a batch up, the Helper would still release it, and shows it as aggregated
until its oldest report expires. The Leader could tell it, by a new message and a new command at the Helper. That would change one label in a ledger, and
no total, so it was not built.

**Test.** In the simulator, `both_ledgers_expire_a_batch_s_younger_reports_with_its_oldest`, with the oldest report first and last, and
`a_batch_that_a_recovery_has_left_with_another_size_is_lost_and_the_next_one_fills`. Both failed before.
