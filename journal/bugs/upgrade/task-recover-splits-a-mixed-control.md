# `task recover` made control's replicas differ beside 0.6.0

Found by a model tester that read the code, before 0.7.0. It was not shown on real processes.

**Cause.** A fix had `AcceptRestore` stop each task and then let it go on. That gave each row two revisions where 0.6.0 gives
none, so a node that fetched the tasks from one replica could miss a change at another.

**Fix.** The command again changes a row only as 0.6.0 does.

**Test.** The simulator's `going_on_from_an_old_copy_gives_an_unchanged_task_no_revision`.
