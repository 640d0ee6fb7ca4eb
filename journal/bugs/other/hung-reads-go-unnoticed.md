# A node whose reads hung stayed in service

**Found by** a model tester, working on storage.

**How it showed.** A shard's leader could write but not read. It kept the lead, passed `/readyz`, and no hour was collected until it was killed.

**Cause.** Only the threads that write were timed.

**Fix.** A job of reads that has run for 5 s has the disk tested, with a read that bypasses the cache. If that hangs too, the node hands over. So it
does if one job runs for 100 s.

**A fault in the fix.** At first any such job counted as hung after 5 s. A model tester repeated 16,000 uploads with each read of the index taking
1 ms, and all three nodes left service together.

**Cost.** A node is also out of service while one replica takes over 100 s to open, or to apply one batch of entries.

**Test.** `sick_disks::a_node_whose_reads_hang_leaves_service_and_returns_with_them`.
