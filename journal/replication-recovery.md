# Recovery in the crate

[The model](recovery-model.md) settled the rules. This is where the code departs from them, and how it is tested.

## A sole voter without a mark
The model has it give up its identity: it may be an old copy of a founder whose group has grown. But setting up in one
container and running in another looks the same from inside, as does a reboot before the second node joins, and both would
need the operator's last resort. So it listens for 3 s, waits for every node that its directory names or that calls it, and
then carries on. That is a timing assumption, and four guards narrow it:

- With a mark that shows lost entries, it counts as damaged.
- It gives up as soon as another leader addresses it.
- Its order to rebuild does not wipe a replica of a grown group. The operator's command is told apart by a leap in the term.
- It refuses requests from a node that holds a newer membership. The first three left that open: a test read the old copy's
  state through a real voter.

Until another member reaches it, its own node's requests still get answers from the old copy.

## No record from control
The model starts an inquiry from control's record of the membership. The crate has only the directory, whose nodes are asked
but need not answer. So "an old disk beside a removed replica that still runs" is a limit for every group, not only control.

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
| Distrusting a lone voter's order | `the_founders_old_copy_that_did_lead_alone_yields_to_the_grown_group` |
| Never proposing again after an unknown outcome | `a_few_random_faults_lose_and_repeat_nothing` |
| Confirming the lead before a read | `a_paused_leader_never_answers_from_its_old_state` |

The rules on rounds, learners and empty answers need schedules that hosts cannot be driven into from outside. The model shows
that they are needed, and the unit tests of `Inquiry` pin them in the code.

## Random faults
`storm.rs` runs eight clients against four hosts through kills, pauses, cuts, reboots of all nodes, moves, and old, empty and
damaged disks. It then checks that no acknowledged entry was lost or moved, no refused one applied, none applied twice and no
read stale. Its long form makes 480 faults. It has one group, and its kills do not drop unsynced writes: torn writes are left
to the log's property tests.
