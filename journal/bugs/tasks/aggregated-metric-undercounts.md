# A metric missed jobs

**Found by** a model tester, from reading the code.

**How it showed.** `reports_aggregated_total` fell short of the ledger after a pause.

**Cause.** A node counted a job when it heard that its entry had finished it. If that reply was lost, the node found only that
the job was no longer open. The Helper had the same fault.

**Fix.** A node counts the job whether or not it hears. The metrics were already documented to count a retried job twice, and now that is their only error.

**Turned down.** An exact count needs the lane to record whose entry finished a job, and a counter in memory would still forget at a crash. The ledger is exact.

**Cost.** A job whose entry is lost is counted again when it is retried.

**Test.** `losses::the_metric_of_aggregated_reports_includes_a_job_whose_commit_went_unheard` in the simulator.
