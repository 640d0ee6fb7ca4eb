# A new slice takes the token that was meant for another task

**Found by** a model tester, before release 0.9.0.

**How it showed.** `daily` got its own token with `--only`, and `weekly` then got a label. The new slice served daily's token, and refused
weekly's. Release 0.8.0 does so too.

**Cause.** A rotation always moves the agreement's token, and a new slice takes its token from there.

**Fix.** From format 9 on, a new slice takes the token of its version's running slices, and a new version that of the running ones before it.
If those differ, as in the middle of a rotation, it takes the agreement's if one of them has that, and otherwise the latest one's. Ended tasks
give none, since a rotation may have left a leaked token on them. The agreement's token must still move, or a new task would get the leaked one.

**Half of it is open.** A second tester found that a new name, also another partner's, still takes the token that `--only` has given to one
task. So does a version after its earlier ones have ended, and a label beside one slice with a token of its own.

**An attempt that was undone (60645871).** The agreement's token moved only with the last task that had it. That mended all three, and failed
`revoked-token-outlives-a-deleted-task`, where that last task is deleted. So a launch also dropped a replaced token that no task had, for the
collector's latest one. A third tester then found that a new version of an ended task got the very token that had been replaced on it, and that
the latest token could be another partner's. A revived token is worse than the old bug.

**Why.** `--only` means two things: that the new token is for one task, or that the others come next. Control is told neither. To try: have the
command say which tasks' token it is, and keep a token for each name under the agreement, so that it outlives that name's tasks.

**Test.** `rotation-and-a-second-collector label`. `new-task-takes-the-wrong-token` is expected to fail.
