# A longer `ends_after` was ignored

**Found by.** A model that tested release 0.6.0.

**How it showed.** The run exited with 0 and said nothing, and the task ended at its first time.

**Cause.** An end is only ever brought forward, and a longer span looked like the same file applied again later.

**Fix.** A span that is longer than the time from the task's launch to its end is refused. Every run lists the ends that
stay.

**Cost.** A file must be edited after `task end --after` has cut its task short. The span is not stored, so for a task
that got its end after its launch, a smaller lengthening shows only in the listed end.

**Test.** `tests/cases/tasks/longer-ends-after-is-ignored`.
