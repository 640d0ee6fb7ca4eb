# Open: upgraded helper cannot end a task

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** The Helper upgrades first, and then runs `task end`. By docs/guides/tasks.md, a Leader of the last
release then stops taking uploads.

**Cause.** `helper/aggregation.rs:506`. Both go if 0.5.0 is no longer served, but try the same across the next upgrade.

**Fix.** None has been tried yet.

**Test.** `tests/cases/upgraded-helper-cannot-end-a-task`, expected to fail.
