# `task apply --prune` ended tasks and then refused their replacements

**Found by.** A model that tested release 0.6.0.

**How it showed.** `--dry-run` passed. The run ended the old task for good, and refused the new one: after a restart,
because no end could be dated, or because a renamed task with a `task_info` had the old one's ID.

**Cause.** The trial ran only some of the launch's checks, and tasks were ended before any was launched.

**Fix.** Each operator's trial applies the real command to a copy of its metadata. The Leader does so before every real
launch too, so the Helper gets no task that the Leader will refuse. Tasks end only once the file's tasks run, except for
as many as the Helper's limit needs.

**Cost.** A trial derives each new task's ID, about a millisecond at each operator. At the limit on tasks, an outage
between the end and the launch still leaves a gap until the command is run again. A Helper of 0.6.0 makes only its old
checks in a trial.

**Test.** `tests/cases/tasks/apply-prunes-after-a-restart` and `apply-prunes-a-renamed-task`.
