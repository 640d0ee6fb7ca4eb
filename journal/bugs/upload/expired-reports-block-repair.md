# Expired reports blocked the repair of an unused task

Found by a model tester, working on tasks. After `task start --expire-earlier` had expired an hour's waiting reports,
`task repair` said that the task had counted reports. The later hours then never counted.

**Cause.** The ledger's `expired` holds both aggregated and waiting reports, and the check took it for the first.

**Fix.** Control knows whether a task has ever sent a report. Only a task from before format 3, which has no such
record, is still judged by `expired`.

**Cost.** None.

**Test.** `starts::an_unused_task_can_be_repaired_after_its_first_reports_have_expired` in the simulator.
