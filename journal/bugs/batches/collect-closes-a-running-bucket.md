# With a Janus Leader, `collect` closed a bucket that was still running

**Found by** a model tester, with an unmodified Janus 0.7.135 as the Leader.

**How it showed.** `collect --at now` printed a total for the whole hour, and the rest of that hour's uploads were refused.

**Cause.** The collector left the wait for an interval's end to the Leader, and DAP does not ask a Leader to wait.

**Fix.** The library makes no job before its interval has ended, unless the Leader is known to be splitsum: by the task's ID, or by
[its replies](../collect/collect-early-is-never-asked.md).

**Cost.** Another Leader cannot be asked early.

**Test.** `only_a_splitsum_leader_is_asked_for_an_interval_that_is_still_running`.
