# A restored Helper kept an agreement's only deleted task

- **Found by** a model tester, on release 0.6.0.
- **How it showed.** Its secrets and results stayed for good.
- **Cause.** The Leader notices a restore in the exchange about its tasks, and makes none when it has no task.
- **Fix.** A Leader with no task left under an agreement repeats its deletions every 30 seconds.
- **Test.** `tests/cases/restore/restored-helper-keeps-deleted-task`.
