# `--drop-reports` spared the tasks of a partner that could not tell

- **Found by** a model tester, while 0.7.0 was in the making.
- **How it showed.** One Helper exposed old copies. A second had been away, so its task was never stopped, and gave 100
  of 150.
- **Cause.** Only the tasks of the partner that exposed a copy were ever stopped, since a partner may lie.
- **Fix.** Dropping reports is the operator's own word that the disks are old. At format 7 it stops every other task
  that is as old.
- **Not taken.** Dropping the others' reports at once. The operator has not seen those tasks in the alarm.
- **Cost.** With several partners, or tasks without an agreement, the operator may have to run `task recover` twice.
- **Test.** `tests/cases/partners/drop-reports-spares-a-silent-partner`.
