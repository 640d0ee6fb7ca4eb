# A killed `collect` left its request

Found by a model tester, working on the clients.

**How it showed.** After SIGKILL the request stood, and closed its interval once that had enough reports.

**Cause.** A DAP request has no lifetime, and other collectors make one and come back hours later.

**Fix.** `collect` marks its job as attended, by the start of its ID. From format 5, each poll renews such a job with the command
that already kept jobs from eviction, and control's leader deletes one whose renewals have stopped for 6 s. Nothing new is
stored. Under DAP-18 the attended job has another name than the plain one for its interval, so its lapse ends no other's wait.

**What did not work, or was turned down.** Withdrawing between polls only narrows the window. A deadline in control would be a new
stored field, and would depend on clocks. A child process that withdraws dies with its parent's container or machine.

**A second fix.** Under DAP-18 the mark was a header, which proxies strip. It is now the URL's query.

**What is left, and why no fix is possible.** A killed process sends nothing, so only the Leader can end its request, and only if it knows that the request is of this kind. DAP has no such kind. So a Leader of other
software keeps it, as does one at format 4, which has nowhere to renew a job, or behind a proxy that rewrites the URL. A survivor that sent DELETE would
[destroy results](stopped-collect-deletes-a-foreign-result.md) at other software. Nor can any Leader tell a killed collector from one between two polls, so an interval that becomes ready within those
6 s is still closed. A follower's request stands on purpose, since the next follower wants that batch.

**Cost.** A waiting `collect` polls every 2 to 4 s, where it could wait a minute, and each poll is a write to control.

**Tests.** `a_collect_that_is_killed_leaves_no_request`, and `a_paused_collect_asks_again_and_a_stored_job_outlasts_it`.
The case `killed-collect-behind-a-filter`, which with `--query` is expected to fail.
