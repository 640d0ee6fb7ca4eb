# A second hand-over after a restore can strand the new Leader's waiting reports

- **Found by** a model, when the control of [another case](../restore/older-backup-locks-a-new-leader-out.md) failed once.
- **How it shows.** A Helper is restored from the backup that a hand-over asked for, which does not say who has claimed the token. If the
  task is handed to the same Leader again before that has shown the token, its reports from between the two edges wait, with `reports_held`.
- **Cause.** A Leader claims only the ownership of the token that it shows.
- **Fix.** The Helper has forgotten the claim, which is [no different from forgetting the hand-over](../restore/older-backup-locks-a-new-leader-out.md).
  The Leader gets those buckets back as it claims the newer token.
- **Test.** `tests/cases/moves/second-hand-over-strands-a-backlog`.
