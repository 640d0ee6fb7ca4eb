# Open: once never ends

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** `--all --once` never ends while a `batch_size` task gets uploads, and locks out later runs.

**Cause.** `follow.rs:395`, `all/worker.rs:163`

**Fix.** None has been tried yet.

**Test.** `tests/cases/once-never-ends`, expected to fail.
