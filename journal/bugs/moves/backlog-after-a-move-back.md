# After a move back, a waiting report spoiled the other Leader's batch

- **Found by** a model tester, by reading. Another then showed it on real processes, while it was being fixed.
- **How it showed.** A task moved back with `--overlap 0s`. One report of the other Leader's time waited at the returning
  one, and counted. The other's batch of 200 was `batchMismatch`.
- **Cause.** The Helper checked `absence` only for a job with a name, and asked for no name once the only token stood for
  the returning Leader. Besides, a Leader sent jobs with a new token before its status exchange had shown it.
- **Fix.** While a task has an absence, its Leaders name themselves. A job with a spent token, no name and a report of the
  absence gets 503. A Leader tests its Helper afresh when its token changes.
- **Not taken.** Rejecting such a job's reports. It may be the outgoing Leader's, which has the token too.
- **Cost.** One more exchange for each node and new token.
- **Left, by reading.** If that exchange fails and a job gets through before the next, it passes for other software's, as
  in [a move to that](move-to-other-software-leaves-two-leaders.md).
- **Test.** `tests/cases/moves/backlog-after-a-move-back`, also with `--refused`. Both fail without the fix. The tester's own
  script passes too.
