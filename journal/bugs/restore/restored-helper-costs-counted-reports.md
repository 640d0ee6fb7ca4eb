# Open: a Helper's restore drops the healthy Leader's counted reports

- **Found by** a model, from the limits of release 0.6.0.
- **How it shows.** An ended hour with 100 counted reports gives no total once the Helper has been restored.
- **Why it stays open.** The restored Helper cannot know whether the lost one released that hour. If it counted the reports
  again on its Leader's word, a lying Leader could leave one out, and the difference would be a measurement. The running
  bucket has no such risk, but the Leader frees each report once it has counted, so it has nothing to send again.
- **Not tried.** Sums in the backup. They could be released only for buckets that were sealed by then, since the lost
  cluster may have added one report and released that. So they would not save this hour either.
- **Also open.** Each `--accept-risk` can lose a bucket or count twice. It is asked for only where the cluster has no proof either way, and
  would otherwise wait, so a safe form of it would be that wait. A valid lone report is given up after
  eight refusals. [A `batch_size` task's loss](restore-costs-a-sized-task.md) has its own file.
- **Fixed beside it.** [Uploads for buckets that a Helper has dropped](../upload/leader-takes-uploads-for-dropped-buckets.md).
- **Made visible.** The running bucket's result, and any that an `--accept-risk` may have shortened, is
  [marked as incomplete](../../decisions/incomplete-results.md).
- **Test.** `tests/cases/restore/restored-helper-costs-counted-reports`, expected to fail.
