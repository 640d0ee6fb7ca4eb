# `collect` ended if its request was cancelled before its first poll

**Found by** a model, whose new test of `task cancel` failed 1 run in 48. That run's error was not kept. A proxy that cancelled the
request at that moment then ended `collect` every time, on 0.4.0 too.

**How it showed.** Under DAP-09, `collect` ended with "refused: HTTP 404: there is no such collection job", though the manual says that a
collector which still runs asks again. A pause of 6 s just then would do the same, since the request lapses. Nothing was lost.

**Cause.** The poll that follows the PUT had code of its own, which lacked the rule for a job that is gone.

**Fix.** Both polls ask again under a new ID. It costs nothing.

**Tests.** `collect::so_it_does_if_the_job_is_gone_at_its_first_poll`, which failed before the fix, and
`the_request_of_a_collect_can_be_cancelled_before_it_lapses_and_is_then_made_again`.
