# Batches that the Leader selects

A batch must have exactly N valid reports. But a job names its batch before the Helper has said which reports are valid, and a
task's reports lie in many lanes. The drafts themselves warn that this is hard.

## Who counts

| Option | Why not |
|---|---|
| Each lane fills its own batches | With three lanes, 3N - 3 reports could give no result. |
| A task's uploads all go to one lane | Uploads would wait out that lane's elections, and entries mix tasks. |
| Lanes pass a turn around | It needs fencing in each lane, and an idle lane that is down stops the task. |
| Control gives jobs places in several open batches | Faster, but one invalid report can leave 99 + 50 with no result. |
| **Control gives jobs places in one batch** | Chosen. The others were not built. |

A job is created unsent, takes places, and is cut to them under its own ID. The lane already counts each send first, and only
for an open job, so no new fence was needed. Places come back when the next job or a collector asks the lanes, so there is
no background task either.

The price is a round of commits for each batch, and control on these tasks' path. Histograms of 32, three nodes each, a debug
build on a heavily loaded machine, from the first upload until all had counted, three runs:

| `batch_size` | Reports | A second |
|--:|--:|--:|
| 100 | 1,500 | 131 to 147 |
| 1,000 | 15,000 | 1,050 to 1,260 |
| 10,000 | 60,000 | 4,800 to 7,000 |
| none | 60,000 | 9,000 to 12,500, mostly the uploader's time |

## Where the sums go

A bucket is at once a queue, an ID's expiry, a sum and a batch. We first meant to add a second kind of account. Instead a batch is
an interval of buckets beyond any date: its number in the high bits, and the reports' own bucket in the low ones. Seals, results,
noise, spans and backups then work unchanged, and no lane's or shard's layout changes. Real buckets are never collected, so IDs
stay until they expire without a new rule. A hash of the batch's ID would not fit those bits, so a Helper's control numbers IDs.

A batch ends with its oldest valid report's bucket. That covers expiry, both operators' restores, and `task recover`. We first took
that bucket from each job before it was cut or verified, and two random seeds lost batches early. The lanes now report it.

## Collectors

A random idempotency key must be stored before it is used, or its batch is orphaned. Ours follows from the batch's number, so a
follower's position is all that it needs, also at Janus. A key gets a batch only once that is full, so an abandoned request takes
none. We guessed that Janus would say `invalidBatchSize` until then, and it says `batchInvalid`.

## After a loss

A restored Leader first gave each unknown number the oldest full batch, so that followers could count on. A second reading found that
a number from after the backup then had two results. Now the Leader skips every number that it may have used, and says where to go
on. A count of eras would repeat when one backup is restored twice, so the next number comes from the clock.

That left out a task that is moved, or added again. And the jump was also at least a million, which put numbers ahead of the clock,
so two restores of a restored Leader's backup shared theirs. One rule now covers all of these: no batch begins with a number above
the seconds since 2026 began. Any Leader can then skip to its task's start, without knowing its predecessor. The price is that a task
whose numbers have jumped averages at most a batch a second. Finer units would outgrow 31 bits within years, and a name for each
numbering would have changed every collector's position. A start is skipped to only with the first batch, since until then it can be
lifted, or the Helper can show that the task is new. A Helper's numbers appear only in its own records, and can repeat after a loss.

`recover` can leave control and the lanes with different counts. Giving up the filling batch at each recovery would lose reports even
when nothing was forgotten, and control does not hear of a lane's. So the size is checked once, on the very sums that would be released.

About 1,600 lines of the product were added, and 200 deleted.
