# Format 8, and serving only two formats

**The problem.** 0.7.0 served formats 5, 6 and 7, though the manual said two. Drivers asked about 52 capabilities, and kept code for
partners of 0.5.0. Format 7 was "the layout of 6, and then a struct named `added`", so a format 8 made in that way would have had two
such tails.

**The choice.** Today's types are the layout of format 8, with named fields. Formats 6 and 7 have frozen copies that convert both ways.
Format 8 has one capability. The transcripts of formats 1 to 7 replayed byte for byte at the first try.

| Weighed | Verdict |
|---|---|
| Write format 7's layout for any older cluster, and delete the writers of 5 and 6 | No. Replicas of old releases are compared by their encoded state, and the newer layouts hold revisions that depend on which checkpoint a replica started from. It would save about 100 lines. |
| Delete every check of a capability outside `state` | Only in the roles' drivers. An old cluster must still replace a dead member before it can be raised, so placement, the feed and the admin envelope keep theirs. |
| Let the Leader's drivers run below format 7, and fail on each new request | No. They now wait for the raise, in one place. |
| Drop the doubt about a send that 0.5.0 took back | No. Such a job can be in stored data. The check used to need a driver that had run at format 5, and now looks at every job that a node inherits. |

**What went wrong.**
- The format's number is also in `multiraft`, in the disk's files and in the names of the TLS protocol. Both were missed, and for
  twenty minutes no cluster formed on the main branch. Only the tests of `state` had been run. Start a cluster after such a change.
- Removing one inquiry shifted the simulator's draws. One test then polled the very node whose metadata it held back. It now polls
  another, with the same limit.
- The simulator's restores founded the new cluster on nodes that still held the old format. They now run today's, as real ones do, so
  seeds restore backups of format 7.

**What is tested less.** No seed raises a cluster from format 5 or 6 under faults. The stored clusters of those formats still do it
without faults.

**A later cost.** The mark for [incomplete results](incomplete-results.md) asks every group how often it was recovered, by calling its
members. That undid [an older fix](../bugs/replication/control-leader-misses-a-triple.md), for a node that reaches a lane only through its partners.
Such a node now asks control's other nodes. The case went from no result in 90 s to one in 3 s.
