# When a task may be repaired

## The problem
0.2.0 allowed a repair while a task had counted nothing and had no job in doubt. That is the right condition for the sums,
and the wrong one for privacy. A job that the Helper calls too early, or refuses, is neither counted nor in doubt, but the
Helper has read its verifier shares. It can then claim another verify key, and the alarm tells the Leader's operator to
adopt it. The same reports go out again, and two shares of one report cancel its mask. A stand-in Helper recovered 1,000
of 1,000 measurements that way.

The check was also a read followed by a write, with jobs running in between. So a Helper could be given another
`time_precision` while it was adding up its first job, and that hour then failed with `batchMismatch`.

## Options
All were weighed by reasoning and in the simulator, by a model.

| Option | Verdict |
|---|---|
| Also refuse if the lanes show any job, open or finished | Still a read and then a write: a job can be made between them. And jobs are made, unsent, whenever the Helper is away, so a Leader that proposed before the Helper accepted could never be repaired. |
| Never change the Leader's key or VDAF | Safe, and needs no stored state. But the Helper's key never changes either, so one mistyped key, which the test job finds before anything is sent, would cost every waiting report. Landed first, as "Never verify a report under a second key, and refuse repairs that lose reports". It remains the rule for tasks from before format 3. |
| Store each job's verify key with the job | Successors and halves must inherit it, a secret goes into every lane, and it does nothing for the Helper's race. |
| Fix the task in control before its first use | Chosen. One log orders every repair with the first send, so there is no race to reason about. It costs a few entries in control for each task, once. |

The Leader fixes a task only when it has a report to send, not when it makes a job. Otherwise reports that it cannot
decrypt, which are the very sign of wrong parameters, would end all repairs.

## Repairing the wrong side
A test says that the operators differ, not which of them differs from the clients. The Leader can find out, by trying its
parameters on a sample of the waiting reports. The alarm gives the answer, and a repair that makes fewer of them readable
is refused. It compares counts, and does not refuse for one lost report, since anybody can upload one.

That is not enough. The Helper has no reports to try, and in a large cluster the node that takes the call may hold none
either. So once a task has been in dispute, the Leader keeps the jobs that it cannot read until one report has been sent.
Doing that for every new task would leave plain junk pending, so it takes a test's finding or a repair, which no client can
cause.

The first version sampled the local replica without a read barrier. It missed a job that had just been committed, and let
the repair through.

## Showing that the check works
The simulator records each report's verifier share as it leaves, and fails if a second value follows. In a fifth of the
seeds a stand-in Helper lies at random, and an operator follows every claim. With 0.2.0's rule put back, 18 of the first
200 seeds failed.

## A sample from every lane
0.3.0 sampled only the node's own replicas. A spare node has none, so it compared zero with zero, and allowed a repair that the
other three refused. Refusing whenever a node holds no report would not do: one that holds only junk is as blind, and a repair
that mends the Leader must work through any node. Forwarding the whole call to a node with reports has the same gap. So the node
asks one replica of each lane for its counts, and no answer means no repair. A repair that leaves the public parameters alone
needs no sample, since reports depend on nothing else.

## Finer points, as of format 6

Some differences spare most reports: the two ages and, under DAP-09, `time_precision` and `min_batch_size`. They do not
pause a task that already works, which gets the alarm `task_differs` instead. If the Helper's `max_report_age` is the
shorter, the Leader refuses uploads by that.

Reports that the Leader cannot decrypt look like junk, and are rejected. But until a task is in use they wait, with the
alarm `reports_held`, if a test has found a difference, if the task has been repaired, if they differ only by a URL's
trailing slash, or if over 100 would be rejected. So a repair of the wrong side loses nothing, and can be undone.

| Can be repaired | On the Leader | On the Helper, within its policy |
|---|---|---|
| `name`, the URLs, `min_batch_size`, `collect_early`, the collector's key | yes | yes |
| the `vdaf`'s other numbers | yes † | yes |
| `time_precision`, and the `vdaf`'s type and `length` | no: its stored reports are filed by them | yes †, and its ledger starts again |
| `max_report_age`, `expire_after` | yes †, but `max_report_age` only to less | yes †, and its ledger starts again |
| `verify_key` | yes † | no: a Leader that has seen reports must not choose it |

† Not for [some older tasks](../../docs/guides/upgrades.md#what-earlier-releases-lack).

The Leader tries a repair on the reports that wait in each of its lanes, or on a random 4,096 of them. It refuses if fewer would be readable,
or if a lane cannot be read. Tokens stay as they are. If the task's ID is [a hash of its parameters](../../docs/reference/extensions.md#task-ids), only the two keys and the ages can be repaired.

- A withdrawn task releases no batch, even if jobs that were under way have counted enough reports for one.
- Without `--drop-reports`, the Leader holds the task's uploads back while it looks for reports, so a command that is
  refused leaves the task as it was. At format version 4 it ends the task first.
- A Helper cannot see what waits at the Leader, so it always needs `--drop-reports`. The Leader then refuses every upload.
