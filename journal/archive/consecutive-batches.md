# A design for fast selected batches that leaves one short at most (not built)

**Problem.** A task with `batch_size = 100` counts about 200 reports a second, and should take 5,000. [Many batches at
once](many-batches-at-once.md) could leave each of them short. The promise to keep is that once nothing is pending, at most one
batch is short. All of this entry is a model's reading of the code. Nothing was built or measured.

## Why the Leader cannot do it alone

Suppose that the Leader fixes each report's batch before it has the Helper's final verdict, as DAP has it. If jobs for two batches
are under way, the Helper may reject one report of each, whatever it has said before: they can grow too old, or lose their key.
If no later report comes, both are short. Neither can be mended from the other, since both operators keep only sums. So one
batch may be in doubt at a time, and the rate is one batch for each round of commits. With other software that is the limit.

| Option | Verdict |
|---|---|
| Later reports fill the holes | Only if some come. That is what was taken out. |
| Move reports from a later batch into a hole | Both operators would keep each report's share until collection, and agree on each move. |
| Join two short batches | Their counts do not add up to the size. |
| A job is exactly one batch, which the Helper counts whole or not at all | It is sound. But one invalid report in a hundred fails 63% of jobs, unless each is verified twice. |
| **The Helper counts one job into consecutive batches** | The best found. |

## The design

One job of a task is under way at a time. Its request names the filling batch, how many places are free there, and a seed for
the IDs of further batches. The Helper verifies and claims as now. It then **sorts the accepted reports by bucket and position**, fills
the free places, and cuts the rest into whole batches and one remainder. The Leader makes the same cuts from the same verdicts.

Each job finds at most one short batch, and leaves at most one, whatever it rejects. The first entry at the Helper decides a job, so a
repeat gets the same cuts. Each report is verified once, and a job of 2,500 each half second would give 5,000 a second.

What it must take care of:

- **The sorting is needed.** A batch ends with its oldest report. Without it, a few late reports that expire during an outage would end every
  batch of the job. With it they end the filling batch, and one more that has fresh reports. Today they end one.
- **A shard may still reject a part as it commits,** if that bucket has just expired. The cuts would then not follow from the verdicts. So
  a new command must refuse the whole commit instead.
- **A job that is dropped in doubt** ends the filling batch, as now. Its seed is never used again.
- **A Helper that ignored the seed would overfill a batch.** So such a request must be one that other software and 0.7.0 refuse. A
  job must be made anew if its task moves to one of those.
- **One job at a time needs large jobs.** The scheduler would have to let a backlog form, where it now opens many small ones.
- The simulator's audit can stay. Its record of each report's batch must learn the cuts.

It needs stored state: the free places and the seed in a job's `Places`, a tally of several batches, and the shard's command.

## What else a lasting rate needs

| | Today | At 50 batches a second | What it takes |
|---|---|---|---|
| Numbers, by the clock | One a second since 2026 | A week | 64 a second, and so more bits |
| Numbers, by their 31 bits | | 16 months | Buckets with 38 bits of number and 24 of date, in the unused upper half. That needs a precision of 256 s or more. |
| The follower | One request at a time | 50 in flight | A window. It closes batches that it has not yet recorded, which `keep_results` can then delete. |
| The ledger | One reply, with every batch | 4 million rows a day | Pages, or counts by bucket |
| A backup's snapshot | Every batch, in memory | 260 MB a day | Stream them, as the results are |

**Why it was not built.** The cuts alone would give a burst, as the design that was taken out did. All six parts change the
protocol, both operators and the collector, and the new numbers need a format. A larger `batch_size` gives the rate today: 10,000 [took
5,000 a second](../decisions/selected-batches.md).
