# Open: a second hand-over after a restore can strand the new Leader's waiting reports

- **Found by** a model, when the control of [another case](bug-older-backup-locks-a-new-leader-out.md) failed once.
- **How it shows.** A Helper is restored from the backup that a hand-over asked for, which does not say who has claimed the token. If the
  task is handed to the same Leader again before that has shown the token, its reports from between the two edges wait, with `reports_held`.
- **Cause.** A Leader claims only the ownership of the token that it shows.
- **Way out.** Link the earlier token, and then the newer again. The reports then count. A backup after the Leader's confirmation, which
  `backup_outdated` asks for, prevents it.
- **Why it stays open.** No time. The Leader could name the edge that it was handed, and claim the unclaimed ownership that has it.
- **Test.** `tests/cases/moves/second-hand-over-strands-a-backlog`, expected to fail.
