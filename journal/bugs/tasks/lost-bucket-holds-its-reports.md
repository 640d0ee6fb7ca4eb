# A lost bucket held its reports

**Found by** a model that restored a Helper from a backup that lacked a task, and then applied the task again.

**How it showed.** The Leader's ledger called the bucket lost, with 100 reports aggregated and 20 pending. `reports_held` stood 16 minutes later.
Its advice, `task start` at the Helper, changed nothing. No total was wrong, since the bucket gives no result.

**Cause.** The Leader takes over its Helper's mark on the buckets that may have been forgotten. A mark deletes nothing, since it may be lifted.
The Helper takes no report for those buckets, so they waited until they expired.

**Fix.** Once nothing can save those buckets, the Helper names them as it does any that a restore has closed, and the Leader expires them. No message or
stored state changes, and a Leader of 0.7.0 does the same. Each condition stands for one way in which the reports could still count:

| The Helper gives a bucket up only if | Otherwise |
|---|---|
| Its last loss was a restore | After `recover` or old copies, the newest disks may come back. |
| The task is under an agreement | It may have moved here from another Helper, which still has its sums. |
| Its Leader has been confirmed | That Leader may yet show that the task is new. |
| The bucket had ended at the loss, or has by proven time | A later backup would keep the running bucket open. |

In the other cases the reports are rightly pending, and the alarm now names the command that gives them up: `task start --expire-earlier` at the Leader.

**Tests.** `tests/cases/tasks/lost-bucket-holds-its-reports`, and
`the_reports_that_wait_for_a_task_that_the_helpers_backup_lacks_expire_as_their_buckets_end`.
