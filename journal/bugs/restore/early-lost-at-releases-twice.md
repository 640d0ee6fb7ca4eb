# A `--lost-at` that was too early released a bucket twice

- **Found by** a model, from the limits of release 0.6.0.
- **How it showed.** Both clusters were lost, and restored with a `--lost-at` from before a bucket that they had released. It
  was released again, and the two totals were one report apart.
- **A wrong guess.** It was left open because no rule can tell a true time from one that is too early. That holds, but the time
  is only worth having at a Helper, where it saves the reports that wait at the Leader. A lost Leader's waiting reports are gone.
- **Fix.** A Leader puts the restore's date in the place of `--lost-at`. Control does that as it dates the restore, so the time
  comes from three voters' clocks. `restore` raises the new cluster to the latest format first, so older backups get the rule too.
- **Not taken.** Taking the time from the clock of the machine that runs `restore`: one slow clock would reopen buckets. Checking
  it against the partner's last contact: a partner that wants a second release would lie about that.
- **Cost.** Late uploads for the buckets of a Leader's outage are refused.
- **What is left.** A Helper's time that is too early still lets a Leader that lies have a bucket twice. The Helper's backup,
  commands and clocks are the same as if it had been lost then. Leaving `--lost-at` out is safe. A lost cluster that runs again
  cannot be noticed either: each copy sees what it would if it were alone, and only the partner knows better.
- **Tests.** `tests/cases/restore/early-lost-at-releases-twice`, and
  `a_leader_that_is_told_too_early_a_time_of_its_loss_opens_no_bucket_that_it_has_released`. What is left is pinned by
  `a_helper_that_is_told_too_early_a_time_of_its_loss_gives_a_lying_leader_no_bucket_twice`, which is expected to fail.
