# Open: arguments run again in the next bucket

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** `upload TASK VALUE...` says to run it again, and in the next bucket that counts twice.

**Cause.** `upload/unfinished.rs:101`

**Fix.** None has been tried yet.

**Test.** `tests/cases/arguments-run-again-in-the-next-bucket`, expected to fail.
