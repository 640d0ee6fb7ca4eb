# Recovery in the crate

[The model](recovery-model.md) settled the rules. This is where the code departs from them, and how it is tested.

## A sole voter without a mark
It may be an old copy of a founder whose group has grown. But setting up in one container and running in another looks the
same from inside, as does a reboot before the second node joins.

| Option | Result |
|---|---|
| Listen for 3 s, then carry on, with four guards against the fork (commit 265e3e9) | Cut off for those 3 s, the old copy led alone. What it acknowledged was later discarded. A test even pinned that. |
| Never resume, as the model has it | No fork, and the guards go. A founder that reboots before three nodes have joined needs `splitsum recover`. |

The second is kept: a cluster of one node serves nothing, so little is at stake when it stops. The replica keeps its files, and
the node runs for 5 s before it gives up, so that a group that has grown can rebuild it. Safety does not rest on that wait.

## An old disk beside a removed replica
The model first closed this by starting each inquiry from control's record of the membership. But control records nodes, not
replicas or log positions, and a restored disk brings back an old directory too. Asking the directory's nodes without
requiring an answer, as the crate did, forked the group in a test of five hosts.

A majority acknowledged each change of members, so the trail goes cold only at a voter that is empty or is an old copy itself.
Only then is the directory consulted, and an ordinary reboot still depends on neither control nor any other node.

| Option, all by reasoning but the last | Why not |
|---|---|
| Require the wanted nodes to answer | Just after a move is ordered, none of them holds the group. |
| A deleted replica leaves a note of its successors | An empty disk leaves none. |
| Require every node to answer | One dead node anywhere would block every group after a power cut. |
| Settled on these voters, or else every node answers | Kept, and checked in [the model](recovery-model.md#the-directory). |

A first draft doubted only empty voters. A voter that was restored, and replaced before it recovered, hides the trail as well.

## What a model-made review found
- A leader with a directory from before its group grew shrank the group to the founder alone. Groups no longer shrink.
- A busy log reused its newest purged segment first, and only up to the new segment's end. So after a burst, finished reports
  stayed in the older spares, and in the ends of files, for as long as the load lasted.
- A leader dropped a learner once every *other* voter had synced the repeated membership. The model includes the leader.
- Opening a replica synced its log, but not a rename of its vote or a checkpoint that a killed process had left unsynced.

The last two have no test, as the rig cannot lose unsynced writes. `openraft` 0.10.2 was read for the rest: it answers
`ForwardToLeader` only before an append, applies only what was given to the log, and purges only behind an installed snapshot.

## Each rule has a test that fails without it
See [the table of removals](rule-removal.md#r15-and-r16-and-replications-part-in-other-rules).

## Random faults
`storm.rs` runs eight clients against four hosts through kills, pauses, cuts, reboots of all nodes, moves, and old, empty and
damaged disks. It then checks that no acknowledged entry was lost or moved, no refused one applied, none applied twice and no
read stale. Its long form makes 480 faults. It has one group, and its kills do not drop unsynced writes: torn writes are left
to the log's property tests.
