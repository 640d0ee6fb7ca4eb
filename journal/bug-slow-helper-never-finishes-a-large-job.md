# Open: slow helper never finishes a large job

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A job that takes a Helper over 80 s may never finish.

**Cause.** `limits/patience.rs:15`

**Fix.** None has been tried yet.

**Test.** `tests/cases/slow-helper-never-finishes-a-large-job`, expected to fail.
