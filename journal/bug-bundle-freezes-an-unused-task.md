# Open: bundle freezes an unused task

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** Both operators import a task with the same wrong min_batch_size, and move it under an agreement that
has 70 other tasks. The clients have the right one, so the Leader can read none of their 300 reports, and sends none.
The task is not in use: `task repair` must be taken, and the reports must then count. The clusters are over a week old,
or the uploads would be refused.

**Cause.** `sweep/shipment.rs:157`, `control/tasks.rs:215`

**Fix.** None has been tried yet.

**Test.** `tests/cases/bundle-freezes-an-unused-task`, expected to fail.
