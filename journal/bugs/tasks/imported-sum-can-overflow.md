# An imported DAP-18 sum could pass 64 bits

Found by a model tester of an earlier release.

**How it showed.** That showed only once the batch was closed, and stopped a follower for good.

**Cause.** The limit on `max` spared imported tasks.

**Fix.** A node refuses any new DAP-18 sum whose `max` is over 2^32, whether it is imported, offered or repaired to that. A
task that it already has is spared, and a follower or `--each` names such a batch as skipped and goes on.

**What did not work, or was turned down.** A total of 100 from 100 reports with a `max` of 9e18 is still refused, and
rightly: 100 plus the modulus gives the same shares.

**Cost.** Such a task can no longer be moved here. One that an earlier release imported can still lose a batch.

**Test.** `a_sum_that_can_overflow_cannot_be_imported`.
