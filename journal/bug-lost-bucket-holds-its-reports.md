# Open: a lost bucket holds its reports

**Found by** a model that restored a Helper from a backup that lacked a task, and then applied the task again.

**How it shows.** The Leader's ledger calls the bucket lost, with 100 reports aggregated and 20 pending. `reports_held` stood 16 minutes later.
Its advice, `task start` at the Helper, changes nothing. No total is wrong, since the bucket gives no result.

**Cause.** The Leader takes over its Helper's mark on the buckets that may have been forgotten. A mark deletes nothing, since it may be lifted.
The Helper takes no report for those buckets, so they wait until they expire.

**Not fixed.** The Leader would have to expire the buckets once the mark is certain. That deletes acknowledged reports on the Helper's word,
and has not been designed.

**The way out.** At the Leader, `task start --expire-earlier` with `--at` the Helper's start. In one run all 120 reports then showed as expired,
and the alarm ended.

**Test.** `tests/cases/tasks/lost-bucket-holds-its-reports` is expected to fail.
