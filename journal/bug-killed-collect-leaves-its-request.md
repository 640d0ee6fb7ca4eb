# A killed `collect` left its request

Found by a model tester, working on the clients.

**How it showed.** After SIGKILL the request stood, and closed its interval once that had enough reports.

**Cause.** A DAP request has no lifetime, and other collectors make one and come back hours later.

**Fix.** `collect` marks its job as attended, by the start of its ID. From format 5, each poll renews such a job with the command
that already kept jobs from eviction, and control's leader deletes one whose renewals have stopped for 6 s. Nothing new is
stored. Under DAP-18 the attended job has another name than the plain one for its interval, so its lapse ends no other's wait.

**What did not work, or was turned down.** Withdrawing between polls only narrows the window. A deadline in control would be a new
stored field, and would depend on clocks. A child process that withdraws dies with its parent's container or machine.

**What is left.** An interval that becomes ready within those 6 s is still closed. A Leader of other software, or at format 4,
has no such lapse, and DAP has no way to ask for one; nor does a DAP-18 Leader behind a proxy that strips `splitsum-attended`. A
follower's request stands on purpose, since the next follower wants that batch.

**Cost.** A waiting `collect` polls every 2 to 4 s, where it could wait a minute, and each poll is a write to control.

**Tests.** `a_collect_that_is_killed_leaves_no_request`, and `a_paused_collect_asks_again_and_a_stored_job_outlasts_it`.
The case `killed-collect-behind-a-filter` is expected to fail.
