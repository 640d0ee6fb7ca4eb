# Two limits asked for no backup

**Found by** a model tester, on release 0.8.0.

**How it showed.** `task policy --max-slices 0 --older-tasks false` raised no `backup_outdated`, so a restore undid both.

**Cause.** Control compared the policy before and after each command, and these two are stored apart from it.

**Fix.** From format 9 on it compares both.

**Test.** `max-slices-asks-for-no-backup`.
