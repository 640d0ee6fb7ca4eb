# An outbox paused for ever after a `task_interval`

**Found by** a model tester, by reading, before 0.7.0. Its values stayed queued, and were never reported as refused.

**Cause.** The probe raised no objection at a task that had ended, but knew only of `task end`.

**Fix.** It raises none either once proven time has passed the interval's end.

**Test.** `tests/cases/packages/outbox-outlives-the-task-interval`.
