# A `batch_size` batch whose late report has expired at the Helper gets `batchMismatch`, and blocks its follower

Found by a model tester, before 0.7.0. Its report:

**Build:** 26f0b409. **Kind:** hang, with a wrong reason. It needs late reports, a batch that is uncollected at its expiry, and one outage of the Leader.

**Promise:** BS3 (an uncollected batch expires with its oldest valid report), CL12, FL3 and FL4.

**How it showed:** first in `recorder/ages.py`. In the case, batch 1 gets 50 new reports and then 50 late ones, and batch 2 is full too. The Leader is down until the late ones have expired at the Helper. It then answers batch 1 with `batchMismatch: the aggregators disagree on the reports in the batch`, with no obstacle. The follower's record is empty after 75 s, so it does not get the sound batch 2.
By reading, that lasts until the Leader's own watermark gets there, which is ten minutes plus a tenth of its lag. Later batches can expire at the Helper meanwhile. No total is wrong.

**Cause (by reading):** the Helper dates a batch only by its first job (`aggregator/src/helper/aggregation.rs:499`, `state/src/control/selection.rs:451`). A later job's older reports do not lower `Selected::oldest`. Their part expires in the shard (`state/src/aggregates.rs`, `close`), so the Helper's count shrinks while the batch is still live, and `helper/aggregate_share.rs` (`decide`) says `Mismatch`, or `TooSmall`, in place of `Expired`.

**How often:** 1 of 1 by the case, and once in 2 random runs.
**Ruled out:** `--control` sends the late reports first. The follower then has `expired` and batch 2.

**Fix.** If a selected batch lacks just as many reports as have expired in it, the Helper says that it has expired.

**A wrong guess.** That `ReadUsage` gives those counts. It skips the archive for one batch's buckets, so format 7 has a new query.

**Turned down.** Letting each job lower the batch's date costs a write to control, and a job that is cancelled later would end a
sound batch early.

**Cost.** One more read of each shard, only when the counts differ. **Test.** The tester's case.
