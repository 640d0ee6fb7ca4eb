# A task that moved after old copies escaped their stop

- **Found by** a model tester, on release 0.6.0.
- **How it showed.** After `task recover --drop-reports` and a repeated `task move`, an hour gave 100 of 150 with no
  alarm.
- **Cause.** A partner exposes a copy once, and only the tasks that it had then were stopped. The moved task's own
  partner could say nothing, as the Helper no longer took its token.
- **Fix.** At format 7 control keeps the copy that each partner has exposed. An older task that moves there is stopped,
  unless it has been for the same copy.
- **Cost.** If control has held an election between the two discoveries, a task may need `task recover` twice.
- **Test.** `tests/cases/moves/move-after-old-copies-is-short`.
