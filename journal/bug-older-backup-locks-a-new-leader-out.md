# Partly open: a Helper's backup from before a hand-over locks the new Leader out

- **Found by** a model, while it designed [the hand-over](hand-over.md).
- **How it shows.** The operator restores an older backup than the one that the hand-over asked for. The new Leader's token is unknown,
  so its jobs wait, and it goes on acknowledging uploads. A second hand-over gave it only later buckets.
- **What was built.** The earlier Leader keeps the edge at which it left, and sends no report beyond it to a restored Helper that has not
  named the move. It now says so as it answers a hand-over. If no report as late has counted, that hand-over begins at the old edge, and
  the waiting reports count. The operator still says who gets the task. The earlier Leader only gives up buckets of its own.
- **What was not built.** A Leader could stop acknowledging once its Helper refuses its token under a MAC. That saves no report which was
  taken during the outage, and it would turn every token rotation into refused uploads. An edge in the past that the operator types has
  nothing to keep the earlier Leader's jobs out.
- **What stays open.** With `--drop-reports` the earlier Leader is not asked. The Helper then holds just what it would if no move had
  happened, and only the new Leader's word differs. Believing that word was the guess behind two of the faults that the hand-over ends.
  By reading, the same goes for an earlier Leader of 0.7.0 or of other software, and for a task with a `batch_size`.
- **Test.** `tests/cases/restore/older-backup-locks-a-new-leader-out`. It is expected to fail with `--drop-reports`.
