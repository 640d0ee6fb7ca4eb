# The limits on new tasks stranded tasks of 0.7.0

**Found by** a model that tested the limit on open sums and the [floor for each group](../tasks/label-for-each-user.md) with tasks of 0.7.0.

**Cause.** Three paths took a running task for a new one, and advised changing it, which a task never does.

| Path | Effect | Fix |
|---|---|---|
| `task move` of a task with `by` | The Leader moved it, the Helper refused, and its reports waited. | A task that the Helper holds needs the floor only once. |
| `task apply` after a restore that forgot the task | The whole file was refused for the task's sums. | A Leader that may have forgotten tasks takes one over the limit if its Helper has it. A Helper takes one while its operator has set `task policy --older-tasks true`. |
| `task apply` with no age in the file, at a Leader that runs 0.7.0 or forgot the task | The command guessed between a week and the shorter default, and got "other parameters". | It has both operators judge the other age too, in a trial that changes nothing. |

**A first fix that was wrong.** Any cluster that may have forgotten tasks applied format 7's limit, and relied on the other operator to refuse a
new task. But that state never ends, so one restore lifted the limit for good, and a Helper was left with only its Leader's check. It also did
nothing for a forgotten task with `by` below the floor.

**Turned down.** Sparing only a cluster whose backup is from before format 8. It is the same hole, for fewer clusters. A forgotten task and a new
one look alike to a Helper, and only the Leader could say which it is. The limits are there for a Leader that lies, so the Helper's operator decides.

**Cost.** One more command after such a restore, which the refusal for sums names. If both operators have forgotten the task, it comes back with
the same ID and a shorter `max_report_age`.

**Tests.** In `tests/cases`: `move-strands-an-older-task-with-by`, `apply-again-fails-before-the-upgrade` and
`restore-strands-an-older-task`, which also offers a new task over the limit.
