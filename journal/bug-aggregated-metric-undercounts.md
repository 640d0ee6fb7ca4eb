# A metric misses jobs, and the outlook leaves out padding (open)

**Found by** a model tester, from reading the code.

**How it shows.** `reports_aggregated_total` falls short of the ledger after a pause. And a slow node can fill its disk
a third sooner than the outlook of `status` says, which has not been reproduced.

**Cause.** The metric misses a job whose commit its node did not see. The outlook leaves out the log's padding.

**No fix was tried.**

**Test.** `losses::the_metric_of_aggregated_reports_includes_a_job_whose_commit_went_unheard` in the simulator, which is
expected to fail. The outlook has none.
