# Ending a task at a Janus 0.9 Helper cost the whole backlog

**Found by** a model tester, with a real Janus 0.9.

**How it showed.** The Helper's `deactivate_at` passed during its outage. All 500 waiting reports were then rejected as
`task_expired`.

**Cause.** Janus goes by its clock and not by a report's date. The test before each job took `task_expired` for a verdict on
the job's date.

**Fix.** This is only for tasks in Janus's dialect, since DAP's own end goes by a report's date.
If tests of every earlier date get the same, the job waits. It counts once the end is put off, and `task settle`
gives it up.

**Cost.** If that end stands, the last jobs hold their buckets until each is settled, or its reports are dropped for their
age.

**Test.** `deactivated-janus-burns-the-backlog`, also with `--for-good`.
