# A node whose reads hung stayed in service

**Found by** a model tester, working on storage.

**How it showed.** A shard's leader could write but not read. It kept the lead, passed `/readyz`, and no hour was collected until it was killed.

**Cause.** Only the threads that write were timed.

**Fix.** Those that read are timed too, so the node hands over after 5 s.

**Cost.** A node is also out of service while one replica takes over 5 s to open, or to apply one batch of entries.

**Test.** `sick_disks::a_node_whose_reads_hang_leaves_service_and_returns_with_them`.
