# A restore undid a repair

- **Found by** a model tester, on release 0.6.0.
- **How it showed.** `task repair` asked for no backup. The restored task had the mistyped settings, and was frozen. If
  the Helper was soon back, the Leader's backlog was rejected.
- **Cause.** `backup_outdated` went by a list of changes that was kept by hand. The Leader also trusted its last test of
  the lost Helper.
- **Fix.** At format 7 control compares each changed task and partner before and after every command
  (`control/outdating.rs`), so no list of commands can fall behind. A new generation voids the Leader's last test, so
  reports wait for a better backup.
- **Not taken.** Letting the restored task be repaired. The lost cluster may have verified reports under the old
  settings.
- **Cost.** The alarm comes more often, and once when format 7 is raised.
- **Test.** `tests/cases/restore/restore-undoes-a-repair`.
