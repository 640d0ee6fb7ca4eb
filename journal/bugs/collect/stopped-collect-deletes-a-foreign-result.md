# Stopping `collect` destroyed a batch at a Janus Leader

**Found by** a model tester, with an unmodified Janus 0.7.135 as the Leader.

**How it showed.** Janus finished a batch between two polls, and `collect` then got SIGTERM and withdrew its request. Every later job
for that hour was abandoned, so its reports were in no result.

**Cause.** The collector assumed that DELETE removes no result, as at a splitsum Leader. Janus holds a result only in its job.

**A first fix** polled once more, and left a job that had its result. But DAP has no DELETE on a condition, so a batch that finished
in the round trip between that poll and the DELETE was still lost. A follower that joined buckets had the same race.

**Fix.** Unless the Leader is [found to be splitsum](collect-early-is-never-asked.md), no command withdraws a request, and nor
does the library's `collect` or `give_up`. They say that it stands. Only `Collector::withdraw` still sends DELETE there.

**Why that way.** No order of requests both withdraws a job and keeps its result. A job that stands closes only an interval that was
asked for and has ended, and asking again gives its total. A job that is deleted can take that total with it for good.

**Cost.** At another Leader, a request that is given up can still close its interval to late reports. If that Leader also calls a
wider request an overlap of one that only waits, a follower waits at a short bucket. Janus refuses a short interval at once.

**Tests.** `giving_up_leaves_a_job_that_another_leader_has_finished_since_the_last_poll` and
`giving_up_leaves_a_job_that_another_leader_finishes_just_after_the_last_look`.
