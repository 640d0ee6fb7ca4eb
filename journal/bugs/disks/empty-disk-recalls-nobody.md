# An empty disk beside an excused voter left control down

**Found by** a model tester.

**How it showed.** The operator started a failed node with an empty `data_dir`, as `status` said. All three nodes ran,
and control stayed down.

**Cause.** The leader had begun to take the excused voter back when it lost its quorum. Raft waits for such a change
without end, and the task that waited is the one that recalls absent voters.

**Fix.** The wait ends once the replica no longer leads with a quorum. The entry stays in the log, and the next step
starts from whatever that holds.

**Cost.** None.

**Test.** `empty-disk-recalls-nobody`, also with `--hung`.
