# Open: quiet tasks slow every batch

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** Following quiet tasks slows every batch, and grows the Leader's memory.

**Cause.** Each join leaves its old job (`follow.rs:375`).

**Fix.** None has been tried yet.

**Test.** `tests/cases/quiet-tasks-slow-every-batch`, expected to fail.
