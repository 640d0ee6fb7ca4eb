# Open: a new Leader's restore drops the earlier Leader's sums

- **Found by** a model tester, while 0.7.0 was in the making.
- **How it showed.** After a move, the healthy earlier Leader's uncollected bucket got `invalidBatchSize`.
- **Cause.** A Helper resets all of a task's sums, also those from before the successor's start.
- **Fix.** Only in part. A successor that is restored before its start now resets nothing. After its start, shards would
  have to reset from one bucket on. They learn of a reset only by a count in the task's revision, so that needs a new
  form of `Close`, which has not been tried.
- **Test.** `tests/cases/successors-restore-wipes-earlier-buckets`, expected to fail.
  `restore-ahead-of-a-move-mismatches --successor` shows the part that is fixed.
