# Open: relaunched batch size task stalls

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A relaunched `batch_size` task still counts nothing after 25 hours.

**Cause.** `forgotten.rs:86`, `helper/selected.rs:44`

**Fix.** None has been tried yet.

**Test.** `tests/cases/relaunched-batch-size-task-stalls`, expected to fail.
