# A report that has not counted gets one new date

An outbox's request can be cut off or get a 503, and its bucket be collected before the next try. The device cannot tell whether the
report counted, so [the Leader says](../bugs/packages/rate-limit-costs-an-outbox-its-queue.md#the-rest-the-leader-tells). The device cannot check that either.
A first version let each such answer make the value undated, and a stand-in that lied got one value under four dates in three flushes.

## On the device

| Option, by reasoning | Verdict |
|---|---|
| Make the value undated, and store that it has had its one chance | A second mark in each line. A Recorder merges an undated ping into a later period, under a new ID, which loses both the mark and the ID. |
| Count the answers within a flush | The next flush starts again. |
| **Keep the old date until the new one replaces it, in one write** | No new mark: the line loses the one that lets a flush change its date. To the rest of the code the value is never undated. |

The replacement names the date that the answer was about, so a flush that overlaps cannot undo another's new date. If no report with the new date
leaves, the old date and its mark come back. The cost is that the answer is not stored. A flush that ends before it can date the value
sends it under the old date and asks again, and the Leader may have forgotten by then. That is a loss which is reported.

## At the Leader

A yes needs all of these, and each has a test that fails without it.

| Condition | Why |
|---|---|
| The ID's shard has a marker, which it made as the bucket was collected, at format 9 | The marker leaves with the IDs. |
| The shard then had the bucket's IDs in one cohort, and the task was never repaired | Another cohort may leave, or have left, before the marker's. |
| No rollback reaches the bucket, by what control and the groups say after the shards have answered | A result's mark knows nothing of a later rollback, and [a shard serves before control knows](../bugs/packages/recovered-shard-calls-a-counted-report-uncounted.md). |

The Helper's own IDs are a second guard, since the ID stays.
