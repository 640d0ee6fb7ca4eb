# A stripped header turned held reports into rejected ones

**Found by** a model tester of an earlier round.

**How it showed.** Behind a proxy that dropped `splitsum-not-started-before`, a job's reports from before the Helper's
start were rejected for good.

**Cause.** That header alone told such a rejection from a final one.

**Fix.** The receipt covers the header, so its loss leads to an inquiry, which gives the true verdicts. With a Helper
that gives no receipt, the Leader goes by the start that its tests have shown.

**Cost.** None.

**Test.** `a_job_that_spans_the_helpers_start_counts_its_later_reports_and_keeps_the_others`, in
`crates/lab/tests/sim/starts.rs`.
