# A move whose start falls in a Helper's outage costs both Leaders a bucket

- **Found by** a model tester, who tried to break [a fix](late-confirmation-spoils-a-moves-bucket.md).
- **How it shows.** As the Helper returns, the earlier Leader's waiting job and the new one's first status exchange arrive together.
  Both count in one bucket, and both get `batchMismatch`.
- **Cause.** The Helper reads its counts before it commits the successor. A job that has passed its check of the move commits later.
- **Why it stayed open in 0.7.0.** No time. It needs a fence in the shards: commit the successor, refuse commits that were judged before
  that, and only then read and confirm.
- **Fix.** [The hand-over](../../decisions/hand-over.md). An import moves nothing any more, and the edge lies beyond any job that is under way.
- **Test.** `tests/cases/moves/move-during-an-outage-spoils-a-bucket`, which now moves the task that way.
