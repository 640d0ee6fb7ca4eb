//! Nodes that the operator removes from the cluster while their groups still list them.
//!
//! A removed node never answers again, so a recovery takes it for empty. But it may still run, and the others hear of
//! its removal one by one. So the recovery then counts only the answers of replicas that have shut it out too. An
//! old disk forgets the removal, and must learn of it again.

use crate::log::{Choice, Id, Set};
use crate::members::Change::{AddLearner, DropLearners, LeaveJoint, Repeat, Swap};
use crate::rules::{Clause, Rules};
use crate::script::Script;
use crate::search::{Budget, Promise, Search};
use crate::system::Step::{self, Change, Delete, HearOfRemoval, PowerCut, Remove, Sync, Write};
use crate::system::System;

impl System {
    /// Removing a voter costs the group a disk, so it counts as a fault.
    pub fn removal_steps(&self, id: Id, steps: &mut Vec<Step>) {
        if !self.removed.has(id) && (!self.may_vote(id) || self.may_fail(id)) {
            steps.push(Remove(id));
        }
        if self[id].shut_out != self.removed.without(id) {
            steps.push(HearOfRemoval(id));
        }
    }

    fn may_vote(&self, id: Id) -> bool {
        let logs = self.replicas.iter().map(|it| &it.disk.log).chain(self.stray.iter().map(|it| &it.log));
        let ahead = logs.filter(|log| log.position() > self.committed.position());
        ahead.chain([&self.committed]).any(|log| log.membership().voters().has(id))
    }

    pub fn remove(&mut self, rules: Rules, id: Id) {
        if self.may_vote(id) {
            self.blame(rules, id);
        }
        self.removed = self.removed.with(id);
    }

    /// The news comes in a directory. A round that is under way does not count.
    pub fn hear_of_removal(&mut self, rules: Rules, id: Id) {
        self[id].shut_out = self.removed.without(id);
        self[id].directory = self.directory(rules);
        if self[id].inquiry.is_some() {
            self.begin_inquiry(rules, id);
        }
    }

    /// Whether a step's message is refused, since one end has shut the other out.
    pub fn is_refused(&self, step: Step) -> bool {
        let is_cut = |a: Id, b: Id| self[a].shut_out.has(b) || self[b].shut_out.has(a);
        match step {
            Step::RequestVote { from, to } | Step::Append { from, to, .. } => is_cut(from, to),
            Step::Ask { from, to } => self[to].shut_out.has(from),
            Step::DeliverStray(to) => self
                .stray
                .as_ref()
                .is_some_and(|it| matches!(it.vote.choice, Choice::For(from) if is_cut(from, to))),
            _ => false,
        }
    }

    /// Stops the removed nodes, and tells all others of them.
    pub fn finish_removals(&mut self, rules: Rules) {
        if self.removed != Set::NONE {
            self.removed.iter().for_each(|id| self.erase(id));
            self.ids().for_each(|id| self.hear_of_removal(rules, id));
        }
    }
}

const ONE_ELECTION: Budget = Budget { elections: 1, ..Budget::NOTHING };
const SAFETY: &[Promise] = &[Promise::OneLeader, Promise::KeepsCommits];

/// Replica 3 has taken the place of replica 2, which is still a learner. Replica 1 has heard nothing of it.
fn swapped_behind_a_voters_back(rules: Rules) -> Script {
    [AddLearner, Swap { old: 2, new: 3 }, LeaveJoint, Repeat]
        .into_iter()
        .fold(Script::new(rules, 3), |script, change| script.change(0, change, &[2, 3]))
}

#[test]
fn a_removed_learner_is_a_dead_end_unless_it_counts_as_empty() {
    let heals =
        |rules| swapped_behind_a_voters_back(rules).then(Remove(2)).then(PowerCut).system.heals(rules);
    for rules in [Rules::DATA, Rules::CONTROL] {
        assert!(heals(rules) && !heals(rules.without(Clause::RemovedIsEmpty)));
    }
}

/// Replica 0 is demoted and removed, and still leads. It counts an acknowledgement that replica 1 has lost.
fn removed_leader(rules: Rules) -> Script {
    let script = [AddLearner, Swap { old: 0, new: 3 }, LeaveJoint]
        .into_iter()
        .fold(Script::new(rules, 3), |script, change| script.change(0, change, &[1, 2, 3]));
    let script = script.then(Step::Backup(1)).then(Write(0)).then(Sync(0)).send(0, &[1]);
    script.then(Remove(0)).restore(1).then(HearOfRemoval(1)).ask(1, &[0, 2, 3])
}

#[test]
fn trusting_a_replica_that_still_listens_to_a_removed_one_loses_a_commit() {
    let search = |rules| Search::new(removed_leader(rules), &[Promise::KeepsCommits], ONE_ELECTION);
    let outcome = search(Rules::DATA.without(Clause::AnswerersShutOutRemoved)).nearest_first();
    let (_, steps) = outcome.broken.expect("a commit is lost without the clause");
    search(Rules::DATA).exhaust_to(steps.len()).assert_unbroken("shut out");
}

#[test]
fn a_second_old_disk_that_forgets_the_removal_loses_a_commit() {
    let search = |rules| {
        let script = removed_leader(rules).then(HearOfRemoval(2)).then(HearOfRemoval(3)).ask(1, &[0, 2, 3]);
        Search::new(script.restore(2).ask(2, &[0, 1, 3]), &[Promise::KeepsCommits], ONE_ELECTION)
    };
    let outcome = search(Rules::DATA.without(Clause::LearnOfRemovals)).nearest_first();
    let (_, steps) = outcome.broken.expect("a commit is lost without the clause");
    search(Rules::DATA).exhaust_to(steps.len()).assert_unbroken("learnt");
}

#[test]
fn the_directory_that_tells_of_a_removal_keeps_former_voters_from_starting_again() {
    let rules = Rules::CONTROL;
    let script = swapped_behind_a_voters_back(rules).then(Remove(2)).then(HearOfRemoval(1)).restore(0);
    let script = script.then(HearOfRemoval(0)).then(PowerCut).ask(0, &[1, 2]).ask(1, &[0, 2]);
    Search::new(script, Promise::ALL, ONE_ELECTION).exhaust_to(5).assert_unbroken(rules);
}

/// The learner is dropped although replica 1 lags, and deletes its replica. Then replica 0 goes back to the start.
fn dropped_early(rules: Rules) -> Script {
    let script = swapped_behind_a_voters_back(rules).then(Change(0, DropLearners)).commit(0, &[3]);
    script.then(Delete(2)).restore(0)
}

#[test]
fn the_directory_makes_it_safe_to_drop_a_learner_while_a_voter_lags() {
    for rules in [Rules::DATA, Rules::CONTROL] {
        Search::new(dropped_early(rules), Promise::ALL, ONE_ELECTION).exhaust_to(9).assert_unbroken(rules);
    }
}

/// Replica 1 lags, replica 2 is gone and replica 0 is an old copy, so only the newcomer knows of the move.
#[test]
fn a_recovery_during_a_move_loses_a_commit_unless_it_asks_the_newcomer() {
    let search =
        |rules| Search::new(dropped_early(rules).ask(0, &[1, 2]), SAFETY, ONE_ELECTION).exhaust_to(6);
    assert!(search(Rules::DATA.without(Clause::AskMovers)).broken.is_some());
    search(Rules::DATA).assert_unbroken("asked");
}

#[test]
#[ignore = "millions of states"]
fn no_schedule_or_walk_with_a_removal_breaks_a_promise() {
    for rules in [Rules::DATA, Rules::CONTROL] {
        let removed_learner = swapped_behind_a_voters_back(rules).then(Remove(2)).restore(0);
        for script in [removed_leader(rules), dropped_early(rules), removed_learner] {
            Search::new(script, SAFETY, ONE_ELECTION).exhaust().assert_unbroken(rules);
        }
        for script in [Script::new(rules, 3), swapped_behind_a_voters_back(rules), removed_leader(rules)] {
            let search = Search::new(script, Promise::ALL, Budget { removals: 2, ..Budget::AMPLE });
            search.walk(1, 1_000_000).assert_unbroken(rules);
        }
    }
}
