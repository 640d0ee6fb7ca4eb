# A sector that could not be read was never repaired

**Found by** a model tester, working on storage.

**How it showed.** One sector of a segment gave `EIO`. The node left service, passed its test write, opened the replica and failed again,
for ever. When a partner then rebooted, the group stopped. The same error in the shared log or in `node` kept the node from starting.

**Cause.** Every `EIO` was the whole disk's failure, which is only waited out.

**Fix.** A replica that the device stops three times in ten minutes, with a passed test of the disk after each, is taken for damaged
and rebuilt. The test now reads too. At a start, a file that cannot be read counts as damaged if that test passes.

Calling every failed read damage was the first idea. One outage of shared storage would then have left two replicas waiting for a quorum
to rebuild them. For the same reason, such a replica is opened again after 30 s if nobody has rebuilt it.

**A fault in the fix.** Failed writes counted too, so a model tester had a sound replica given up after three short outages of its disk. Now no
write counts, nor any fault after which the disk fails a test at once.

**Cost.** None.

**Tests.** `sick_disks::a_replica_with_a_file_that_cannot_be_read_is_rebuilt`, and
`sick_disks::a_node_starts_and_catches_up_although_its_own_file_or_its_shared_log_cannot_be_read`.
