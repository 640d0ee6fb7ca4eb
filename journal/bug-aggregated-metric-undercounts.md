# A metric misses jobs (open)

**Found by** a model tester, from reading the code.

**How it shows.** `reports_aggregated_total` falls short of the ledger after a pause.

**Cause.** A node counts a job when it hears that its entry has finished it. If that reply is lost, the node finds only that
the job is no longer open.

**Why it is open.** The lane does not record whose entry finished a job, and the next leader may have sent the same job. So
counting a job that is found closed would count some twice, and not counting it misses some. Having one replica export
the lane's own total would miss every job while that node is down, which is more. Recording the node in the lane needs a
new layout, and a counter in memory would still miss the jobs of a node that crashes. The ledger is exact.

**Test.** `losses::the_metric_of_aggregated_reports_includes_a_job_whose_commit_went_unheard` in the simulator, which is
expected to fail.
