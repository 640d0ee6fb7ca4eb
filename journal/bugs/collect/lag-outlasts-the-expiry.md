# A long `--lag` let full batches expire

Found by a model tester, on release 0.6.0.

**How it showed.** With `--lag 26h` and an `expire_after` of 25 hours, every batch was skipped as expired.

**Cause.** The lag was checked only together with `--align`.

**Fix.** Every way of collecting refuses a lag that leaves less than a bucket before the expiry that the task's file
gives.

**Cost.** None.

**Test.** `tests/cases/collect/lag-outlasts-the-expiry`.
