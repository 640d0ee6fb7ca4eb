# Open: junk expires a sized batch

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A task with batch_size = 10 has nine valid reports of the present hour. Then one invalid report
comes, which is dated almost max_report_age ago, and the task is quiet for a day. That report's bucket expires, but the
batch has no report of it, and must last as long as its oldest valid report does: a week more. So a tenth report must
complete it.

**Cause.** `helper/aggregation.rs:438`, `selection.rs:430`

**Fix.** None has been tried yet.

**Test.** `tests/cases/junk-expires-a-sized-batch`, expected to fail.
