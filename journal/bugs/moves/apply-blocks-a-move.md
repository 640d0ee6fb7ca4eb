# `task apply` between the two moves of a task blocked the second

**Found by.** A model that tested release 0.6.0.

**How it showed.** The Helper's `task move` was refused for good, and the reports waited.

**Cause.** The Helper lacked the task under the agreement, so it launched a new one of that name.

**Fix.** The Leader knows a moved task by its verify key, which the agreement did not give it, and its trial refuses one
that the Helper lacks.

**Cost.** None.

**Test.** `tests/cases/moves/apply-blocks-a-move`.
