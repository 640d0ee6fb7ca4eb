# Open: after `recover control`, the newest disks are called old copies

**Found by** a model tester, who tried to break [a fix](bug-recovered-control-stays-held.md).

**How it showed.** On old disks the operator recovered control, so that `status` would answer, and then put the newest disks back. `cluster_restored` stopped the task.

**Cause.** The forced control now runs, and tells the Helper of its new era, which the newest disks do lack.

**Tried.** A recovered control gave no testimony until it had more than one voter. The case still failed, 2 of 2, probably because nodes whose witnesses lag are
not held, so control grows at once. That was dropped.

**Why the earlier fix stays.** Without it the operator is left to force every group. This stop loses nothing: `task recover --accept-risk` ends it, as the guide now says.

**Test.** `newest-disks-after-recover-control-raise-an-alarm` is expected to fail, and passes with `--accept`.
