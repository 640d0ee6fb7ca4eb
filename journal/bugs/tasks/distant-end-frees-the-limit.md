# A distant end freed a partner's limit on tasks

**Found by.** A model that tested release 0.6.0.

**How it showed.** A partner gave each task an end in ten years, and ran any number of them.

**Cause.** Any end freed a task's place.

**Fix.** From format 7 on, a task keeps its place until an hour before its end, unless the time is in doubt.

**Cost.** None.

**Test.** `tests/cases/tasks/distant-end-frees-the-limit`.
