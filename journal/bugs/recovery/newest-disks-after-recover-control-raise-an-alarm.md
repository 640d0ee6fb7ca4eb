# After `recover control`, the newest disks were called old copies

**Found by** a model tester, who tried to break [a fix](recovered-control-stays-held.md).

**How it showed.** On old disks the operator recovered control, so that `status` would answer, and then put the newest disks back. `cluster_restored` stopped the task.

**Cause.** The forced control now runs, and tells the Helper of its new era, which the newest disks do lack.

**Tried.** A recovered control gave no testimony until it had more than one voter. The case still failed, 2 of 2, probably because nodes whose witnesses lag are
not held, so control grows at once. That was dropped.

**Fix.** After a recovery, a Leader's node whose lanes are all recovering or halted hears its partners, but gives no testimony. It can
store and release nothing meanwhile. It does not count that as an exchange, so it still testifies before its first release.

**Cost.** If a lane starts over 3 s after its node, it may take uploads until the next exchange before the Helper knows of the recovery.

**What remains.** A Helper still testifies. Nothing makes it do so before it releases a share, so its silence could hide a second release.

**Test.** `newest-disks-after-recover-control-raise-an-alarm`. With `--accept` it now recovers every group and releases a batch, and the
alarm must then come.

**It came back** once new nodes asked their Helper every 250 ms: the case failed 4 runs of 8. By reading, a recovered control answers
before it has begun its new era, and before a node's cache shows that, so the node testified. A node whose lanes are stopped now
also asks whether an era is due. The case then passed 10 runs of 10. That costs a survey of control's replicas, only while the lanes are stopped.
