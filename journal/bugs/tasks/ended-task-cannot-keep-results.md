# An ended task could not get another `keep_results`

**Found by.** A model that tested release 0.6.0.

**How it showed.** `task keep-results` pointed to the file, and `task apply` refused the ended task.

**Cause.** Only an ended task with `ends_after` was allowed in a file.

**Fix.** One whose `keep_results` changes is applied too. It must then leave the file again.

**Cost.** None.

**Test.** `tests/cases/tasks/ended-task-cannot-keep-results`.
