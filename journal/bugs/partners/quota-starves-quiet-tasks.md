# A quota starved quiet tasks

**Found by** a model tester, on release 0.8.0.

**How it showed.** Among 70 tasks, with `--max-rate 200` and one task's backlog, none of five quiet tasks' 100 reports counted in 154 s.

**Cause.** A job may overdraw the quota, and nothing followed until that was made up, not even the empty bundle that opens a Leader's line. The Leader took
that 503 for an outage, and made no bundles. The busy task's next job overdrew the quota again before a lucky answer could be used.

**Fix.** At the Leader, a quota's 503 closes no line and counts as no failure. The bundle waits 1 to 10 s, by its size, and asks again. That alone gives
quiet tasks their turns at a Helper of 0.8.0, but there each turn is a race, once for each of the busy task's jobs. So an overdrawn Helper now lets jobs spend
half of what it earns meanwhile, if they fit into that. Small jobs pass at once, whatever the Leader's software, and no more is admitted in all.

**Cost.** Under a quota, reports wait in bundles, which hold the partner's share of the memory for jobs. Large jobs can get as little as half of the rate.

**Tests.** `quiet_tasks_pass_a_backlog_that_uses_up_the_quota`, `they_do_so_at_a_helper_that_defers_even_empty_bundles` and
`small_and_large_jobs_that_both_want_all_of_the_rate_share_it`.
