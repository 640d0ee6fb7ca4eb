# A new slice takes the token that was meant for another task

**Found by** a model tester, before release 0.9.0.

**How it showed.** `daily` got its own token with `--only`, and `weekly` then got a label. The new slice served daily's token, and refused
weekly's. Release 0.8.0 does so too.

**Cause.** A rotation always moves the agreement's token, and a new slice takes its token from there.

**Fix.** From format 9 on, a new slice takes the token of its version's running slices, and a new version that of the running ones before it.
If those differ, as in the middle of a rotation, it takes the agreement's if one of them has that, and otherwise the latest one's. Ended tasks
give none, since a rotation may have left a leaked token on them.

**That was half of it.** A second tester found that a new name, also another partner's, still took the token that `--only` had given to one
task. So did a version after its earlier ones had ended, and a label beside one slice with a token of its own. From format 9 the agreement's
token moves only with the last task that has it. It must move then, or a new task would get a leaked one. That alone
failed `revoked-token-outlives-a-deleted-task`, where the last such task is deleted. So a launch also drops a replaced token that no task has.

**Test.** `rotation-and-a-second-collector label`, and `new-task-takes-the-wrong-token`, whose three runs failed before.
