# Open: task recover hits other tasks

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** `task recover A --drop-reports` also destroys the reports of the partner's task B.

**Cause.** `admin/restores.rs:13` turns the task into its partner.

**Fix.** None has been tried yet.

**Test.** `tests/cases/task-recover-hits-other-tasks`, expected to fail.
