# A follower stopped at every move of a live task

**Found by** a model tester, who followed the manual's steps for a move.

**How it showed.** One operator moved a task with `task import`, and the other stayed. The follower joined the bucket before the start to the first one
after it. The Helper refused that batch for good, and the follower printed nothing more.

**Cause.** The operator that stayed holds reports of that bucket, or has released it, and the new one has none. The Leader passed on the refusal as one
that may yet end, although it knew the start that explains it.

**Fix.** Once such a refusal has lasted, the Leader answers as for an expired first bucket. That is so for a mismatch or an overlap if the batch begins before
either operator's start, and for a short batch if all of it does. Followers already step past such a bucket, and name it. The Leader goes on asking the Helper, as for any
refused batch. It waits for format 5, since before that a refused batch blocks its later buckets too.

**Cost.** `collect` of such an interval gets `batchInvalid`, where it got the Helper's own refusal. The alarm `batch_refused` still gives that.

**What is left, and why no fix is possible.** A Helper of other software tells no start, so a follower still waits if that is the one that moved. Its `batchMismatch` is the same bytes as that of a Helper which has yet to finish a job, or of a
faulty proxy, and those batches are released later. A follower that skipped on it would leave a gap for good.

**Tests.** The case `follower-stops-at-a-move`. `edges::a_mismatch_at_a_foreign_helper_that_has_moved_is_final` is expected to fail.
