# A new Leader's restore dropped the earlier Leader's sums

- **Found by** a model tester, while 0.7.0 was in the making.
- **How it showed.** After a move, the healthy earlier Leader's uncollected bucket got `invalidBatchSize`.
- **Cause.** A Helper reset all of a task's sums, also those from before the successor's start. By reading, it also
  answered the earlier Leader's jobs with 503, since they did not name that restore.
- **Fix.** Control notes the first bucket that each reset reaches, and `CloseInPart` tells the shards. Jobs of earlier
  buckets keep their keys, so one that is under way gets its old verdicts. A restore is heard before the start that its
  backup names, which may be later than the one under which the Leader had counted.
- **Not enough.** That order alone. A restored Leader named its start before it had dated its restore, and now waits.
- **Cost.** One more command in format 7, and a few bytes of metadata for each such reset.
- **Test.** `tests/cases/moves/successors-restore-wipes-earlier-buckets`, also with `--waiting` and `--brought-forward`, and
  `a_successors_restore_drops_the_sums_from_its_start_on`.
