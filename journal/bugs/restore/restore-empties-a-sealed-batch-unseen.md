# A restore emptied a task's last batch, and no collector was told

- **Found by** a model tester, on release 0.8.0.
- **How it showed.** 210 reports were acknowledged and 200 dropped. The follower exited with 0 and an empty record, and `batch_refused`
  stayed.
- **Cause.** The Leader went on asking for a sealed batch below the minimum, and told of a task's end without asking whether a restore
  had emptied what was left.
- **Fix.** Such a batch is dissolved without a request for its share. Before a collector hears of the end, the buckets whose reports a
  restore may have dropped are called lost.
- **Test.** `a_sealed_batch_that_a_restore_empties_is_called_lost_once_its_task_has_ended`.
