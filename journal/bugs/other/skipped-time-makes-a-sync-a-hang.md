# A case that skips time took a busy disk for a hung one

**Seen.** In a run of all cases at a load near 200, `expired-sized-batch-blocks-its-follower` never got its watermark far enough.

**Cause.** Its set-up adds a minute to the nodes' clocks every 50 ms. One sync in ten took over 50 ms then, on the disk that twenty cases
share. To a node that was a sync of over a minute: the logs show "the witness's disk hangs" 46 times, and 250 terms. The nodes did right.

**Fix.** It runs with the cases that need spare cores, as does `helper-deletes-a-share-before-the-leader-has-it`, which skips faster still.
Their limits and faults are unchanged.
