# A job whose reports had all expired was still sent

**Found by** the simulator, in `faults_while_ids_and_buckets_expire_break_no_promise`, once other changes had shifted its draws.

**How it showed.** Nothing was pending, yet a job of one report that the Helper refused was sent every ten seconds, and `job_refused`
stayed raised. Nothing was lost or wrong.

**Cause.** A lane drops a job when every bucket that its stretches span has expired. After a split, or beside duplicates, those can be
later than the job's own. The Helper had forgotten the job, so it could not be cancelled. A lone refused report also stays until another
job passes, or a sealed batch waits for it.

**Fix.** An attempt that finds all of a job's own reports expired ends the job, unsent. No batch can hold them any more.

**Cost.** None.

**Test.** `a_lone_report_that_is_refused_is_given_up_when_its_own_bucket_expires`.
