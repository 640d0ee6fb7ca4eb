# Open: round at a hung helper

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A round of collections at a hung Helper uses up a Leader's files. Jobs may too: in one run, 640 tasks
held 4,800 connections after a Helper's pause.

**Cause.** `batch_driver.rs:47`, `http/pool.rs:51`. Limit connections by partner.

**Fix.** None has been tried yet.

**Test.** `tests/cases/round-at-a-hung-helper`, expected to fail.
