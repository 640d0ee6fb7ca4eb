# A restored cluster's first pod could never join again

Found by a model tester, on release 0.6.0.

**How it showed.** After a restore, the first pod lost its volumes and waited for ever, though the other two ran.

**Cause.** The `admin.toml` that `restore` wrote for the Secret named only that pod.

**Fix.** If the node has the admin address of one of the backup's members, the profile also names enough of the others.
After a restore at new addresses nothing can know them, so the manual has the operator run `member list`, which adds
them.

**Test.** `tests/cases/restore/restored-first-pod-never-joins`.
