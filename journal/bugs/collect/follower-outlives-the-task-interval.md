# A follower never ended after a `task_interval`

Found by a model tester, on release 0.6.0.

**How it showed.** It went on joining empty buckets, though no report could count again.

**Cause.** Only `task end` counted as an end.

**Fix.** So does the end of the interval, once `max_report_age` has passed too. One function gives that time for both
batch modes.

**Cost.** None.

**Test.** `tests/cases/collect/follower-outlives-the-task-interval`.
