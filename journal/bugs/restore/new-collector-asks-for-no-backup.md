# `partner collectors` asked for no backup

- **Found by** a model tester, on release 0.6.0.
- **How it showed.** A restored Helper took tasks for a collector whose credential had leaked, and refused the new one.
- **Cause.** `backup_outdated` went by a list of changes that was kept by hand.
- **Fix.** At format 7 control compares each changed task and partner before and after every command
  (`control/outdating.rs`), so no list of commands can fall behind.
- **Test.** `tests/cases/restore/new-collector-asks-for-no-backup`.
