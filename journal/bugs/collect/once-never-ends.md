# `collect --all --once` never ended beside a busy `batch_size` task

**Found by** a model tester, on 0.6.0. The run also locked out later ones.

**Cause.** A run ends once each task's next batch is due after its start. A numbered batch is always due, and each one that came
started the wait for `--timeout` afresh.

**Fix.** A task is left at its first batch after `--timeout`, if the run has had to wait for one to fill, or once
a batch holds only reports from after that. All that was full at the start has then been taken.

**What was not done.** Stopping at the first batch that is not full would leave a backlog that is just being counted to the next run.

**Test.** `tests/cases/collect/once-never-ends`.
