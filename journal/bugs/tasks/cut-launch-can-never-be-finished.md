# A launch that was cut could never be finished

**Found by** two model testers, on release 0.8.0.

**How it showed.** The Helper took 500 of 800 slices, and its reply was lost. Every later run was refused for room under the limit of 1,000. So was
the run of a Leader that had been restored from before the launch.

**Cause.** One verdict stood for a task that either operator lacked, and the command took the Helper's room for each. The Helper's figure
counted those that it held already.

**Fix.** A trial names the tasks that only the Leader lacks, and [the plan](../../decisions/planning-apply.md) takes room for the others.

**Tests.** The case `cut-launch-can-never-be-finished`, and `a_run_that_is_cut_after_any_step_and_repeated_ends_like_an_uncut_one`.
