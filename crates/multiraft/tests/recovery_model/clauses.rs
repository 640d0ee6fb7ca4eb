//! Each clause is needed. From a scripted opening, a search breaks a promise without the clause, and
//! none in as many steps with it. The ignored twin of each test goes on to the end of the budget.

use crate::members::Change::{AddLearner, DropLearners, LeaveJoint, Repeat, Swap};
use crate::rules::{Clause, Rules};
use crate::script::Script;
use crate::search::{Budget, Promise, Search};
use crate::system::Step::{self, Change, Delete, PowerCut, Stand, Sync, Wipe, Write};

const NOTHING: Budget = Budget::NOTHING;
const ONE_ELECTION: Budget = Budget { elections: 1, ..NOTHING };

struct Case {
    clause: Clause,
    promise: Promise,
    budget: Budget,
    opening: fn(Rules) -> Script,
}

impl Case {
    fn new(clause: Clause, promise: Promise, budget: Budget, opening: fn(Rules) -> Script) -> Self {
        Self { clause, promise, budget, opening }
    }

    fn search(&self, rules: Rules, promises: &[Promise]) -> Search {
        Search::new((self.opening)(rules), promises, self.budget)
    }

    fn fails_without_the_clause(&self) {
        let Self { clause, promise, .. } = *self;
        let outcome = self.search(Rules::BARE.without(clause), &[promise]).nearest_first();
        let (_, steps) = outcome.broken.unwrap_or_else(|| panic!("{promise:?} holds without {clause:?}"));
        println!("without {clause:?}, after {} states: {steps:?}", outcome.states);
        self.search(Rules::BARE, &[promise]).exhaust_to(steps.len()).assert_unbroken(clause);
    }

    fn holds_with_the_clause(&self) {
        self.search(Rules::BARE, Promise::ALL).exhaust().assert_unbroken(self.clause);
        for rules in [Rules::BARE, Rules::DATA] {
            let search = Search::new((self.opening)(rules), Promise::ALL, Budget::AMPLE);
            search.walk(1, 1_000_000).assert_unbroken(("walks", self.clause));
        }
    }
}

macro_rules! cases {
    ($($case:ident)*) => {
        mod without_the_clause {
            $(#[test]
            fn $case() {
                super::$case().fails_without_the_clause();
            })*
        }

        mod never_with_the_clause {
            $(#[test]
            #[ignore = "up to millions of states each"]
            fn $case() {
                super::$case().holds_with_the_clause();
            })*
        }
    };
}

cases! {
    an_old_disk_that_is_trusted_loses_a_commit
    campaigning_while_recovering_loses_a_commit
    backing_a_candidate_behind_the_learnt_position_loses_a_commit
    a_mark_kept_while_recovering_loses_a_commit
    one_round_loses_a_commit
    using_only_the_second_round_loses_a_commit
    answering_with_only_synced_entries_loses_a_commit
    answers_to_an_earlier_life_lose_a_commit
    voting_in_the_learnt_term_elects_two_leaders
    asking_a_majority_of_five_voters_elects_two_leaders
    not_asking_learners_elects_two_leaders
    asking_only_the_members_on_an_old_disk_elects_two_leaders
    dropping_a_voter_without_demoting_it_loses_a_commit
    dropping_a_demoted_voter_that_may_still_stand_elects_two_leaders
    deleting_a_replaced_voter_while_another_lags_loses_a_commit
    trusting_two_empty_answers_loses_a_commit
    with_no_directory_an_old_disk_beside_a_removed_replica_loses_a_commit
    a_founder_restored_from_its_time_alone_loses_a_commit
    a_power_cut_with_one_empty_disk_is_a_dead_end_unless_empty_is_an_answer
    never_asking_afresh_is_a_dead_end
    waiting_for_one_old_disks_mark_is_a_dead_end
    waiting_for_a_learners_position_is_a_dead_end
}

/// Replicas 0 and 1 have committed an entry that replica 2 lacks, and replica 1 has lost it.
fn commit_forgotten(rules: Rules) -> Script {
    Script::new(rules, 3).then(Write(0)).commit(0, &[1]).restore(1)
}

/// Replica 1 has acknowledged an entry that the leader has not synced, and has lost it.
fn acknowledgement_forgotten(rules: Rules) -> Script {
    Script::new(rules, 3).then(Write(0)).send(0, &[1]).restore(1)
}

/// The leader is no longer a voter, and still counts an acknowledgement that replica 1 has lost.
fn leader_demoted(rules: Rules) -> Script {
    let script = with_learner(rules).change(0, Swap { old: 0, new: 3 }, &[1, 2, 3]);
    let script = script.then(Change(0, LeaveJoint)).send(0, &[1, 2, 3]).then(Step::Backup(1));
    script.then(Write(0)).then(Sync(0)).send(0, &[1]).restore(1).ask(1, &[2, 3])
}

/// Replica 3 is a learner, and every replica knows it.
fn with_learner(rules: Rules) -> Script {
    Script::new(rules, 3).change(0, AddLearner, &[1, 2, 3])
}

fn an_old_disk_that_is_trusted_loses_a_commit() -> Case {
    Case::new(Clause::Recover, Promise::KeepsCommits, ONE_ELECTION, commit_forgotten)
}

fn campaigning_while_recovering_loses_a_commit() -> Case {
    Case::new(Clause::NeverStand, Promise::KeepsCommits, ONE_ELECTION, commit_forgotten)
}

fn backing_a_candidate_behind_the_learnt_position_loses_a_commit() -> Case {
    Case::new(Clause::RefuseCandidatesBehind, Promise::KeepsCommits, ONE_ELECTION, commit_forgotten)
}

fn a_mark_kept_while_recovering_loses_a_commit() -> Case {
    let budget = Budget { restarts: 1, ..ONE_ELECTION };
    Case::new(Clause::NoMarkWhileRecovering, Promise::KeepsCommits, budget, commit_forgotten)
}

fn one_round_loses_a_commit() -> Case {
    let budget = Budget { restarts: 1, ..ONE_ELECTION };
    Case::new(Clause::SecondRound, Promise::KeepsCommits, budget, acknowledgement_forgotten)
}

fn using_only_the_second_round_loses_a_commit() -> Case {
    let budget = Budget { restarts: 1, ..ONE_ELECTION };
    Case::new(Clause::KeepFirstRound, Promise::KeepsCommits, budget, acknowledgement_forgotten)
}

fn answering_with_only_synced_entries_loses_a_commit() -> Case {
    Case::new(Clause::ReportUnsynced, Promise::KeepsCommits, ONE_ELECTION, acknowledgement_forgotten)
}

fn answers_to_an_earlier_life_lose_a_commit() -> Case {
    let budget = Budget { writes: 1, restores: 1, ..ONE_ELECTION };
    Case::new(Clause::FreshAnswers, Promise::KeepsCommits, budget, |rules| Script::new(rules, 3).restore(1))
}

fn voting_in_the_learnt_term_elects_two_leaders() -> Case {
    Case::new(Clause::SpendLearntTerm, Promise::OneLeader, ONE_ELECTION, |rules| {
        Script::new(rules, 3).canvass(2, 1).restore(1).then(Step::Restart {
            id: 0,
            reboot: false,
            restore: false,
        })
    })
}

fn asking_a_majority_of_five_voters_elects_two_leaders() -> Case {
    Case::new(Clause::AskEveryone, Promise::OneLeader, NOTHING, |rules| {
        Script::new(rules, 5).canvass(4, 1).restore(1).ask(1, &[0, 2, 3]).then(Stand(3))
    })
}

fn not_asking_learners_elects_two_leaders() -> Case {
    // Only the newcomer knows that it has become a voter.
    Case::new(Clause::AskLearners, Promise::OneLeader, ONE_ELECTION, |rules| {
        let script = with_learner(rules).then(Change(0, Swap { old: 2, new: 3 })).send(0, &[3]);
        script
            .then(Step::Restart { id: 0, reboot: false, restore: false })
            .canvass(3, 1)
            .restore(1)
            .ask(1, &[0, 2])
    })
}

fn asking_only_the_members_on_an_old_disk_elects_two_leaders() -> Case {
    Case::new(Clause::AdoptMembership, Promise::OneLeader, ONE_ELECTION, |rules| {
        with_learner(rules)
            .change(0, Swap { old: 2, new: 3 }, &[1, 2, 3])
            .canvass(3, 1)
            .restore(1)
            .ask(1, &[0, 2])
    })
}

fn dropping_a_voter_without_demoting_it_loses_a_commit() -> Case {
    Case::new(Clause::DemoteFirst, Promise::KeepsCommits, ONE_ELECTION, leader_demoted)
}

fn dropping_a_demoted_voter_that_may_still_stand_elects_two_leaders() -> Case {
    Case::new(Clause::RepeatBeforeDrop, Promise::OneLeader, ONE_ELECTION, |rules| {
        let script = with_learner(rules).change(0, Swap { old: 2, new: 3 }, &[1, 2, 3]);
        let script = script.change(0, LeaveJoint, &[1, 2, 3]).then(Step::Backup(1));
        let next = if rules.has(Clause::RepeatBeforeDrop) { Repeat } else { DropLearners };
        script.then(Change(0, next)).then(Sync(0)).canvass(2, 1).restore(1).ask(1, &[0, 3])
    })
}

fn deleting_a_replaced_voter_while_another_lags_loses_a_commit() -> Case {
    // Replica 2 hears nothing of the replacement of replica 1.
    Case::new(Clause::AllSyncedBeforeDrop, Promise::KeepsCommits, ONE_ELECTION, |rules| {
        let mut script = [AddLearner, Swap { old: 1, new: 3 }, LeaveJoint, Repeat]
            .into_iter()
            .fold(Script::new(rules, 3), |script, change| script.change(0, change, &[1, 3]));
        if script.system.try_take(rules, Change(0, DropLearners)) {
            script = script.commit(0, &[3]).then(Step::Record).then(Delete(1));
        }
        script.restore(0)
    })
}

fn trusting_two_empty_answers_loses_a_commit() -> Case {
    // Replica 0's backup names only members that have since been replaced.
    Case::new(Clause::QuorumPresent, Promise::KeepsCommits, ONE_ELECTION, |rules| {
        let script = Script::new(rules, 3).replace(0, 1, 2).then(Delete(1)).replace(0, 2, 3).then(Delete(2));
        script.then(Write(0)).commit(0, &[3]).restore(0)
    })
}

/// Both of replica 0's first peers are replaced, but replica 1 was cut off and does not know.
fn removed_replica_lingers(rules: Rules) -> Script {
    Script::new(rules, 3).replace(0, 1, 2).replace(0, 2, 3).then(Delete(2))
}

fn with_no_directory_an_old_disk_beside_a_removed_replica_loses_a_commit() -> Case {
    let budget = Budget { restores: 1, ..ONE_ELECTION };
    Case::new(Clause::NoRestoreBesideRemoved, Promise::KeepsCommits, budget, removed_replica_lingers)
}

fn a_founder_restored_from_its_time_alone_loses_a_commit() -> Case {
    Case::new(Clause::SoleVoterResigns, Promise::KeepsCommits, ONE_ELECTION, |rules| {
        Script::new(rules, 1).grow().restore(0)
    })
}

fn a_power_cut_with_one_empty_disk_is_a_dead_end_unless_empty_is_an_answer() -> Case {
    Case::new(Clause::EmptyAnswers, Promise::Heals, ONE_ELECTION, |rules| {
        Script::new(rules, 3).then(Write(0)).commit(0, &[1]).then(PowerCut).then(Wipe(1))
    })
}

fn never_asking_afresh_is_a_dead_end() -> Case {
    let budget = Budget { power_cuts: 1, wipes: 1, ..NOTHING };
    Case::new(Clause::AskAfresh, Promise::Heals, budget, |rules| {
        Script::new(rules, 3).then(Write(0)).then(Sync(0)).then(PowerCut)
    })
}

fn waiting_for_a_learners_position_is_a_dead_end() -> Case {
    Case::new(Clause::IgnoreLearnerPositions, Promise::Heals, NOTHING, |rules| {
        with_learner(rules).then(Write(0)).send(0, &[3]).then(PowerCut)
    })
}

#[test]
fn syncing_before_each_answer_serves_a_fixed_group_given_two_rounds() {
    let budget = Budget { restarts: 1, ..ONE_ELECTION };
    let search = |rules, promises| Search::new(acknowledgement_forgotten(rules), promises, budget);
    search(Rules::SYNC_FIRST, Promise::ALL).exhaust().assert_unbroken("syncing first");
    let one_round = Rules::SYNC_FIRST.without(Clause::SecondRound);
    assert!(search(one_round, &[Promise::KeepsCommits]).nearest_first().broken.is_some());
}

#[test]
fn syncing_before_each_answer_loses_a_commit_that_a_demoted_leader_made() {
    // After its restart the old leader is a mere learner, so only its first answer would have counted.
    let search = |rules| {
        let script = leader_demoted(rules)
            .then(Step::Ask { from: 1, to: 0 })
            .ask(1, &[2, 3])
            .send(0, &[2])
            .then(Step::Commit(0));
        let script = script.then(Step::Restart { id: 0, reboot: false, restore: false });
        Search::new(script, &[Promise::KeepsCommits], ONE_ELECTION)
    };
    assert!(search(Rules::SYNC_FIRST).nearest_first().broken.is_some());
    search(Rules::BARE).exhaust().assert_unbroken("keeping the first round");
}

/// Control has yet to record either replacement.
fn removed_replica_lingers_unrecorded(rules: Rules) -> Script {
    Script::new(rules, 3).swap(0, 1, 2).swap(0, 2, 3).then(Delete(2))
}

/// Replica 2 is empty because its node has lost its disk, directory and all.
fn removed_replica_lingers_beside_an_empty_disk(rules: Rules) -> Script {
    Script::new(rules, 3).replace(0, 1, 2).replace(0, 2, 3).then(Wipe(2))
}

/// Replica 1 is not empty, but has gone back to a copy from before replica 2 was replaced.
fn removed_replica_lingers_beside_an_old_copy(rules: Rules) -> Script {
    Script::new(rules, 3).replace(0, 2, 1).replace(0, 1, 3).restore(1)
}

const LINGERING: [fn(Rules) -> Script; 4] = [
    removed_replica_lingers,
    removed_replica_lingers_unrecorded,
    removed_replica_lingers_beside_an_empty_disk,
    removed_replica_lingers_beside_an_old_copy,
];

fn restoring_beside(opening: fn(Rules) -> Script, rules: Rules, promises: &[Promise]) -> Search {
    Search::new(opening(rules).restore(0), promises, ONE_ELECTION)
}

#[test]
fn the_directory_protects_other_groups_from_a_removed_replica() {
    for opening in LINGERING {
        // Eight steps lose a commit with a directory as old as the disk.
        restoring_beside(opening, Rules::DATA, Promise::ALL).exhaust_to(8).assert_unbroken("fresh");
    }
}

/// Control, if the operator vouches for a replica that lives on.
const UNAIDED: Rules = Rules::DATA.without(Clause::FreshDirectory);

#[test]
fn control_is_protected_from_a_replica_that_was_given_up_only_by_a_node_that_kept_its_directory() {
    let search = |opening| restoring_beside(opening, UNAIDED, &[Promise::KeepsCommits]);
    let (kept, lost) = LINGERING.split_at(2);
    kept.iter().for_each(|&opening| search(opening).exhaust_to(8).assert_unbroken("kept"));
    assert!(lost.iter().all(|&opening| search(opening).exhaust_to(8).broken.is_some()));
}

fn assert_the_directory_holds(opening: fn(Rules) -> Script) {
    restoring_beside(opening, Rules::DATA, Promise::ALL).exhaust().assert_unbroken("fresh");
    let search = Search::new(opening(Rules::DATA), Promise::ALL, Budget::AMPLE);
    search.walk(1, 2_000_000).assert_unbroken("fresh, walks");
}

#[test]
#[ignore = "millions of states"]
fn no_schedule_or_walk_gets_a_removed_replica_past_the_directory() {
    LINGERING[..3].iter().copied().for_each(assert_the_directory_holds);
    for &opening in &LINGERING[..2] {
        restoring_beside(opening, UNAIDED, Promise::ALL).exhaust().assert_unbroken("kept");
    }
}

#[test]
#[ignore = "two inquiries at once: takes minutes"]
fn long_searches_get_no_old_copy_of_a_removed_replica_past_the_directory() {
    assert_the_directory_holds(removed_replica_lingers_beside_an_old_copy);
}

#[test]
fn a_group_waits_safely_after_it_loses_a_voter_during_another_voters_swap() {
    // Replica 2 leads term 2 just long enough to reach the learner, while replica 0 makes that learner a voter.
    let script = with_learner(Rules::DATA).then(Stand(2)).then(Step::RequestVote { from: 2, to: 1 });
    let script =
        script.then(Step::Lead(2)).send(2, &[3]).then(Change(0, Swap { old: 1, new: 3 })).then(Sync(0));
    assert!(script.system.heals(Rules::DATA));
    let system = script.then(Wipe(2)).system;
    assert!(system.needs_operator(Rules::DATA));
    assert!(!system.heals(Rules::DATA) && system.keeps_committed_entries());
}

fn waiting_for_one_old_disks_mark_is_a_dead_end() -> Case {
    Case::new(Clause::OnlyIfAQuorumHasLost, Promise::Heals, Budget { restarts: 1, ..NOTHING }, |rules| {
        let restore = Step::Restart { id: 0, reboot: false, restore: true };
        Script::new(rules, 3).then(Write(0)).then(Sync(0)).then(restore)
    })
}
