# A node with no room agreed to a format that it could not record

**Found by** a model tester, working on the operator's tools.

**How it showed.** The last node of an upgrade had a disk with no room. The others marked their directories with the new format, but
the version never rose, and the old release would no longer start on them.

**Cause.** A node agreed without a look at its disk.

**Fix.** It agrees only while its disk takes writes. A disk that is only down to "full" still agrees, since an older cluster must rise
before it can drain. A disk that fails between the two steps still leaves only the way forward.

**Cost.** None.

**Test.** `sick_disks::a_spare_whose_disk_fails_finds_out_and_passes_for_silent_until_it_works_again`.
