# One mark for a result that may lack reports

**The problem.** After a Helper's restore, `collect` gave 200 of 1,200 acknowledged reports, and a rate of 0% for a true 83%. Nothing
in the result said so. The same held after `recover` with a node left out (100 of 200). Where a recovered Leader had lost all of an
hour's jobs, the hour "did not yet hold the minimum", with no alarm. Where it had lost some, the batch was withheld, with an alarm that
lasted until the bucket expired. A recovered Helper forgot a release, and showed its bucket as open.

## Which results

| Option | Verdict |
|---|---|
| Mark only where a loss is known | The survivor of a lost majority looks the same whether or not anything came after its last entry. |
| Mark up to `--lost-at` | An operator who types too early a time would get short totals without a mark. |
| Write a mark on every open bucket at the rollback | It changes every task's record, and `Closed` is a frozen layout. |
| **Decide when the result is made,** from the time of the latest rollback | Chosen. Control had those times already, so rollbacks from before the upgrade count too. |

The margin is the five minutes by which clients may date reports ahead. [Wrong clocks](marks-and-wrong-clocks.md) needed more.
A task's `added_at` is
the watermark, which is up to a minute behind, so control keeps its last task's key to spare tasks that came afterwards.

A first guess was that a Helper's recovery needs no mark, since a batch is released only if both counts and checksums match. But a
Helper that has forgotten giving back an ID, or a task's later end, rejects acknowledged reports, and the counts then match. A restored
Helper's date comes from its own clocks, so the Leader also marks any batch from which a reset has dropped reports.

A recovered group serves before control has heard of it. So each role asks the groups for their count of recoveries after it has read
the sums, and control refuses to judge until it knows as much. Batches that finish together share one such survey. The cost is that
survey and one read of control for each batch, in each role. It was not measured at 100,000 tasks.

## Where it is kept

A set of marked results in control was turned down. A backup reads its results after its snapshot, so a result could come back without
its mark. A new field would have needed new forms of five requests and of the backup's file. The mark is instead a prefix of the stored
body, which no DAP message can begin with. Everything that copies results then copies it, unchanged.

## How it travels

A header alone is lost at a proxy that passes only known ones. A parameter of `Content-Type` alone breaks Janus's collector, which
compares that header with the exact media type, as its source shows. So there is a header for everyone, and the parameter for a
collector that asks in `Accept`.

A receipt cannot cover a new header without failing at 0.7.0. So the Helper leaves out the receipt of a marked share, and the Leader
falls back on an inquiry, as it does behind a proxy that strips receipts. A second rider says that it can read the mark.

## Lost buckets

The Helper's `batchMismatch` has no MAC, and names no bucket. So the Leader asks for a comparison in an inquiry, and halves each interval
that differs. It does so for a short interval too, if it has had a rollback itself, since such an interval is never sealed.

The first design expired the bucket. But an operator may find the lost node and recover from that, after which the sums match again. So
the verdict deletes nothing: it seals the bucket, answers the waiting requests, and shows in the ledger. A new request compares again.

No build can save such a bucket. The lost side's shares are gone, and the other's sum is uniformly random without them.

## A recovered Helper

It cannot call its Leader, so it says in its status when it went back, and the Leader sends its releases. A Leader could leave one out,
and then ask for the same reports but one. So the Helper's tasks also stop releasing until `task recover`, as tasks with a `batch_size`
already did. Stopping only if the shards were recovered too would spare some operators that command, but shards can be recovered later
than control. Neither side stores what has been told, so each new process of the Leader tells it again, until those buckets expire.

**Tests.** `crates/lab/tests/sim/incomplete.rs`, and the cases `restored-total-is-not-marked`, `recovered-helper-forgets-a-release`,
`recover-while-catching-up` and `recover-keeps-new-lanes --stopped --for-good --unheard`. The simulator also fails any story in which
a result is marked without a rollback.
