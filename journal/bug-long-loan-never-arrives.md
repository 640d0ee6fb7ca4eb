# Open: long loan never arrives

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A long loan of the log never arrives. It shows in some runs.

**Cause.** Probably a frame's 4,096 parts (`recovery/borrowing.rs:111`)

**Fix.** None has been tried yet.

**Test.** `tests/cases/long-loan-never-arrives`, expected to fail.
