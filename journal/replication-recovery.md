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
- A leader dropped a learner once every *other* voter had synced the repeated membership. The model includes the leader.
- Opening a replica synced its log, but not a rename of its vote or a checkpoint that a killed process had left unsynced.

The last two have no test, as the rig cannot lose unsynced writes. `openraft` 0.10.2 was read for the rest: it answers
`ForwardToLeader` only before an append, applies only what was given to the log, and purges only behind an installed snapshot.

## Each rule has a test that fails without it
Each was removed from the code in turn.

| Removed | A test that failed |
|---|---|
| Recovery | `an_old_disk_takes_no_part_until_every_other_member_has_answered` |
| Raising the mark at each sync | the same |
| Refusing candidates who are behind | `an_old_disk_neither_stands_nor_backs_a_candidate_who_is_behind_what_it_learnt` |
| Never standing while recovering | the same |
| Having no mark while recovering | the same |
| Adopting the term | `an_old_disk_adopts_the_learnt_term` |
| Asking afresh | `a_replica_asks_afresh_when_the_position_it_learnt_is_gone` |
| Addressing a replica by identity, not by node | `an_empty_disk_lends_no_vote` |
| Telling damage from a torn tail | `a_flipped_byte_before_the_last_batch_is_damage_or_padding` |
| Keeping a replaced voter as a learner | `a_replaced_voter_stays_a_learner_until_every_voter_knows` |
| Waiting for every voter before dropping it | the same |
| Committing the membership once more | the same |
| A sole voter never resuming without its mark | `the_founders_old_copy_does_not_lead_alone_after_a_reboot_either` |
| Never shrinking a group | `a_directory_from_before_the_group_grew_does_not_shrink_it` |
| Consulting the directory when a voter is empty or recovering | both tests named `an_old_disk_beside_a_removed_replica_…` |
| Waiting for a fresh directory | `…_and_an_empty_disk_waits_for_a_fresh_directory` |
| Control taking its answerers' directories | `…_hears_of_the_move_from_the_node_that_deleted_its_own` |
| Never proposing again after an unknown outcome | `a_few_random_faults_lose_and_repeat_nothing` |
| Confirming the lead before a read | `a_paused_leader_never_answers_from_its_old_state` |

The rules on rounds, learners and empty answers need schedules that hosts cannot be driven into from outside. The model shows
that they are needed, and the unit tests of `Inquiry` pin them in the code.

## Random faults
`storm.rs` runs eight clients against four hosts through kills, pauses, cuts, reboots of all nodes, moves, and old, empty and
damaged disks. It then checks that no acknowledged entry was lost or moved, no refused one applied, none applied twice and no
read stale. Its long form makes 480 faults. It has one group, and its kills do not drop unsynced writes: torn writes are left
to the log's property tests.
