# Open: newest disks halt control

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** Putting the newest disks back, as `status` says, halts control. Meanwhile idle groups acknowledged
uploads from the old ones.

**Cause.** The halt is per group (`log/store.rs:168`).

**Fix.** None has been tried yet.

**Test.** `tests/cases/newest-disks-halt-control`, expected to fail.
