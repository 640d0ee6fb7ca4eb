# Open: a report that is refused alone holds a quiet task's batch

**Found by** a model, in the simulator.

**How it showed.** The Helper calls one report's job invalid each time. No other job of the task follows, so the report stays pending, and its batch waits.

**Cause.** A report is given up only once the Helper has answered another job. A Helper or proxy that is broken refuses every real job, and may still pass test jobs.

**Why it is open.** With no other job, the Leader sees the same for a bad report and for a broken path. The fix that was weighed gives such reports up ten minutes after their
batch is sealed, if they are at most 1% of it. It was not built, since it would lose valid reports that wait today. The same holds for
[a deleted key](../keys/deleted-key-holds-a-job.md) and [a reused key ID](../keys/reused-key-id-holds-sound-reports.md). Nothing is lost meanwhile, and the alarm names `task settle`.

**Test.** `a_report_that_is_always_refused_spares_its_batch_though_no_other_job_follows`, expected to fail.
