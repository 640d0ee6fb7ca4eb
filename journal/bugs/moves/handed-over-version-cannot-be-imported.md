# A task with a version could be handed over, but not imported

**Found by** a model tester, on release 0.8.0.

**How it showed.** After `task hand-over`, the new Leader's `task import` said "version: it cannot go with [task.agreed]".

**Cause.** One check served `public_by`, which makes several tasks, and `version`, which makes one.

**Fix.** Only `public_by` is refused.

**Test.** `handed-over-version-cannot-be-imported`.
