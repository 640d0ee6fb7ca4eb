# Open: backup to a dash

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A job runs `splitsum backup - | STORE`, since `-` is a standard stream to `upload` and `join`. The
store must get a backup, or the job must fail.

**Cause.** `operator/backup.rs:58`, `setup/restore.rs:22`

**Fix.** None has been tried yet.

**Test.** `tests/cases/backup-to-a-dash`, expected to fail.
