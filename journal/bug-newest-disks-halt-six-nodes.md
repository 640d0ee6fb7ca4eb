# Open: newest disks halt six nodes

Found by a model tester, who tried to break a fix. Its report:

**Kind:** hang. **Promise:** RP4.

Control and the shard are on l1-l3, and the lane that is behind is on l4-l6. All six start from old copies. Only l4-l6 are held, so l1-l3 elect leaders and

serve. With all six newest disks back, as `status` advises (it names only l4-l6), control and l1's four other groups halt.

**Cause:** the hold is per node (`multiraft/src/recovery/old_copy.rs:24`).

**Repeated:** in both runs in which l1-l3 wrote nothing after the copy (once with uploads, once with this script's election). Control passes, 2 of 2.

**Also seen, 4 times:** if one of l1-l3 is behind too, `status` says only "the node has not yet reached its cluster's control group", with no word of old disks.

The script reports that as MISSED.

**Fix.** None has been tried yet.

**Test.** `tests/cases/newest-disks-halt-six-nodes`, expected to fail.
