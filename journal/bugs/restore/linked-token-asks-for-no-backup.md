# `task link` asked for no backup

- **Found by** a model tester, on release 0.6.0.
- **How it showed.** The restored Leader showed a token that its Helper had replaced, and counted nothing.
- **Cause.** `backup_outdated` went by a list of changes that was kept by hand.
- **Fix.** At format 7 control compares each changed task and partner before and after every command
  (`control/outdating.rs`), so no list of commands can fall behind.
- **Test.** `tests/cases/restore/linked-token-asks-for-no-backup`.
