# A new label outlived its task

**Found by** a model tester, on release 0.8.0.

**How it showed.** A label that was listed later ended a whole `ends_after` later, or never. It started a task again that had ended, and it ran
while the others were paused.

**Cause.** Each slice was launched as if it had no siblings.

**Fix.** From format 9 on, control gives a new slice the last end of its version, and its pause, in the entry that adds it. `task apply`
refuses a new label for a version that has ended. See [the plan](../../decisions/planning-apply.md).

**Tests.** The case `new-label-outlives-its-task`, and `a_run_that_is_cut_after_any_step_and_repeated_ends_like_an_uncut_one`.
