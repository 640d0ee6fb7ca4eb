# `--bring-back` was refused for ten minutes after most restores

- **Found by** a model tester, while 0.7.0 was in the making.
- **How it showed.** With a backup of an hour ago, the command said that the clocks had stepped forward. By reading, so did
  `task import`.
- **Cause.** An import waits while such a step is in doubt, since its start could be far ahead. The step from a backup's time
  looks the same.
- **Fix.** A new task does not wait while the clocks are within fifteen minutes of the restore's date. It starts after that
  date anyway. `--expire-earlier` still waits.
- **Cost.** A wrong step in those minutes can put a start up to ten minutes later, before it is rounded up.
- **Test.** `tests/cases/restore/bring-back-fails-after-an-older-backup`.
