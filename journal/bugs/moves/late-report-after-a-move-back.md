# After a move back, a late report spoiled the other Leader's batch

- **Found by** a model tester, while 0.7.0 was in the making.
- **How it showed.** The returning Leader took one report for a bucket that the other had led. That batch of 200 was
  `batchMismatch`.
- **Cause.** A Helper knew only the present successor, and bounded only the other Leaders.
- **Fix.** It remembers who led when (`control/succession.rs`), and rejects a returning Leader's reports for the time of
  its absence. It also tells that Leader its new start, so that such uploads are refused.
- **Twins, by reading, and fixed with it.** Two Leaders with the new token displaced each other, so a token now moves a
  task once. A rotation with no overlap forgot the move. A second move let the first Leader into the second one's
  buckets. A Leader that was restored from before its confirmation took the task from a later one.
- **Not taken.** Giving the start as the Helper's own. The Leader would then hold its reports from before it left.
- **Cost.** Uploads at the returning Leader are refused until the next bucket, as in any move. A Leader of 0.6.0 still
  acknowledges them, and the Helper rejects them.
- **Test.** `tests/cases/moves/late-report-after-a-move-back`, also with `--both`, and `machines/succession.rs`. The restored
  Leader has only the latter.
