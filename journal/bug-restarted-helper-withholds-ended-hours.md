# Open: a restarted Helper holds its newest batches for ten minutes

- **Found by** a model tester, while 0.7.0 was in the making.
- **How it showed.** A Helper with backups that was down across a bucket's end released it ten minutes after its return.
  The alarm said that the batch had not ended.
- **Cause.** This is the cost of [releasing by steady time](bug-fast-helper-releases-twice.md). A node that starts
  cannot tell a stop from clocks that are ahead.
- **Fix.** The alarm now gives the true reason and the end of the wait. The wait stays.
- **Not taken.** Taking the Leader's time as a witness. The Leader is the one against whom this guards.
- **Test.** `tests/cases/restarted-helper-withholds-ended-hours`, expected to fail. It passes with `--patient`.
