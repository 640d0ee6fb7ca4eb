# `task apply --prune` counted on room that never came

**Found by.** A model that tested release 0.6.0.

**How it showed.** At the limit on tasks, a run ended tasks and then found no room, or waited in vain for the Helper to
hear of the end of a task that it had deleted.

**Cause.** Every dropped task and every untold end was taken to free a place, though the Helper had stopped counting
some of them.

**Fix.** Only a task that the Helper is known to count frees a place, and the run waits for the room that the Helper
itself reports.

**Cost.** A run that lacks room may wait five seconds for earlier ends.

**Test.** `tests/cases/tasks/apply-prunes-without-room`, with and without `--deleted`.
