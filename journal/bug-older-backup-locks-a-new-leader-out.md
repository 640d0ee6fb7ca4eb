# Open: a Helper's backup from before a hand-over locks the new Leader out

- **Found by** a model, while it designed [the hand-over](hand-over.md).
- **How it shows.** The operator restores an older backup than the one that the hand-over asked for. The new Leader's token is unknown,
  so its jobs wait, and it goes on acknowledging uploads. A second hand-over gives it only later buckets.
- **Why it stays open.** That Helper holds just what it would if no move had happened, and then the buckets are the earlier Leader's.
  Only the new Leader's word differs, and believing that word was the guess behind two of the faults that the hand-over ends. An edge in
  the past, typed by the operator, would need a fence in the shards against the earlier Leader's jobs.
- **What narrows it.** A token works only once a backup holds its hand-over, so the latest backup always has it.
- **Test.** `tests/cases/older-backup-locks-a-new-leader-out`, expected to fail.
