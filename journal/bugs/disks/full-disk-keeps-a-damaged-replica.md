# A full disk never got rid of a damaged replica

**Found by** a model tester, from reading the code, and then shown on real processes.

**How it showed.** A backlog filled one node's disk, and that lane's replica was then damaged. The backlog drained on the other two, but the
damaged log could never shrink, so the node stayed full and out of service for good.

**Cause.** A node refused the order to rebuild unless its disk had room, and deleted the old files only on taking that order. Besides, a
file that could not be read counted as lost only if the disk then took a test write, which one with no free byte cannot.

**Fix.** A full disk deletes the old replica on that order, and makes the new one once it has room. A disk that has no room for the test
write is tested with a read.

**Cost.** None.

**Tests.** `disks::a_damaged_replica_whose_own_log_fills_the_disk_is_rebuilt` and
`disks::a_replica_with_an_unreadable_file_is_deleted_from_a_disk_that_has_not_a_byte_free`.
