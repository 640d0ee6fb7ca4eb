# Open: a restore costs a `batch_size` task its uncollected batches, and a day

- **Found by** a model, from the limits of release 0.6.0.
- **How it shows.** After a Helper's restore with a true `--lost-at`, new uploads are refused.
- **Why the batches cannot be saved.** The backup is the same whether or not the lost cluster released one, and has no report IDs.
  A lying partner could have it counted again without one report.
- **Why the day stays.** The lost cluster may have released any report that it had accepted. That is up to five minutes ahead
  on right clocks, and a day while its clocks disagreed. Nothing that survives says which, except the partner, which may lie. So no
  rule that keeps a report out of two batches can take one that is dated now. Cutting the day to five minutes needs a
  release that waits until its latest report's time is proven. That was not built.
- **Test.** `tests/cases/restore-costs-a-sized-task`, expected to fail.
