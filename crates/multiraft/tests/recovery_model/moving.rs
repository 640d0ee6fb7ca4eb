//! A replica that runs on another machine for a while, and then starts again on the disk and the mark that it left behind.
//!
//! The two match, so it resumes at once. But it had no mark on the other machine, and so had to ask every member. They know
//! that the incarnation which has come home is superseded. Each replica moves only once here, so a number is one bit.

use crate::log::{Disk, Id, Set};
use crate::recovery::Mark;
use crate::rules::{Clause, Rules};
use crate::script::Script;
use crate::search::{Budget, Promise, Search};
use crate::system::Step::{self, Backup, ComeHome, Lead, MoveAway, Restart, Stand, Sync, Write};
use crate::system::System;

/// What concerns one replica's incarnations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Travels {
    has_moved: bool,
    /// What it left on its first machine, while it is away.
    home: Option<(Disk, Option<Mark>, Set)>,
    /// Whether it has come home, and has not started without a mark since.
    pub is_superseded: bool,
    /// The replicas that it knows to have had a later incarnation than the one at home.
    known: Set,
}

impl Travels {
    /// A reboot clears what it knew of others, and begins an incarnation of its own.
    pub fn forget(&mut self, id: Id) {
        self.known = if self.has_moved { Set::of([id]) } else { Set::NONE };
    }
}

impl System {
    /// The disk at home is an old copy, so coming home is a fault.
    pub fn moving_steps(&self, id: Id, steps: &mut Vec<Step>) {
        if !self[id].travels.has_moved {
            steps.push(MoveAway(id));
        } else if self[id].travels.home.is_some() && self.may_fail(id) {
            steps.push(ComeHome(id));
        }
    }

    pub fn move_away(&mut self, rules: Rules, id: Id) {
        let replica = &mut self[id];
        replica.travels.home = Some((replica.disk.durable(), replica.mark, replica.travels.known));
        replica.travels.has_moved = true;
        self.restart(rules, id, true, false);
    }

    pub fn come_home(&mut self, rules: Rules, id: Id) {
        self.step_down(id);
        self.blame(rules, id);
        let replica = &mut self[id];
        (replica.disk, replica.mark, replica.travels.known) =
            replica.travels.home.take().expect("it is away");
        (replica.loss_on_disk, replica.loss_beside_marks) = (None, None);
        replica.travels.is_superseded = true;
        self.start(rules, id);
    }

    /// Every request carries what its sender knows, and so does the answer to an inquiry.
    pub fn pass_on_incarnations(&mut self, rules: Rules, step: Step) {
        let (Step::RequestVote { from, to } | Step::Append { from, to, .. } | Step::Ask { from, to }) = step
        else {
            return;
        };
        let known = self[from].travels.known.union(self[to].travels.known);
        self[to].travels.known = known;
        if matches!(step, Step::Ask { .. }) && rules.has(Clause::AnswersTellIncarnations) {
            self[from].travels.known = known;
        }
    }

    /// Whether a step's message is refused, since one end is known to either to be superseded.
    pub fn is_superseded(&self, rules: Rules, step: Step) -> bool {
        let (Step::RequestVote { from, to } | Step::Append { from, to, .. }) = step else { return false };
        let known = self[from].travels.known.union(self[to].travels.known);
        let is_known = |id: Id| self[id].travels.is_superseded && known.has(id);
        rules.has(Clause::RefuseSuperseded) && (is_known(from) || is_known(to))
    }
}

const ONE_ELECTION: Budget = Budget { elections: 1, ..Budget::NOTHING };
const SAFETY: &[Promise] = &[Promise::OneLeader, Promise::KeepsCommits];

/// Replica 1 is away, and has recovered there.
fn away(rules: Rules) -> Script {
    Script::new(rules, 3).then(MoveAway(1)).ask(1, &[0, 2])
}

/// It commits an entry that replica 2 lacks, and comes home.
fn commits_and_comes_home(script: Script) -> Search {
    Search::new(script.then(Write(0)).commit(0, &[1]).then(ComeHome(1)), SAFETY, ONE_ELECTION)
}

#[test]
fn one_that_comes_home_loses_a_commit_unless_it_is_refused() {
    let search = |rules| commits_and_comes_home(away(rules));
    assert!(search(Rules::BARE.without(Clause::RefuseSuperseded)).nearest_first().broken.is_some());
    search(Rules::BARE).exhaust().assert_unbroken("refused");
}

#[test]
fn a_partner_that_reboots_meanwhile_must_learn_of_the_move_again() {
    let reboot = Restart { id: 2, reboot: true, restore: false };
    let search = |rules| commits_and_comes_home(away(rules).then(reboot).ask(2, &[0, 1]));
    assert!(search(Rules::BARE.without(Clause::AnswersTellIncarnations)).nearest_first().broken.is_some());
    search(Rules::BARE).exhaust().assert_unbroken("told");
}

#[test]
fn random_moves_and_faults_lose_no_commit() {
    let budget = Budget { moves: 3, ..Budget::AMPLE };
    for rules in [Rules::DATA, Rules::CONTROL] {
        Search::new(Script::new(rules, 3), SAFETY, budget).walk(1, 300_000).assert_unbroken(rules);
    }
}

/// Once every other member has rebooted, nobody knows of the later incarnation. If the one at home could win that one's term
/// again, a copy of the other machine's disk would have different entries under the same IDs.
#[test]
fn repeating_a_vote_after_a_recovery_lets_one_that_comes_home_lose_a_commit() {
    let opening = |rules| {
        let script = Script::new(rules, 3).then(MoveAway(2)).ask(2, &[0, 1]);
        // Only the disk on the other machine keeps this entry.
        let script = script.then(Write(0)).send(0, &[2]).canvass(2, 1).then(Lead(2));
        let script = script.then(Sync(2)).then(Backup(2)).then(ComeHome(2));
        let reboot = |script: Script, id| script.then(Restart { id, reboot: true, restore: false });
        let script = [0, 1].into_iter().fold(script, reboot).ask(0, &[1, 2]).ask(1, &[0, 2]);
        let script = script.attempt(&[Stand(2), Step::RequestVote { from: 2, to: 1 }, Lead(2)]);
        script.attempt_commit(2, 1).restore(2).ask(2, &[0, 1])
    };
    for rules in [Rules::DATA, Rules::CONTROL] {
        let careless = opening(rules.without(Clause::SpendOwnTerm));
        assert!(
            Search::new(careless, &[Promise::KeepsCommits], ONE_ELECTION).nearest_first().broken.is_some()
        );
        Search::new(opening(rules), SAFETY, ONE_ELECTION).exhaust().assert_unbroken(rules);
    }
}
