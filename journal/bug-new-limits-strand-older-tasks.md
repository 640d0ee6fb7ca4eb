# The limits on new tasks stranded tasks of 0.7.0 (partly open)

**Found by** a model that tested the limit on open sums and the [floor for each group](bug-label-for-each-user.md) with tasks of 0.7.0.

**Cause.** Three paths took a running task for a new one, and advised changing it, which a task never does.

| Path | Effect | Fix |
|---|---|---|
| `task move` of a task with `by` | The Leader moved it, the Helper refused, and its reports waited. | A task that the Helper holds needs the floor only once. |
| `task apply` after a restore that forgot the task | The whole file was refused for the task's sums. | A cluster that may have forgotten tasks applies format 7's limit. The other operator still refuses a new task. |
| `task apply` with no age in the file, at a Leader that runs 0.7.0 or forgot the task | The command guessed between a week and the shorter default, and got "other parameters". | It has both operators judge the other age too, in a trial that changes nothing. |

**Cost.** Where both operators have been restored or recovered, a typed age is held only to the limit of 0.7.0.

**Open.** A Helper that has forgotten a task with `by` below the floor still refuses it. Only the Leader could say that it is old, and the
floor is there for a Leader that lies. The Helper's operator can lower the floor for that launch, and raise it again.

**Tests.** In `tests/cases`: `move-strands-an-older-task-with-by`, `apply-again-fails-before-the-upgrade` and
`restore-strands-an-older-task`, which is expected to fail with `--by`.
