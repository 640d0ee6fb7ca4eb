# With six nodes, following `status` halted control (partly open)

Found by a model tester, who tried to break a fix. Its report:

**Kind:** hang. **Promise:** RP4.

Control and the shard are on l1-l3, and the lane that is behind is on l4-l6. All six start from old copies. Only l4-l6 are held, so l1-l3 elect leaders and

serve. With all six newest disks back, as `status` advises (it names only l4-l6), control and l1's four other groups halt.

**Cause:** the hold is per node (`multiraft/src/recovery/old_copy.rs:24`).

**Repeated:** in both runs in which l1-l3 wrote nothing after the copy (once with uploads, once with this script's election). Control passes, 2 of 2.

**Also seen, 4 times:** if one of l1-l3 is behind too, `status` says only "the node has not yet reached its cluster's control group", with no word of old disks.

The script reports that as MISSED.

**Fix.** The advice was wrong, and the halt was right. l1 to l3 had lost nothing and had gone on, with uploads too, so their "newest" disks
were old copies by then. `status` now says to leave the disk of any node whose groups serve. That heals the cluster and loses nothing.

**Turned down, by reasoning.** A hold of the whole cluster. l1 to l3 cannot know of it while l4 to l6 are still off, unless control waits for
every node after each power cut. It would also take control down for one halted lane, so that a group which lost nothing must be forced.

**Cost.** None. An operator who replaces every disk all the same still gets the halt, which stays a known issue, with `--all` as its test.

**Test.** `tests/cases/recovery/newest-disks-halt-six-nodes`. It was changed: it replaced all six disks, and now spares those that `status` tells it to.
It also fails now, and no longer misses, if `status` has no word of old disks after 8 s. It used to ask at the very moment of the start.
