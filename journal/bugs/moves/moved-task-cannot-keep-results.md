# A moved task could not get `keep_results`

**Found by.** A model that tested release 0.6.0.

**How it showed.** `task apply` said that the Helper had another ID for it.

**Cause.** The Helper derived the ID anew for a task that it held, and a moved task's ID does not follow from the
agreement.

**Fix.** A held task keeps its ID at both operators.

**Cost.** None.

**Test.** `tests/cases/moves/moved-task-cannot-keep-results`.
