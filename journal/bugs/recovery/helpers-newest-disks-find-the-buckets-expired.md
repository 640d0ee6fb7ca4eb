# A recovered Helper's word expired buckets that its newest disks still had
**Found by** a model that tried to break the fix for a follower that hung at a forgotten task, before its release.

**How it showed.** A Helper was recovered from data that lacked an ended task. Within 15 s the Leader had expired its 200 reports. The newest disks came
back with all of them, and the collector got 410. 0.8.0 gave the total.

**Cause.** The Leader expired the buckets of every ended task that the Helper lacked. Only a restore is final, and a `recover` is not.

**Fix, in part.** Counted buckets are now only marked, which deletes nothing. A task with a `batch_size`, or an ended one whose reports still wait, is
expired as before, since a mark would leave its collector hanging. What is left to try: expire those only once the Helper's timeline shows a restore.

**Test.** The case of this name. With `--sized` it is expected to fail.
