# Under DAP-21, the Leader did not see that its Helper had ended a task

**Found by** a model tester.

**How it showed.** After a Helper of other software had ended a task, the Leader went on acknowledging uploads that could
never count. Reports from before the end were never sent.

**Cause.** DAP-21 has no `task_expired`, so the Helper says `report_dropped`. The Leader took that verdict on a test for a
difference between the operators, and paused the task.

**Fix.** For a confirmed task, whatever the draft says in place of `task_expired` marks the end. A new task stays
unconfirmed on that verdict, and a reply that describes the task is splitsum's, which drops every test report.

**Cost.** At first, a Helper that dropped reports for another cause was
[taken to have ended the task](../tasks/dropping-helper-only-looks-ended.md).

**Test.** `dap-21-uploads-outlive-the-helpers-end`, also with `--backlog`.
