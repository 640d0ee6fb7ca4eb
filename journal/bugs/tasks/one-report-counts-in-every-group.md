# A mean by group lets one report count in every group (open for older tasks)

**Cause.** The task is a SumVec, whose proof bounds each entry and does not tie them to one group.

**First fix.** A task file with both keys was refused unless it named its `vdaf`, which an existing task needs. But a file cannot tell an existing task from a
new one, and the refusal gave the line that gets past it.

**Fix.** The Helper's policy refuses such a task unless it has it already. That is where the other limits on new tasks are, and `--older-tasks` takes one back after a
restore. That switch now also covers offers and imports, which would otherwise have been stranded.

| Weighed, and not built | Why not |
|---|---|
| The ping's circuit, with an optional counter for each group | It has no check that just one is present. That is a new kind of part in the prover, the verifier and the specification, for what `public_by` or `buckets` give. |
| The collector compares the groups' counts with the batch's | A report can add to every group's sum and to one group's count. |
| The Leader refuses too | It cannot tell a task that is moving to it from a new one, and has no policy in which to say so. |

**What remains.** A task's circuit is in its ID and in every client, so one that exists cannot be mended. `local up` waives the policy, and another implementation has its own.

**Test.** `tests/cases/tasks/one-report-counts-in-every-group`. `--older` is expected to fail.
