# A dimension of `by` named `version` was added up under one label

**Found by** a model tester, on 0.8.0. `--by version` gave one row of 25.5% for 1% and 50%.

**Cause.** The task's version overwrote the group's label.

**Fix.** The task's own dimension has the name, and its versions are then `task_version`. Such tasks exist, so the name is not refused.

**Test.** `a_dimension_named_version_is_the_tasks_own`.
