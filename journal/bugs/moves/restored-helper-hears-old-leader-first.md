# A restored Helper let an earlier Leader in until it heard the new one

- **Found by** a model tester, who tried to break a fix.
- **How it showed.** A Helper was restored from before a move, while the new Leader was out of reach. A straggler at the
  earlier Leader counted, and spoiled that bucket.
- **Cause.** Only the new Leader [tells it of the move again](restored-helper-readmits-old-leader.md).
- **Fix.** A Helper says which end is a move's, and the earlier Leader stores that as its `Departure`. It keeps the end if a
  Helper that has been restored since names no move. Its jobs with later reports wait until the Helper names it again. A new
  token ends the departure, so a move back works as before.
- **Not taken.** Having the earlier Leader tell the Helper. That would shut out a new Leader that cannot tell of the move again,
  such as one that has ended the task and still has a backlog.
- **Cost.** A command and a field in format 7. If a move is called off and the Helper is lost before the earlier Leader hears of
  that, it needs a new token, which `task check` says.
- **Test.** `tests/cases/moves/restored-helper-hears-old-leader-first`. It now waits for conditions, and has a held report too.
