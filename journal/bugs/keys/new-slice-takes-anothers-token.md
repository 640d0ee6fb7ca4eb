# A new slice takes the token that was meant for another task

**Found by** a model tester, before release 0.9.0.

**How it showed.** `daily` got its own token with `--only`, and `weekly` then got a label. The new slice served daily's token, and refused
weekly's. Release 0.8.0 does so too.

**Cause.** A rotation always moves the agreement's token, and a new slice takes its token from there.

**Fix.** From format 9 on, a new slice takes the token of its version's running slices, and a new version that of the running ones before it.
If those differ, as in the middle of a rotation, it takes the agreement's if one of them has that, and otherwise the latest one's. Ended tasks
give none, since a rotation may have left a leaked token on them. The agreement's token must still move, or a new task would get the leaked one.

**Test.** `rotation-and-a-second-collector label`.
