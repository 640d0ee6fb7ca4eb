# A bundle froze a task that had sent nothing

**Found by.** A model that tested release 0.6.0.

**How it showed.** `task repair` was refused, so reports that it would have saved were rejected.

**Cause.** A bundled job froze its task before it knew whether any report could be read.

**Fix.** As for a single job, the freeze comes after preparation, and is committed before the send.

**Cost.** None.

**Test.** `tests/cases/tasks/bundle-freezes-an-unused-task`.
