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
See [the table of removals](../measurements/rule-removal.md#r15-and-r16-and-replications-part-in-other-rules).

## Random faults
`storm.rs` runs eight clients against four hosts through kills, pauses, cuts, reboots of all nodes, moves, and old, empty and
damaged disks. It then checks that no acknowledged entry was lost or moved, no refused one applied, none applied twice and no
read stale. Its long form makes 480 faults. It has one group, and its kills do not drop unsynced writes: torn writes are left
to the log's property tests.

## Finer points, as of format 6

So control replaces its first lost voter without help. Replacing a second waits until the first is back, or until the
operator gives it up with `splitsum member remove`, and `status` names the node. Rebuilding a voter on the same node
never has to wait. From format 5 on, a drain or a better spread over zones is not even ordered for control meanwhile, so that it
stays settled through a power cut.

| The disk | What the replica does |
|---|---|
| Either of those, and it is its group's only voter | It never resumes by itself, since it may be an old copy of a founder whose group has since grown. It answers "empty", and keeps its files. |
| Is empty | It answers "empty". The leader gives it a new identity, and it catches up before it votes. |
| Is damaged | As for an empty disk. Its files stay until a leader with a quorum orders it rebuilt, or a group with a quorum waits for them to go. A full disk then deletes them, and is filled again once it has room. |
| Has a file that cannot be read, and otherwise works | As for a damaged disk, after three tries. |
| Fails, or hangs: writes for 5 s, reads for about 10 s, or one file for 100 s | The node is out of service: it hands over its groups, and takes no entries. It returns when the disk does. Meanwhile control takes it for silent, and may replace it. An idle disk gets a test write each 15 s. |
| Is full | As for a failed disk, but it still takes the small entries that drain a backlog, and leads if no other voter can. With no room at all it only answers recovering partners, who go on without it. If its log is the longest, they first copy its end. |

1. It takes no part until every other member, learners included, has told it their term and log position, in two rounds.
   "Empty" counts as an answer, but the members that are not empty must make a quorum with it. If an answer shows a
   newer membership, it asks the members of that one. A node that was removed from the cluster counts as empty. It may
   still run, so the answers then count only from nodes that have already shut it out.
2. If a voter is empty or is itself recovering, the remaining answers may come from replicas that were removed long ago.
   So the replica checks the membership against the directory. Either the directory has the group settled on these very
   voters, or every node in the directory must answer too. The directory must have been read from control since this
   node started. Control's own replicas cannot do that, and use the newest directory that any answering node holds.
3. It adopts the highest term that it heard, and never votes in that term, since it may have done so already.
4. Until its own synced log reaches the highest position that it heard, it never stands for election, votes for no
   candidate who is behind that position, and writes no mark. If it hears from no leader meanwhile, it asks everyone
   afresh. A member that cannot write cannot lead either, so if that one's log is further, the replica copies its end.

A sole voter without a mark is rebuilt by its leader, if the group has in fact grown. If it has not, the group never
served, so the founder gives its order back and control scraps it. Nothing can do that for control itself, so after 5 s such a node tells the
operator [what can be done](../../docs/guides/deployment.md#from-a-binary-to-a-first-total). It stops if the cluster has under three nodes, and otherwise stays to answer
`recover` on another.

A mark that is ahead of its disk proves that the disk is an old copy. The replica keeps that proof until it has recovered,
both on its disk and beside the marks, so that neither a reboot nor a second restore removes it. It tells the proof to
whoever asks in step 1, and two positions in it count in step 4:

A leader syncs the witness before it answers a proposal, with one write for all that are waiting on the node. Every replica also
does each 10 s, at a stop, before it is deleted, and before it applies a batch's result or a term's first entry. A node that cannot
write it acknowledges nothing, and is out of service as if its disk had failed.
