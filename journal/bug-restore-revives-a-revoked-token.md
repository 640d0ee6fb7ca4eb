# Open: a restore revives a revoked token

**Found by.** A model that read release 0.6.0.

**How it showed.** A collector's token that was replaced after the last backup is taken again after a restore.

**Why it stays open.** Nothing that survives knows of the rotation: the cluster is lost, and its partner is not told. So
the restored cluster is the same as if there had been none. It could only distrust every token, and then no restore
would work until each collector and each Leader had been given a new one. `backup_outdated` asks for a backup after each
rotation.

**Test.** `tests/cases/restore-revives-a-revoked-token`, expected to fail.
