# A selected batch that had lost all its earlier reports was refused for good

- **Found by** a model, by the simulator's cross of rollbacks.
- **How it showed.** A Helper's rollback lost the first reports of the batch that was filling, and later ones filled it. Its collector
  got `batchMismatch` without end, and the alarm `batch_refused` stayed.
- **Cause.** The Helper judged whether a rollback reaches the batch by the dates of the reports that it still had.
- **Fix.** A selected batch of which the Helper has fewer reports than the Leader may lack any date. So it is called lost.
- **Left.** The later reports that filled it are lost with it. See [the decision](../../decisions/one-way-back.md).
- **Test.** `a_recovery_of_shards_hides_no_loss_and_spoils_nothing_later`.
