# Open: held tasks hold up the rest

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** One held partner delays the other tasks of `--all`.

**Cause.** `all/worker.rs:249`

**Fix.** None has been tried yet.

**Test.** `tests/cases/held-tasks-hold-up-the-rest`, expected to fail.
