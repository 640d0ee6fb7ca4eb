# After a Leader's restore, a job that had begun could not be cancelled

- **Found by** a model that tested restores of 0.6.0.
- **How it showed.** The Helper answered every cancellation with "begun", so the job's reports waited for good.
- **Cause.** A shard takes a commit only if it names the task's resets. The cancellation's empty commit named none.
- **Fix.** It names them.
- **Cost.** None.
- **Test.** `tests/cases/restore/no-cancellation-after-a-restore`.
