# `--once` misjudged a filling task

Found by a model tester, who tried to break a fix. Its report:

Kind: promise (FL9, pipeline.md). Two ways, both with a splitsum Leader and a `batch_size` task.

1. With --paused, a regression from 31a5aa36: after one batch, 2,000 reports are stuck. `--once` waits out --timeout, prints nothing and exits with 0. 0.6.0 says why and exits with 1. Cause: src/clients/collect/all/worker.rs:233 takes any wait in `Filling` (or with no stage) for "past the horizon", however long that batch has made no progress.

2. Plain use: a healthy task under steady uploads has no full batch during the run. `--once` waits out --timeout and exits with 1, "1 of 1 tasks are not up to date". Cause: worker.rs:225 needs `has_advanced`, and collection/next_batch.rs never says Short while a report is pending.

Repeated: 2 of 2 each. Both controls pass.

**Fix.** The first is fixed: a run ends well only on a batch, and never in a wait. For the second, the Leader holds the request for up to 2 s, until the reports from before it have ended, and calls the batch short if it is still not full.

**Cost.** A batch that fills during that hold is given up to 2 s later. A Leader whose reports always wait longer, or one of 0.6.0, still gives exit code 1.

**Later.** A model saw the case fail on a busy machine, where reports took over 2 s. The hold now goes on for up to 8 s, as an interval's does, if the Helper has
answered a job in its first 2 s. It still ends within 2 s of a batch filling, and in an outage it is as short as it was. Reports that always take over 8 s still give exit code 1.

**Tests.** `tests/cases/collect/once-misjudges-a-filling-task`, and `a_batch_that_fills_steadily_is_called_short_though_each_job_takes_seconds`.
