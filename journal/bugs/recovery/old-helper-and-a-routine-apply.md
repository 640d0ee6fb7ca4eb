# `task apply` at an exposed Helper expires a sized task's batches

**Found by** a model tester, who tried to break the fix that keeps a rollback's choice open.

**How it showed.** The Helper ran on old copies that lacked a `batch_size` task. The Leader's alarm advised `task apply`, which launched it
again. All 200 counted reports expired, and stayed so when the Helper's newest disks were back. The same happened after a `recover`. A task with
time intervals keeps them.

**Cause.** A task that a Helper adds after a dated rollback starts later, and has its earlier buckets marked as forgotten. `end_of_loss` in
`leader/peer/exchange.rs` takes that mark for a final loss if the batches are selected, in 0.8.0 too.

Release 0.8.0 passed with old copies only because it dated them once the operator had accepted them. A task that came before that got no
mark and no start: in a run, its `starts_at` was null, and it counted a report of the forgotten hour. Format 9 dates a copy as soon as a
partner proves it. A `recover` is dated at once in both, so 0.8.0 fails there too.

**Fix.** A Helper refuses to launch a task with a `batch_size` that it lacks while that partner has exposed it, or while control has gone back and
any of that partner's tasks is stopped. The Leader thus stays where it was, with marks that delete nothing. After `task recover`, the launch goes through, and the loss is final
as before, which ends the collectors' waits. Nothing stored or sent changes, so this holds at format 8, and for a Leader of 0.8.0. Tasks with time
intervals and tasks that the Helper has are launched as before.

| Option, weighed by reading | Why not |
|---|---|
| The Helper takes the task, and withholds its mark until the choice | A collector who asks meanwhile has the operators compare, and a selected batch that differs is lost for good. |
| The Leader only marks while the Helper's status has `forgot_at` | It would close what is open below, but helps no Leader of 0.8.0 or at format 8. Control would also have to leave the batch that is filling, with the places of its held jobs, and leave marked batches out of the limit on uncollected ones. An ended task's collector would have to stop waiting for held reports. |

**Cost.** The Helper cannot tell a new task from a forgotten one, so both wait for its operator, and so does the rest of the file that is applied.

**Still open.** A recovered Helper that has no task of the partner stops nothing, so its operator is never asked, and the launch goes through. So
it does at a recovered Helper of 0.8.0. Disks that return after `task recover` and a launch bring no batch back either.
The second option is what is left to try. The test is `a_helpers_newest_disks_lose_nothing_by_a_relaunch_of_its_only_task`.

**Tests.** The case of this name. In the simulator, `ForgottenAndApplied` in the cross of rollbacks, and
`a_helper_at_format_8_launches_no_selected_task_until_its_operator_has_chosen`.
