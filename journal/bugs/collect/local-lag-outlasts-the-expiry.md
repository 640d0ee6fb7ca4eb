# With `--dir`, a lag could outlast the expiry

**Found by** a model tester, by reading, before 0.7.0. `collect --dir --lag 26h` waited for a task whose buckets expire after
25 hours.

**Cause.** With `--dir`, nothing read the expiry in the task's public file.

**Fix.** It is read from there, as without `--dir`.

**Test.** `tests/cases/collect/local-lag-outlasts-the-expiry`.
