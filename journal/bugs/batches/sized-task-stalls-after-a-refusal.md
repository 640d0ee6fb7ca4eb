# A task with a batch size stalled after a refusal

Found by a model tester, on release 0.6.0.

**How it showed.** After `task move`, a backlog counted nothing for half a minute or more.

**Cause.** The job that held the last places was tried after all others, through a window that failures had narrowed to
one job. Each of the others waited 2 s for a place.

**Fix.** A node remembers which jobs control last listed as holding places, and its lanes plan those first.

**Cost.** None.

**Test.** `tests/cases/batches/sized-task-stalls-after-a-refusal`, whose limit is now about half as long.
