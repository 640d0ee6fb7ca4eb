# A task's first backup lost the open bucket

- **Found by** a model tester, on release 0.6.0.
- **How it showed.** With a true `--lost-at`, the bucket of the loss was closed, and reports that the Leader had
  acknowledged for it never counted.
- **Cause.** A restore kept that bucket only if the backup had already heard the partner. The alarm asks for a backup
  sooner.
- **Fix.** At format 7 a partner that is declared to run splitsum is also taken to reset its sums, if it has an
  agreement or the task was unused.
- **Missed at first.** The Leader's status could freeze the task before the restore was dated, so it no longer looked unused. A
  Helper now heeds nothing until then.
- **Cost.** With a partner that is still at format 5, such a task would wait for its upgrade.
- **Test.** `tests/cases/restore/first-backup-loses-the-open-bucket`.
