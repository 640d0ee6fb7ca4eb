# `--prune` ended another collector's tasks

**Found by.** A model that tested release 0.6.0.

**How it showed.** With two collectors in one agreement, pruning with one's file ended the other's tasks for good. One
file of all tasks was refused.

**Cause.** A file has one collector, but pruning went over all of the partner's tasks.

**Fix.** A run ends only the tasks of its file's collector, and counts the others.

**Cost.** The tasks of a former collector must be ended with that collector's key, or with `task end`.

**Test.** `tests/cases/tasks/prune-ends-another-collectors-tasks`.
