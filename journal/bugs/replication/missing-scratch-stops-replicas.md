# Deleting the empty `scratch` folder stopped every replica

**Found by** a model tester, working on copies of disks.

**How it showed.** A job that clears out empty folders ran on one node. Each replica stopped as damaged at its next checkpoint, and none
could be rebuilt, since that needs `scratch` too.

**Cause.** The folder was made only at a start, and whatever is not found counts as damage. `groups`, `checkpoints`, `work` and a
checkpoint's `files` can be empty as well. Without the last, every lane of a cluster would have been damaged at once after a restart.

**Fix.** Each is made again when it is needed, or is read as empty.

**Cost.** One more `stat` for each use.

**Test.** `sick_disks::no_replica_misses_the_empty_folders_that_are_cleared_out_of_every_node`.
