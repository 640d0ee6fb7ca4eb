# Open: linked token asks for no backup

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** The Helper replaces the Leader's token with `key rotate-peer`, and the Leader takes it with `task
link --token-file`. The Leader's operator makes a backup whenever `backup_outdated` asks for one. The Leader is then
lost, and restored. It must count reports again, with no step at the Helper.

**Cause.** `control/backups.rs:120`. A new generation should also void the last test (`peer/contact.rs:216`).

**Fix.** None has been tried yet.

**Test.** `tests/cases/linked-token-asks-for-no-backup`, expected to fail.
