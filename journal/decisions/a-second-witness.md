# A second witness while a voter is away

**The problem.** The [halt for two histories](never-cut-off-a-commit.md) needs one node that knows of a lost commit. A follower wrote its witness
only every 10 s, and a power cut clears its mark. So a follower that lost power just after a commit took that entry for an ordinary uncommitted one,
and cut it off. In a hosts test it went from "shared kept lost" to "shared kept since", with no alarm.

| Weighed, by reasoning | Why not |
|---|---|
| Halt whenever a synced entry would be cut off | A leader sends entries before it has synced them. So an ordinary crash of a leader causes such a cut. |
| Store the committed index with each batch of the log | It is free, but the last commit has no next batch, and an emptied disk loses it all. |
| Have followers write their witness sooner, and not wait | It only shortens the window. |
| Wait for a follower's witness at every commit | It costs a message and a sync in a healthy group, where no fork can hide. |
| Wait only while the group lacks a voter | Chosen. |

A fork needs a voter that has heard nothing from the machine since its snapshot, or else the [counts](../bugs/recovery/machine-snapshot-undoes-commits.md) expose it.
So the lost entries are committed while that voter is away. The leader then asks the other voters to witness each proposal, and answers after the first has.
A follower refuses an entry that it has not synced, or whose [commit it could not yet judge by](../bugs/replication/second-witness-of-a-deposed-leader.md).

**Cost.** None in a whole group. Otherwise one small call to each voter for each proposal. The follower's sync runs beside the leader's own, and is shared with
whatever else that node witnesses. This was not timed.

**What remains, by reading.** A leader takes a second to count a voter as away, so commits in that second have one witness. A follower of release 0.7.0
refuses the call, and is not waited for.

**Tests.** The old test deleted the follower's whole witness. It had to, because its lost entries began a term, and those were always witnessed. No fix
could pass that. Its two successors lose one entry in the middle of a term, and kill the follower as soon as that is confirmed. One also empties its disk.
Both fail without the wait.
