# A paused task's old reports stayed queued

**Found by** a model tester, working on months of use.

**How it showed.** A day after `max_report_age`, queued reports should become `report_dropped`. Those of a paused task stayed pending until it
was resumed.

**Cause.** They are dropped as a job is made of them, and a paused task makes no jobs.

**Fix.** Runs whose IDs have expired are dropped before any check of the task.

**What remains.** A lane with 256 jobs waiting for an absent Helper plans no more, so its expired reports stay until the Helper is back. No test
shows that yet: the tester's script depends on timing.

**Cost.** None.

**Test.** `time::a_paused_tasks_reports_are_dropped_once_their_ids_expire` in the simulator.
