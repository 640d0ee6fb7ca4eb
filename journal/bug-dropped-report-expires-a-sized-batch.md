# Open: dropped report expires a sized batch

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A task with batch_size = 10 has one report that waits out a Helper's outage of 26 hours, and is then
dropped as too old. Ten new reports fill the first batch. It has no other, so it must still give its result three hours
later.

**Cause.** `helper/aggregation.rs:438`, `selection.rs:430`

**Fix.** None has been tried yet.

**Test.** `tests/cases/dropped-report-expires-a-sized-batch`, expected to fail.
