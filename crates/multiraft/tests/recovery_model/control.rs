//! The clauses that only the control group needs.
//!
//! Other groups check a doubtful membership against control's directory, and control has nothing newer to
//! check against. So it never leaves a replica behind that could be misled: it swaps a voter out only once
//! every voter from before the last swap has confirmed that swap.

use crate::log::Id;
use crate::members::Change::{AddLearner, DropLearners, LeaveJoint, Repeat, Swap};
use crate::rules::{Clause, Rules};
use crate::script::Script;
use crate::search::{Budget, Promise, Search};
use crate::system::Step::{self, Change, Delete, PowerCut, Record, Wipe};

const ONE_ELECTION: Budget = Budget { elections: 1, ..Budget::NOTHING };
/// An election takes four.
const STEPS_TO_FORK: usize = 6;

/// Replica 3 has taken the place of replica 2, and only `told` know. Replica 4 is a learner.
fn one_swap(rules: Rules, told: &[Id]) -> Script {
    [AddLearner, Swap { old: 2, new: 3 }, LeaveJoint, AddLearner]
        .into_iter()
        .fold(Script::new(rules, 3), |script, change| script.change(0, change, told))
}

/// Replica 4 takes the place of replica 1, which hears nothing of it. `None` if the rules forbid that.
fn second_swap(mut script: Script) -> Option<Script> {
    script.system.try_take(script.rules, Change(0, Swap { old: 1, new: 4 })).then(|| {
        let script = script.commit(0, &[3, 4]);
        let rest = [LeaveJoint, Repeat, DropLearners];
        rest.into_iter().fold(script, |script, change| script.change(0, change, &[3, 4])).then(Record)
    })
}

fn all_told(rules: Rules) -> Script {
    second_swap(one_swap(rules, &[1, 2, 3])).expect("everyone has confirmed")
}

/// Whether the first three replicas can lose a commit, once they have asked each other where they stand.
fn forks(script: Script) -> bool {
    let script = (0..3).fold(script, |script, id| script.ask(id, &[0, 1, 2]));
    Search::new(script, &[Promise::KeepsCommits], ONE_ELECTION).exhaust_to(STEPS_TO_FORK).broken.is_some()
}

fn restore(id: Id) -> Step {
    Step::Restart { id, reboot: true, restore: true }
}

#[test]
fn a_second_swap_waits_for_the_voter_that_the_first_replaced() {
    assert!(second_swap(one_swap(Rules::CONTROL, &[1, 3])).is_none());
    for fault in [Wipe(1), restore(1)] {
        let script = second_swap(one_swap(Rules::CONTROL.without(Clause::AwaitReplaced), &[1, 3])).unwrap();
        assert!(forks(script.then(fault).restore(0)), "{fault:?}");
    }
}

#[test]
fn a_second_swap_waits_for_the_voters_that_stayed_through_the_first() {
    assert!(second_swap(one_swap(Rules::CONTROL, &[2, 3])).is_none());
    for fault in [Wipe(2), restore(2)] {
        let script = second_swap(one_swap(Rules::CONTROL.without(Clause::AwaitStayers), &[2, 3])).unwrap();
        assert!(forks(script.then(fault).restore(0)), "{fault:?}");
    }
}

/// Replica 0 is an old copy, and so is one of the replaced two, or it is wiped or deleted.
fn after_two_faults() -> impl Iterator<Item = Script> {
    let faults = [1, 2].into_iter().flat_map(|id| [Wipe(id), Delete(id), restore(id)]);
    faults.map(|fault| all_told(Rules::CONTROL).then(fault).restore(0))
}

#[test]
fn one_of_three_former_voters_that_remembers_prevents_a_fork() {
    assert!(!after_two_faults().any(forks));
    assert!(!forks(all_told(Rules::CONTROL).then(Delete(1)).restore(2).restore(0)));
}

/// So no rule can stop this fork and still let that power cut heal.
#[test]
fn three_former_voters_that_all_forget_are_just_as_after_a_power_cut() {
    let rules = Rules::CONTROL.without(Clause::OneOfThreeRemembers);
    let known = |script: &Script| {
        let three = script.system.replicas[..3].iter();
        three.map(|it| (it.disk.clone(), it.status, it.inquiry, it.mark, it.directory)).collect::<Vec<_>>()
    };
    for third in [restore(2), Wipe(2)] {
        let forgetful = all_told(rules).then(third).restore(1).restore(0);
        let power_cut = Script::new(rules, 3).then(PowerCut).then(third);
        assert_eq!(known(&forgetful), known(&power_cut));
        assert!(power_cut.system.heals(rules) && forks(forgetful));
    }
}

#[test]
#[ignore = "millions of states"]
fn no_walk_from_a_swap_forks_control() {
    for told in [&[1, 3][..], &[2, 3], &[1, 2, 3]] {
        let search = Search::new(one_swap(Rules::CONTROL, told), Promise::ALL, Budget::AMPLE);
        search.walk(1, 1_000_000).assert_unbroken(told);
    }
    Search::new(all_told(Rules::CONTROL), Promise::ALL, Budget::AMPLE)
        .walk(1, 1_000_000)
        .assert_unbroken("two");
}

#[test]
#[ignore = "two inquiries at once: takes minutes"]
fn long_searches_find_no_fork_while_one_of_three_remembers() {
    let promises = [Promise::OneLeader, Promise::KeepsCommits];
    for script in after_two_faults() {
        Search::new(script, &promises, ONE_ELECTION).exhaust().assert_unbroken("two faults");
    }
}
