# A paused task's old reports stayed queued

**Found by** a model tester, working on months of use.

**How it showed.** A day after `max_report_age`, queued reports should become `report_dropped`. Those of a paused task stayed pending until it
was resumed.

**Cause.** They are dropped as a job is made of them, and a paused task makes no jobs.

**Fix.** Runs whose IDs have expired are dropped before any check of the task.

**Two more of the kind,** both reproduced in the simulator. A lane with 256 jobs waiting for an absent Helper planned no more,
so its expired runs stayed. One such run now goes ahead of the open jobs. And a job of unreadable reports, which waits for a
repair, waited until its bucket expired. It is now let go when its IDs expire. Other open jobs stay, since the Helper may have counted them.

**Cost.** None.

**Test.** `time::a_paused_tasks_reports_are_dropped_once_their_ids_expire` and the module `foreign_helper::ages` in the
simulator.
