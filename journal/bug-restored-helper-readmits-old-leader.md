# A restored Helper let an earlier Leader in again

- **Found by** a model tester, on release 0.6.0.
- **How it showed.** A move needs no command at the Helper and raised no alarm, so the backup lacked it. A straggler
  then spoiled the new Leader's batch.
- **Cause.** `backup_outdated` went by a list of changes that was kept by hand.
- **Fix.** At format 7 control compares each changed task and partner before and after every command
  (`control/outdating.rs`), so no list of commands can fall behind. A task's successor is among what it compares.
- **Not taken.** Letting a Leader claim the task again. An earlier one could say the same.
- **Cost.** A backup from before the move still forgets it.
- **Test.** `tests/cases/restored-helper-readmits-old-leader`.
