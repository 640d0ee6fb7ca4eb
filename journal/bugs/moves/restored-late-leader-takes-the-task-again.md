# A restored Leader whose start had been put off took the task again

- **Found by** a model tester, who tried to break [a fix](late-confirmation-spoils-a-moves-bucket.md).
- **How it showed.** A Leader was backed up before its late confirmation, and restored after the task had moved back. The healthy
  Leader then refused uploads.
- **Cause.** That fix. The Helper remembered the start that it had given, and knew a stale start only by an exact match.
- **Fix.** Any start up to the remembered one is overtaken.
- **Cost.** None.
- **Test.** `tests/cases/moves/restored-late-leader-takes-the-task-again`.
