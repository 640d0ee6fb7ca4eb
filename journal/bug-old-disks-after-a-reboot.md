# Old copies of every disk were served as the present

**Found by** a model tester, in an earlier round. It is fixed as far as a node has anything left to go by.

**How it showed.** Every `data_dir` was restored, and the machines rebooted. `status` was healthy, and with both operators restored an hour
was released as 101 reports and then as 100. Old copies of control's former voters acknowledged uploads that never counted.

**Cause.** Only [marks](marks-ahead-of-disks.md) showed an old disk, and a reboot clears them.

**Fix.** Each node keeps a *witness* beside its keys, with each replica's last committed entry. A disk that is behind it has a proven loss,
and the rule for marks does the rest: the replica catches up, or its group halts if no disk reaches that entry. The witness is synced before a
batch's result is applied, and otherwise each 10 s, at a stop and before a deletion.

It goes by a replica's identity, and not by its group. Otherwise `recover`, or a group's number that is used again, would leave a witness
ahead of a sound disk.

**What no witness can cover.** If a node's every file goes back together, as with a snapshot of a whole machine, the cluster is in a state
that it really was in, and must act as it would have after a power cut then. Only something outside it can tell: the other operator, unless
that was restored too, or a collector that kept its results. Uploads of the last 10 s before a crash are not witnessed either. A copy can be made at any
moment, so covering those would take a write outside `data_dir` before every acknowledgement. That is two more syncs in a row, on the disk of `keys_dir`,
and every upload would then depend on that disk. It was not built. A shorter period only narrows the gap.

**Cost.** Two syncs in `keys_dir` each 10 s on a busy node, and two more before each result.

**Tests.** `witness::` in `multiraft`'s `hosts`. Its last two are expected to fail. The case `old-disks-after-reboot` shows the fix on real processes.
