# Planning a further move with a fresh token let the first Leader back in

- **Found by** a model tester, who tried to break a fix.
- **How it showed.** A third Leader imported the task ahead, and a straggler at the first spoiled the second one's batch.
- **Cause.** The Helper took the unspent token for a sign that other software might lead, and forgot the earlier move.
- **Fix.** A new Leader spends its token before its start is noted.
- **Cost.** None.
- **Test.** `tests/cases/moves/third-leader-readmits-the-first`.
