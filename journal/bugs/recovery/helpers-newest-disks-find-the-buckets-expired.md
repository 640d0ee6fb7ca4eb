# A recovered Helper's word expired buckets that its newest disks still had
**Found by** a model that tried to break the fix for a follower that hung at a forgotten task, before its release.

**How it showed.** A Helper was recovered from data that lacked an ended task. Within 15 s the Leader had expired its 200 reports. The newest disks came
back with all of them, and the collector got 410. 0.8.0 gave the total.

**Cause.** The Leader expired the buckets of every ended task that the Helper lacked. Only a restore is final, and a `recover` is not.

**Fix.** Those buckets are only marked, which deletes nothing, and from format 9 the mark also answers for a selected batch. The first fix left those to
expire, since their collector would have hung. The Leader now expires buckets only if the Helper's timeline shows a restore that came after the task was added,
and after its last counted bucket began. Otherwise the Helper may have had the task since, and lost it by a `recover`.

**Cost.** After a `recover`, an ended task's waiting reports wait until they expire or the task is deleted, and so does a collector of the selected batch that
they would fill. Below format 9, so does a collector of any selected batch. Both are as in 0.8.0.

**Tests.** The case of this name, also with `--sized`, and the simulator's `a_helpers_newest_disks_lose_nothing_by_a_recovery`.
