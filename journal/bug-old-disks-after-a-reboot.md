# Old copies of every disk were served as the present

**Found by** a model tester, in an earlier round. It is fixed as far as a node has anything left to go by.

**How it showed.** Every `data_dir` was restored, and the machines rebooted. `status` was healthy, and with both operators restored an hour
was released as 101 reports and then as 100. Old copies of control's former voters acknowledged uploads that never counted.

**Cause.** Only [marks](marks-ahead-of-disks.md) showed an old disk, and a reboot clears them.

**Fix.** Each node keeps a *witness* beside its keys, with each replica's last committed entry. A disk that is behind it has a proven loss,
and the rule for marks does the rest: the replica catches up, or its group halts if no disk reaches that entry. The witness is synced before a
batch's result or a term's first entry is applied, and otherwise each 10 s, at a stop and before a deletion.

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

**The last 10 s could be noticed, but not saved.** A copy of a running node can be made at any moment, so noticing it would take a write outside `data_dir`
before every acknowledgement. That is two more syncs in a row, and every upload would then depend on the disk of `keys_dir`. The reports would be gone all
the same, so the group could only halt until `recover` gave them up. It was not built. A shorter period only narrows the gap.

**Cost.** Two syncs in `keys_dir` each 10 s on a busy node, and two more before each result and after each election.

**Tests.** `witness::` in `multiraft`'s `hosts`, where `nor_do_they_serve_if_the_witnesses_are_restored_with_them` and
`nor_do_copies_that_lack_only_the_last_seconds_before_a_crash` are expected to fail. The case `old-disks-after-reboot` shows the fix on real processes.
