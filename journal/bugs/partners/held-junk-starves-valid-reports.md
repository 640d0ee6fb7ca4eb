# Held junk kept valid reports from being counted

**Found by** a model tester, working on earlier leads.

**How it showed.** On an unused task, 100,000 reports for a mistyped URL kept 200 valid ones out of any job for minutes,
with both clusters idle.

**Cause.** Each held job was retried every ten seconds and counted as the Helper's failure, which closed the task's
window. 256 of them also stopped new jobs.

**Fix.** Such jobs are set aside until the task's standing changes, and count against nothing.

**Cost.** New reports linger a second longer for each 256 held jobs, which bounds their number.

**Test.** `many_mistyped_jobs_do_not_delay_valid_reports`, in `crates/lab/tests/sim/foreign_helper/mismatch.rs`.
