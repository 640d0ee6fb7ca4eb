# Old copies of every disk were served as the present

**Found by** a model tester, in an earlier round. It is fixed as far as a node has anything left to go by.

**How it showed.** Every `data_dir` was restored, and the machines rebooted. `status` was healthy, and with both operators restored an hour
was released as 101 reports and then as 100. Old copies of control's former voters acknowledged uploads that never counted.

**Cause.** Only [marks](../../decisions/marks-ahead-of-disks.md) showed an old disk, and a reboot clears them.

**Fix.** Each node keeps a *witness* beside its keys, with each replica's last committed entry. A disk that is behind it has a proven loss,
and the rule for marks does the rest: the replica catches up, or its group halts if no disk reaches that entry. The witness is synced before a
proposal is answered, before a batch's result or a term's first entry is applied, and otherwise each 10 s, at a stop and before a deletion.

It goes by a replica's identity, and not by its group. Otherwise `recover`, or a group's number that is used again, would leave a witness
ahead of a sound disk.

The rule for a term's first entry came later. Before it, copies of stopped nodes passed for current if the nodes were started, acknowledged uploads, and
crashed within 10 s, as when an upgrade is called off at once.

**If every file goes back, no fix is possible.** Take two runs. In one, the power is cut at some moment, and the machines boot a day later. In the other,
every disk is copied at that moment, the cluster works for a day, and the machines boot from the copies. Each node reads the same bytes and the same
clock in both, so it does the same in both. It must serve in the first, since a cluster heals after a power cut. So it serves in the second. Only something
that is not restored can tell them apart:

| Candidate | Why it does not close the gap |
|---|---|
| The other operator | It may be restored too, or run other software. It never hears of a report that is still queued, and if it was not restored it already refuses a second total for a batch. |
| A collector | It can compare two results, but only once both have been released. |
| The files' inode numbers or birth times | A snapshot of a disk keeps them. And they change just the same when current data is copied to new disks, which must go on working. |
| A counter in hardware, or an outside service | A node cannot count on having one, and a virtual machine's is restored with it. |

**Copies of running nodes** at first passed for current if they lacked only the last 10 s before a crash. A copy can be made at any moment, so only a
write outside `data_dir` between each commit and its acknowledgement can show it. A leader now makes that write. The reports are gone all the same, but the
group halts instead of releasing a total without them.

That had been judged too costly, at two more syncs in a row. The witness now has two slots that are written over in turn, so it is one sync, which all
of a node's groups share. It comes after the entry is applied, and so holds up no later entry.

| Also weighed | Why not |
|---|---|
| Writing it beside the log's own sync | A power cut between the two would look like an old disk. |
| Writing it without a sync | It would not outlast a power cut. |
| A shorter period | It only narrows the gap. |

At first [a slow `keys_dir` slowed every upload](../keys/slow-keys-disk-slows-the-cluster.md). A leader now waits only while its log and its witness each sync within two ticks. So the gap is open
again while a disk is that slow or fails, for as long as the witness lags.

**Cost.** One sync in `keys_dir` before each answer to a proposal, after that of the leader's own log. With syncs of 150 ms there, the median upload took 266 ms. The figures below are the ranges of three runs of
`splitsum bench --task page-load --task errors --rate R --seconds 12` on a quiet 32-core AMD EPYC, before and after this fix and a few others.

| Reports a second | p50, ms | p99, ms | CPU, µs a report |
|---|---|---|---|
| 3,000, before | 7.7 to 8.5 | 14 to 16 | |
| 3,000, after | 8.2 to 8.7 | 17 to 18 | |
| 60,000, before | 14.0 to 14.7 | 39 to 40 | 83 to 88 |
| 60,000, after | 15.1 to 17.5 | 38 to 51 | 82 to 93 |

**Tests.** `witness::` in `multiraft`'s `hosts`, where `nor_do_they_serve_if_the_witnesses_are_restored_with_them` and `nor_do_they_if_the_leaders_witness_failed_just_then` are expected to fail. The cases
`old-disks-after-reboot` and `hot-copies-after-a-crash` show the fix on real processes. Without it, the second gives 100 of 101 reports.
