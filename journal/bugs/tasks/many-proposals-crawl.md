# Many commands at once crawled

Found by a model tester, on release 0.6.0.

**How it showed.** 32 commands at once took two minutes, where 0.5.0 took 6 s. One failed.

**Cause.** They starved each other for one revision.

**Fix.** A node tells its callers the revision in turn.

**A later failure.** In one run of CI, one command failed with nothing on standard error. Every error of the command
prints a line, so a signal ended it. That did not recur in five runs, of which two had one core, so the sender is inferred:
the cases' `reboot` sent SIGKILL to the ID of a node that had already ended. The machine has 32,768 IDs, and this case's
threads hold a thousand of them. `stop` now checks whose the ID is, and the case prints the exit status. Reading for
another cause found [a real one](../commands/waiting-uses-up-a-commands-patience.md), which does print a message.

**Test.** `tests/cases/tasks/many-proposals-crawl`. It took 17 to 29 s on a busy machine, and 62 s with two runs on one core.
