//! Searches that show that the full set of rules keeps every promise, from a healthy group or a lone founder.

use crate::rules::{Clause, Rules};
use crate::script::Script;
use crate::search::{Budget, Promise, Search};
use crate::system::Step;

const NOTHING: Budget = Budget::NOTHING;
const FIXED_MEMBERS: Budget = Budget { changes: 0, ..Budget::AMPLE };

fn exhaust(voters: u8, budget: Budget) {
    Search::new(Script::new(Rules::BARE, voters), Promise::ALL, budget).exhaust().assert_unbroken(budget);
}

fn walk(voters: u8, budget: Budget, states: usize) {
    for (seed, rules) in [(1, Rules::BARE), (2, Rules::DATA), (3, Rules::CONTROL)] {
        let search = Search::new(Script::new(rules, voters), Promise::ALL, budget);
        search.walk(seed, states).assert_unbroken((voters, budget.changes, rules));
    }
}

fn assert_walks_notice(clause: Clause, promise: Promise, voters: u8, budget: Budget) {
    let search = Search::new(Script::new(Rules::BARE.without(clause), voters), &[promise], budget);
    let outcome = search.walk(1, 50_000_000);
    assert!(outcome.broken.is_some(), "{promise:?} holds without {clause:?}");
    println!("walks notice {clause:?} after {} states", outcome.states);
}

#[test]
fn every_schedule_of_one_old_disk_is_safe() {
    exhaust(3, Budget { elections: 1, writes: 1, restores: 1, ..NOTHING });
}

#[test]
fn every_schedule_of_a_power_cut_and_an_empty_disk_heals() {
    exhaust(3, Budget { writes: 1, wipes: 1, power_cuts: 1, ..NOTHING });
}

#[test]
fn a_founder_that_keeps_its_mark_carries_on_and_one_that_reboots_is_scrapped() {
    let restart = |reboot| Script::new(Rules::DATA, 1).then(Step::Restart { id: 0, reboot, restore: false });
    assert!(
        restart(false).then(Step::Stand(0)).then(Step::Lead(0)).commit(0, &[]).grow().system.is_recorded()
    );
    assert!(restart(true).system.is_scrapped());
}

/// Control can scrap any group but itself. Its disk may be an old copy, from before it grew.
#[test]
fn a_founder_that_reboots_alone_serves_nothing() {
    let script = Script::new(Rules::CONTROL, 1).then(Step::Restart { id: 0, reboot: true, restore: false });
    assert!(!script.system[0].takes_part());
}

#[test]
fn random_faults_in_a_fixed_group_break_no_promise() {
    walk(3, FIXED_MEMBERS, 200_000);
}

#[test]
fn random_faults_during_replacements_break_no_promise() {
    walk(3, Budget::AMPLE, 200_000);
}

#[test]
fn random_faults_during_founding_break_no_promise() {
    walk(1, Budget::AMPLE, 200_000);
}

#[test]
fn random_walks_find_a_breach_of_each_promise_unaided() {
    assert_walks_notice(Clause::SoleVoterResigns, Promise::KeepsCommits, 1, Budget::AMPLE);
    assert_walks_notice(Clause::SpendLearntTerm, Promise::OneLeader, 3, FIXED_MEMBERS);
    assert_walks_notice(Clause::IgnoreLearnerPositions, Promise::Heals, 3, Budget::AMPLE);
}

mod deep {
    use super::*;

    #[test]
    #[ignore = "millions of states"]
    fn every_schedule_of_an_old_disk_and_a_crash_is_safe() {
        exhaust(3, Budget { elections: 1, writes: 1, restores: 1, restarts: 1, fresh_asks: 1, ..NOTHING });
    }

    #[test]
    #[ignore = "millions of states"]
    fn every_schedule_of_an_old_disk_and_two_elections_is_safe() {
        exhaust(3, Budget { elections: 2, writes: 1, restores: 1, ..NOTHING });
    }

    #[test]
    #[ignore = "half a million states"]
    fn every_schedule_of_a_power_cut_an_empty_disk_and_an_election_heals() {
        exhaust(3, Budget { elections: 1, writes: 1, wipes: 1, power_cuts: 1, ..NOTHING });
    }

    #[test]
    #[ignore = "millions of states"]
    fn every_schedule_of_a_crash_during_founding_heals() {
        exhaust(1, Budget { changes: 4, restarts: 1, elections: 1, ..NOTHING });
    }

    #[test]
    #[ignore = "150 million states"]
    fn long_walks_in_a_fixed_group_break_no_promise() {
        walk(3, FIXED_MEMBERS, 50_000_000);
    }

    #[test]
    #[ignore = "150 million states"]
    fn long_walks_through_replacements_break_no_promise() {
        walk(3, Budget::AMPLE, 50_000_000);
    }

    #[test]
    #[ignore = "150 million states"]
    fn long_walks_from_founding_break_no_promise() {
        walk(1, Budget::AMPLE, 50_000_000);
    }

    #[test]
    #[ignore = "millions of states"]
    fn long_walks_find_that_one_round_is_too_few_unaided() {
        assert_walks_notice(Clause::SecondRound, Promise::KeepsCommits, 3, FIXED_MEMBERS);
    }
}
