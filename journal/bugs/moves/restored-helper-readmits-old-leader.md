# A restored Helper let an earlier Leader in again

- **Found by** a model tester, on release 0.6.0.
- **How it showed.** A move needs no command at the Helper and raised no alarm, so the backup lacked it. A straggler
  then spoiled the new Leader's batch.
- **Cause.** `backup_outdated` went by a list of changes that was kept by hand.
- **Fix.** At format 7 control compares each changed task and partner before and after every command
  (`control/outdating.rs`), so no list of commands can fall behind. A task's successor is among what it compares.
- **Fix, for a backup from before the move.** A Leader that led the task until the restore takes it again, if its start is
  the latest. An earlier Leader that says the same has an earlier start.
- **Cost.** With such a backup, the earlier Leader is let in until the new one has spoken.
- **Test.** `tests/cases/moves/restored-helper-readmits-old-leader`, also with `--stale`.
