# Open: sized task stalls after a restart

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A task with a `batch_size` and a backlog must go on counting once its Helper is back.

**Cause.** The job that holds the places sorts last (`planner.rs:258`, `places.rs:31`).

**Fix.** None has been tried yet.

**Test.** `tests/cases/sized-task-stalls-after-a-restart`, expected to fail.
