# Time from before a task existed made its results incomplete

**Found by** a model tester, on 0.8.0. `collect --all --last 14d` on a new task skips the older buckets as expired.

**Cause.** Every skip was taken for a hole.

**Fix.** A slice is due from its launch, or from an earlier report.

**Test.** `time_that_is_asked_about_before_the_first_batch_or_after_the_last_is_missed_if_the_task_existed`.
