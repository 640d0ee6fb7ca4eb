# A node with no room agreed to a format that it could not record

**Found by** a model tester, working on the operator's tools.

**How it showed.** The last node of an upgrade had a disk with no room. The others marked their directories with the new format, but
the version never rose, and the old release would no longer start on them.

**Cause.** A node agreed without a look at its disk.

**Fix.** It agrees only while its disk takes writes. A disk that is only down to "full" still agrees, since an older cluster must rise
before it can drain.

**What remains.** A disk that fails between the two steps leaves only the way forward. That is how two-phase commit blocks. A node could take its
mark back only on a record in control's log that the attempt is void, and 0.4.0 could not read a log that held one. Marking only after the rise
would let 0.4.0 start on a node that already holds newer data. Taking marks back on the leader's word alone fails too: a late message could undo the mark of a
later attempt that succeeds, and a marked node may already have written what 0.4.0 cannot read. No node marks until all have agreed, so the way back would have closed
at that moment had the disk held. The same goes for a node of 0.4.0 that joins between the two steps: the version stays until it is upgraded or removed.

**Cost.** None.

**Test.** `sick_disks::a_spare_whose_disk_fails_finds_out_and_passes_for_silent_until_it_works_again`. In the simulator,
`format::a_node_that_fails_just_after_it_agreed_leaves_the_others_a_way_back` is expected to fail.
