# After a Leader's restore, lifting a task's start stopped all counting

- **Found by** a model tester, while 0.7.0 was in the making.
- **How it showed.** A task had a start tomorrow, and its Leader was restored. After `task start --never-ran-elsewhere`,
  every job got 503.
- **Cause.** A Leader that had lifted its start said the same as one that had ended the task. So the Helper kept the old
  start, and put off hearing of the restore until then.
- **Fix.** Once its task is in use, a Leader names that start as zero.
- **Cost.** None. A Leader of 0.6.0 must still lift such a start with `task start --at`.
- **Test.** `tests/cases/restore/lifted-start-hides-a-restore`.
