# A relaunched `batch_size` task counted nothing

- **Found by** a model tester, on release 0.6.0.
- **How it showed.** 25 hours after its Helper had been restored without it, a follower still waited for batch 1.
- **Cause.** The Helper's mark of forgotten buckets dissolved batches by their intervals, and a selected batch has none
  in time.
- **Fix.** Once the Leader has sent reports, it takes that mark as a loss, as if the backup had held the task.
- **Test.** `tests/cases/batches/relaunched-batch-size-task-stalls`.
