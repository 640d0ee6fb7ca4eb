# Open: a restore costs a `batch_size` task its uncollected batches, and a day

**Found by** a model, from the limits of release 0.6.0.

**How it shows.** After a restore with a true `--lost-at`, uploads are refused for a day and five minutes.

**Cause.** A restored cluster has no report IDs. So it must refuse every timestamp that may be in a released batch, or a lying partner
could have that batch counted again without one report. While its clocks are wrong, a cluster accepts reports that are dated ahead.

## Tried and taken back: five minutes

The idea was to bound what is released, rather than what is accepted. Let `L` be the time by which the lost cluster had stopped.

1. Neither role lets a selected batch go while its newest bucket is over five minutes ahead of proven time.
2. Proven time has surely passed, so it is at most `L`.
3. So a restore need close only the buckets up to five minutes after `L`.

The day stayed for older backups, for a day after the upgrade, for tasks that are collected early, and for `--drop-reports`.

**Step 2 is wrong.** Clocks that are all ahead for ten minutes are believed, and proven time falls again when they are corrected. A model
that tested the change set the clocks three hours ahead for 15 minutes, released a batch, and corrected them. It then made a backup, and
restored that with a `--lost-at` that was true by every clock. Three hours later it sent 99 of the reports again with one other. The results
were [0, 99, 0, 1] and [1, 99, 0, 0], which shows two measurements. Release 0.7.0 counted none of the 99.

The wrong guess was that every other task has the same weakness. But a backup keeps an ordinary task's collected buckets closed, and
has nothing of a selected batch's dates.

| Way to keep the five minutes | Why it was not taken |
|---|---|
| Control keeps each task's newest released bucket, or the highest time that it has believed. | A backup from before the fast clocks has neither, and is the same as one of a cluster whose clocks were always right. |
| Ask the partner what was released. | The partner is the one who may lie. |
| The operator vouches that the clocks were never ahead. | Nobody can check that after the cluster is gone, and a wrong word is a leak. |

So the day is back. It covers a wrong time zone, which is the usual way for all clocks to be wrong alike. It does not cover clocks that
were believed while they were over a day ahead, if that time has not yet come when the cluster is lost.

**What stays of the attempt.** Step 1, since it keeps a short step of the clocks by more than a day from releasing anything. Its cost is
that new batches can wait for ten minutes, after all of a Leader's machines have been down for over five. A task that is in a backup also
gets no coarser buckets from a repair, since the restore would go by the backup's.

## Tried in part: tell new reports by their key

No rule on dates can shorten the day, as the table shows. A rule on keys could. A report that is sealed to a key which was made after the restore is in no
batch of the lost cluster's, and a partner cannot seal an old share again. So the day's buckets could stay open to such reports alone.

The Helper's half was built, on the branch `losses-lost-fresh-keys`, and run in the simulator. Seven minutes after a restore and a rotation, reports for the new key
filled a batch, which gave its total. But five reports for the old key were acknowledged, and the Helper rejected them. Today they are refused, so that half alone
turns a refusal into a loss. By reading, the whole needs all of these:

| Step | Why |
|---|---|
| Control stores which keys the backup had, and a restore rotates the key | A key's date changes with its state, so nothing says today which are new. |
| A restored Helper names its new keys, and the Leader stores them and refuses uploads for the others | Otherwise it acknowledges reports that the Helper rejects, which is worse than refusing them. |
| The day stays for a Leader of 0.7.0 or other software | They would do just that. |
| A restored Leader's batches get numbers that the lost one cannot have used | Numbers go by the time, and are skipped for the same day. Without this, reports are taken but wait a day for a batch. |

Clients keep a key for a day, so those that do not fetch it again when refused would gain little. It changes stored state, the messages between operators and
the check of each upload, and a slip in it shows a measurement. It is the way to end this bug, and the rest of it has not been built.

## Tried: hold batches while the clocks may be days ahead

This aims at the leak alone. Two holds were built, on the branch `rollbacks-fast-clock-trials`, and a Helper with a backup was run in the simulator. Its clocks went two
days ahead, it was asked for a batch, and it was restored on right clocks. "Leaks" means that the batch was released, and that the restore left its dates open.

| The clocks | Today | Stop the tasks for the operator after a leap of a day | Release nothing dated 12 hours beyond the watermark |
|---|---|---|---|
| One step, for 15 minutes | Leaks | Holds | Holds |
| One step, for 5 hours | Leaks | Holds | Leaks |
| Three steps of 16 hours, 3 hours apart | Leaks | Leaks | Leaks |
| Right, after an outage of two days | Releases when first asked, at 15 minutes | Still holds after 5 hours | Releases after 230 minutes |

Neither was kept. Each holds the batch of the existing test and leaves the leak, and each makes an ordinary outage cost hours, or an operator.

**No rule at the lost cluster can end it,** since a start on clocks that are days ahead is the same as a start after days. **Nor can one at the restored cluster,**
unless it refuses the backup's keys for good. A released report whose date has come looks just like a new one from a client that has pinned its key. So the
rule on keys ends the leak only by shutting such clients out, and beside a Leader that cannot be told, by rejecting their acknowledged reports. Ending the task does as much, and loses none unseen.

## The uncollected batches

The backup is the same whether or not the lost cluster released one, and a second release could show a measurement.

**Tests.** `tests/cases/restore/restore-costs-a-sized-task` is expected to fail. `tests/cases/clocks/sized-batch-of-corrected-clocks-releases-twice` and
the simulator's `reopening` hold the day in place, with a backup from after the fast clocks and one from before. Clocks that were over a day
ahead defeat it: `nor_does_one_from_before_days_of_fast_clocks` shows the second release, and is expected to fail.
