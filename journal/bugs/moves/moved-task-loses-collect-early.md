# A moved task lost `collect_early`

**Found by.** A model that tested release 0.6.0.

**How it showed.** After `task move`, `task apply` and the Helper's first backup, no bucket was released before its end.

**Cause.** An offer does not carry `collect_early`, and a launch left a known task as it was.

**Fix.** From format 7 on, a launch adds it at the Helper, unless a backup may hold the task without it.

**Cost.** None.

**Test.** `tests/cases/moves/moved-task-loses-collect-early`.
