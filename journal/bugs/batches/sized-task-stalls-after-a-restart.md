# A task with a batch size stalled after a restart

Found by a model tester, on release 0.6.0.

**How it showed.** After a Helper's outage with a Leader node's restart, a backlog counted nothing for up to six
minutes.

**Cause.** The job that held the last places was tried after all others, through a window that failures had narrowed to
one job. Each of the others waited 2 s for a place.

**Fix.** A node remembers which jobs control last listed as holding places, and its lanes plan those first.

**Cost.** None.

**Test.** `tests/cases/batches/sized-task-stalls-after-a-restart`, whose limit is now about half as long.
