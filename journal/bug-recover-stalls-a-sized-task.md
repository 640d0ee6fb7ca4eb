# Open: recover stalls a sized task

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** After a Leader's `recover`, a DAP-09 task with a `batch_size` gets 409 from other software until its
reports expire.

**Cause.** It is a known issue.

**Fix.** None has been tried yet.

**Test.** `tests/cases/recover-stalls-a-sized-task`, expected to fail.
