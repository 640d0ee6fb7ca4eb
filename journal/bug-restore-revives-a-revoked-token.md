# Open: a restore revives a revoked token

**Found by.** A model that read release 0.6.0.

**How it showed.** A collector's token that was replaced after the last backup is taken again after a restore.

**Why it stays open.** Nothing that survives knows of the rotation: the cluster is lost, and its partner is not told. So
the restored cluster is the same as if there had been none. It could only distrust every token, and then no restore
would work until each collector and each Leader had been given a new one. `backup_outdated` asks for a backup after each
rotation.

**Designed, and not built.** A Leader could leave a keyed hash of each task's newest token with a splitsum Helper, and after a
restore revoke its own if the Helper's differs. Collectors would have to get 503 until the Helper had answered, though the
backup's results are promised without it. And a revocation must not wait for the Helper, so one during an outage would still be
undone. So would the Helper's own, and any with other software.

**Test.** `tests/cases/restore-revives-a-revoked-token`, expected to fail.
