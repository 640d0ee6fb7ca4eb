# `status` was healthy while a replica had a bad sector that it knew of

**Found** by `packed-results-survive --harm`, which failed once in CI: after its third fault no result came for eight minutes. That run kept no logs, so this cause is the likeliest, and is not proven for it.

**How it showed.** 47 plain runs passed, also on few cores and a busy disk. In the one that was watched, the harmed node had no checkpoint from after its first rebuilding, and so could not show as a voter before it met the sector again.
With such a checkpoint, and a read that takes 0.7 s to fail, three of four runs failed after the third fault.

**Cause.** A replica is rebuilt only once the device has stopped it three times. In between it opens again, and it counted as in service. The case took `status` at its word, as an operator would, and harmed a second
node. That left one sound copy, and no quorum to rebuild the others. No result was wrong.

**Fix.** After such a fault, a replica shows as recovering until its scrub has read all of its files. It still votes and takes entries.

**Cost.** After one failed read or write on a disk that otherwise works, `status` is not healthy for as long as that takes: a second for each 20 MB of log.

**The case had a second way to harm two nodes.** Its bad sector belongs to an inode, which the file system gave to a new file once the replica was deleted. That happened in 3 of 35 runs, where it only held up a snapshot. The case now keeps the
file open. It also demands that a node has met each harm before the next comes.

**Wrong guesses.** A harmed follower that reads nothing: every replica reads the result, as it applies the request. A port that another case took: ports are reserved.

**Test.** `a_replica_that_a_read_has_stopped_is_not_shown_in_service_until_it_has_read_all_its_files`.
