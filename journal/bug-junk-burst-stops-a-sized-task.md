# Open: junk burst stops a sized task

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** One burst of junk stops a `batch_size` task for hours.

**Cause.** Each invalid report takes the last place for a whole job (`planner.rs:245`).

**Fix.** None has been tried yet.

**Test.** `tests/cases/junk-burst-stops-a-sized-task`, expected to fail.
