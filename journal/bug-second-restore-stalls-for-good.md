# Open: second restore stalls for good

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A Leader that is restored twice, from a backup made just after `task move`, gets 503 for its jobs.

**Cause.** The backup has not yet heard the Helper under the task's agreement.

**Fix.** None has been tried yet.

**Test.** `tests/cases/second-restore-stalls-for-good`, expected to fail.
