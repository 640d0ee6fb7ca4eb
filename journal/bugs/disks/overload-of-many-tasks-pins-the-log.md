# In overload, a few reports of quiet tasks kept the whole log

Two known issues of release 0.8.0. A model reproduced the first on 3 + 3 nodes.

**How it showed.** With pings in 800 slices, the log stayed at 3.3 GB with 0.9 GB pending, and nothing was stored for 20 s at a time.

**Cause.** Two loops swept a lane, and competed for memory with each other and with busy tasks' own jobs. One that got none for 2 s dropped
its loads for a later pass. With several partners, a busy task's jobs could keep its own partner's bundles from any memory, and the other way round.

**Fix.** [One cursor for each partner](../../decisions/one-cursor-for-each-partner.md), which waits for memory. A partner's single jobs and bundles divide its share while
either waits.

**Tests.** `in_overload_no_report_is_passed_over_or_moved_and_the_log_keeps_little_that_is_finished` and
`a_task_with_its_own_jobs_and_a_backlog_of_bundles_both_get_memory`, each with one partner and with two.
