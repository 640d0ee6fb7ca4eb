# A withdrawn name stayed taken

**Found by.** A model that tested release 0.6.0.

**How it showed.** After `task withdraw` at a Leader, the corrected task was refused by its Helper.

**Cause.** A Helper is not told of a withdrawal.

**Fix.** A Leader refuses to withdraw a task of an agreement, and names `task delete`, which reaches the Helper.

**Not chosen.** Telling the Helper to delete a withdrawn task. If it was moved here, the Helper may hold an earlier
Leader's reports.

**Cost.** Scripts must use the other command.

**Test.** `tests/cases/tasks/withdrawn-name-stays-taken`.
