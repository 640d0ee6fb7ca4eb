# Stopping `collect` destroyed a batch at a Janus Leader

**Found by** a model tester, with an unmodified Janus 0.7.135 as the Leader.

**How it showed.** Janus finished a batch between two polls, and `collect` then got SIGTERM and withdrew its request. Every later job
for that hour was abandoned, so its reports were in no result.

**Cause.** The collector assumed that DELETE removes no result, as at a splitsum Leader. Janus holds a result only in its job.

**Fix.** Unless the Leader is known to be splitsum, a follower that is stopped withdraws nothing. Giving up in any other way, or
withdrawing what a follower with a shorter lag has left, first polls once more, and leaves a job that has its result.

**What is left.** DAP has no DELETE on a condition. So a batch that finishes in the one round trip between that poll and the DELETE
is still lost, as may be one that the Leader is just then finishing.

**Cost.** One more request for such a withdrawal.

**Test.** `giving_up_leaves_a_job_that_another_leader_has_finished_since_the_last_poll`.
`giving_up_leaves_a_job_that_another_leader_finishes_just_after_the_last_look` is expected to fail.
