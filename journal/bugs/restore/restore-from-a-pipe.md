# A restore from a pipe failed (the first report)

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A sound backup is piped into `restore`, as from an object store or through `kubectl exec -i`. It must
be restored, or refused for being a pipe. It must not be called damaged: `backup check` finds the same stream whole.

**Cause.** `operator/backup.rs:58`, `setup/restore.rs:22`

**Fix.** None has been tried yet.

**Test.** `tests/cases/restore/restore-from-a-pipe`, expected to fail.

**Later.** [It was fixed](piped-backup-is-called-damaged.md), and the case passes.
