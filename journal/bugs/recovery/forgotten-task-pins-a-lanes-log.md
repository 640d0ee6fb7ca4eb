# A forgotten task's waiting reports kept their lane's log for good

Found by a model tester, who tried to break [a fix](uneven-copies-spoil-a-new-task.md).

**How it showed.** Control's copies were older than a lane's, which held 30 waiting reports of newer tasks. Later totals were right. But
`work_stalled` lasted, and the lane freed no log. The tester saw the same once after `recover`.

**Cause.** No task gets a forgotten key any more, and `background/follow.rs` closes only the keys that control knows. Before that fix, a new task
took the key, with whatever lay under it.

| Option | Verdict |
|---|---|
| Tell the lane that such a key is deleted | Control's newest disks may still come back, and a group that holds a task as deleted makes control delete it, results and all. |
| Let the reports expire | Only control knew the task's ages. |
| Write them off once control has gone on | After `recover` or `--accept-risk`, the manual still lets the operator go back to the newest disks, and the reports would then count. |
| **Write them off at `task recover --drop-reports`** | Chosen. The operator has then given up every report from before the loss, and these were missed only because control could not name them. |

The lane's command for that existed, for reports that `recover` has lost. The alarm names the way out, and the command can be run at any time.

**What stays.** The sums that such a task had, in lanes and shards. They do not grow, and hold no log.

**Tests.** `tests/cases/recovery/forgotten-task-pins-a-lanes-log`, also with `--recover`, and
`a_forgotten_task_s_runs_and_sent_jobs_can_be_dropped_and_another_s_stay`. The case now sees the 30 reports before the command, where it looked after it.
