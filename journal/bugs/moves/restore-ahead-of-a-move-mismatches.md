# A Helper ignored its Leader's restore ahead of a move

- **Found by** a model tester, while 0.7.0 was in the making.
- **How it showed.** A second Leader had imported the task with a start tomorrow. The first was restored, and its open
  bucket mismatched.
- **Cause.** The Helper heard only the successor's restores, even before its start.
- **Fix.** At format 7 it hears an earlier Leader's until five minutes before that start, and that one's jobs wait until
  it has.
- **Cost.** A later restore still cost the earlier Leader its last bucket, since a reset would drop the successor's
  sums too. That [has been fixed](restore-at-a-move-mismatches.md).
- **Test.** `tests/cases/moves/restore-ahead-of-a-move-mismatches`.
