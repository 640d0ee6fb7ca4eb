# Open: sized task stalls after a refusal

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A task with a `batch_size` must go on counting once the Helper takes its jobs again.

**Cause.** The job that holds the places sorts last (`planner.rs:258`, `places.rs:31`).

**Fix.** None has been tried yet.

**Test.** `tests/cases/sized-task-stalls-after-a-refusal`, expected to fail.
