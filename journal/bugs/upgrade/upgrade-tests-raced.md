# Two tests of the upgrade depended on the time

**Found by** CI, after they had been moved from 0.5.0 to 0.6.0.

`old-leader-waits-for-a-lost-bucket` lost its Helper at any second. If the bucket had not ended by then, the restore left it open and
empty, and it was not the lost bucket that the case is about. Forced into each order, it failed 2 of 2 runs, and passed 2 of 2. It now
waits for the bucket's end. That the open bucket loses its counted reports is a known issue of its own.

`a_collect_that_is_stopped_leaves_no_request…` started a follower three hours back. That joined buckets, and left a request for each:
see `bugs/batches/quiet-tasks-slow-every-batch.md`, which is fixed. The follower starts one hour back again, as it did in 0.6.0's test.
