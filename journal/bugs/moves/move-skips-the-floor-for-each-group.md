# A move skipped the floor for each group

**Found by** a model that read the manual of release 0.8.0.

**How it showed.** `task move` brought a task with `by` under an agreement whose floor it met only once, and not for each group.

**Cause.** That was [the fix](../http/new-limits-strand-older-tasks.md) for older tasks whose move the Helper refused with no way on.

**Fix.** The move is refused, and names `task policy --older-tasks true`, by which the Helper's operator already takes such tasks.

**Cost.** If the Leader has moved first, the task's reports wait for that decision.

**Test.** `move-skips-the-floor-for-each-group`.
