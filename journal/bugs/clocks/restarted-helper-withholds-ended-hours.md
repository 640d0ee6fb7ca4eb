# Open in part: a restarted Helper holds its newest batches for ten minutes

- **Found by** a model tester, while 0.7.0 was in the making.
- **How it showed.** A Helper with backups that was down across a bucket's end released it ten minutes after its return.
- **Cause.** This is the cost of [releasing by proven time](fast-helper-releases-twice.md). A node that starts
  cannot tell a stop from clocks that are ahead.
- **Fix.** A node keeps its proven time in `mark_dir`, against the machine's monotonic clock. So a restart of the process
  loses none of it.
- **What is left.** After a reboot the wait stays, with an alarm that gives its end. Only the wall clocks and the Leader
  then know how long the stop was. Believing them would let a lying Leader get a bucket twice from a Helper that boots on
  fast clocks.
- **Cost.** A Helper's node reads one small file in memory twice a second.
- **Test.** `tests/cases/clocks/restarted-helper-withholds-ended-hours`, which is expected to fail with `--reboot`.
