//! Members that a recovery need not ask.
//!
//! A leader may call any member *absent*, silent or not, since no rule rests on time. A replica whose log says so sends that
//! member nothing, so it is part of no commit and no election. Once that is committed, the member is *excused*. It comes back
//! by the same two steps. The rules that heed the directory are the ones to use here, since only they note who is recovering.

use crate::log::{Id, Membership, Set};
use crate::members::Change::{AddLearner, Swap};
use crate::rules::{Clause, Rules};
use crate::script::Script;
use crate::search::{Budget, Promise, Search};
use crate::system::Step::{
    self, Backup, ComeHome, FindEmpty, Lead, Mislay, MoveAway, Note, Reappear, Sync, Wipe, Witness, Write,
};
use crate::system::{Status, System};
use Presence::{Absent, Excused, Present};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    Present,
    Absent,
    Excused,
}

impl System {
    pub fn absence_steps(&self, rules: Rules, id: Id, steps: &mut Vec<Step>) {
        let replica = &self[id];
        if replica.status == Status::Empty {
            return steps.extend((replica.backup.log.len() > 0).then_some(Reappear(id)));
        }
        steps.extend(self.may_fail(id).then_some(Mislay(id)));
        let Some((len, membership)) = replica.disk.log.memberships().next() else { return };
        if membership.absent != Set::NONE && replica.status == Status::Ready {
            let news = self.poll(rules, id).minus(replica.found_empty);
            steps.extend(news.iter().map(|to| FindEmpty { from: id, to }));
        }
        let committed = replica.disk.log.position_at(self.known_committed(id));
        let is_established = committed.term == replica.disk.vote.term || !rules.has(Clause::OwnTermFirst);
        if !replica.leads() || committed.len < len || membership.is_joint() || !is_established {
            return;
        }
        for of in membership.members().iter() {
            let rest = membership.voters().minus(membership.absent).without(of);
            let may_go = of != id && membership.is_quorum(rest);
            let next = match (membership.absent.has(of), membership.excused.has(of)) {
                (false, _) => {
                    [(Absent, may_go), (Excused, may_go && !rules.has(Clause::AbsentBeforeExcused))]
                }
                (true, false) => [(Excused, may_go), (Present, true)],
                (true, true) => [(Absent, true), (Present, !rules.has(Clause::AbsentAfterExcused))],
            };
            let allowed = next.into_iter().filter(|&(_, is_allowed)| is_allowed);
            steps.extend(allowed.map(|(presence, _)| Note { by: id, of, presence }));
        }
    }

    pub fn note(&mut self, by: Id, of: Id, presence: Presence) {
        let before = self[by].membership();
        let put = |set: Set, is_in| if is_in { set.with(of) } else { set.without(of) };
        let (absent, excused) =
            (put(before.absent, presence != Present), put(before.excused, presence == Excused));
        self.write(by, Some(Membership { absent, excused, ..before }));
    }

    /// Whether `from` sends none of Raft's messages to `to`.
    pub fn shuns(&self, rules: Rules, from: Id, to: Id) -> bool {
        let membership = self[from].membership();
        let rest = membership.voters().minus(membership.absent).minus(self[from].found_empty);
        membership.absent.has(to) && (membership.is_quorum(rest) || !rules.has(Clause::RecallAbsent))
    }

    pub fn is_withheld(&self, rules: Rules, step: Step) -> bool {
        match step {
            Step::Append { from, to, .. } => {
                rules.has(Clause::SendAbsentNoEntries) && self.shuns(rules, from, to)
            }
            Step::RequestVote { from, to } => {
                rules.has(Clause::AskAbsentForNoVote) && self.shuns(rules, from, to)
            }
            _ => false,
        }
    }

    pub fn mislay(&mut self, rules: Rules, id: Id) {
        let files = self[id].disk.durable();
        self.wipe(rules, id);
        self[id].backup = files;
    }

    pub fn find_all_empty(&mut self, rules: Rules) {
        self.ids().for_each(|id| self[id].found_empty = self[id].found_empty.union(self.poll(rules, id)));
    }

    /// The voters that a replica may take for empty, having asked them all.
    fn poll(&self, rules: Rules, id: Id) -> Set {
        let (own, membership) = (&self[id], self[id].membership());
        let empty = self.empty().union(own.shut_out).among(membership.voters());
        let present = membership.voters().minus(membership.absent).minus(empty).without(id);
        let answers = |other: Id| self[other].shut_out.covers(own.shut_out) && !self[other].shut_out.has(id);
        let is_further = |other: Id| self[other].disk.log.position() > own.disk.log.position();
        let tells_more = |other: Id| self[other].witness > own.disk.log.position();
        let objects = !present.iter().all(answers)
            || rules.has(Clause::RecallOnlyIfFurthest) && present.iter().any(is_further)
            || rules.has(Clause::RecallHeedsWitness) && empty.minus(own.shut_out).iter().any(tells_more);
        if objects { Set::NONE } else { empty }
    }

    fn empty(&self) -> Set {
        Set::of(self.ids().filter(|&id| self[id].status == Status::Empty))
    }
}

const NOTHING: Budget = Budget::NOTHING;
const ONE_ELECTION: Budget = Budget { elections: 1, ..NOTHING };
const SAFETY: &[Promise] = &[Promise::OneLeader, Promise::KeepsCommits];
const BOTH: [Rules; 2] = [Rules::DATA, Rules::CONTROL];

impl Script {
    /// Replica 0 and its `followers` excuse a member.
    fn excuse(self, of: Id, followers: &[Id]) -> Self {
        let note = |script: Self, presence| script.then(Note { by: 0, of, presence }).commit(0, followers);
        [Absent, Excused].into_iter().fold(self, note)
    }
}

fn note(presence: Presence) -> Step {
    Note { by: 0, of: 2, presence }
}

fn restart(id: Id, reboot: bool) -> Step {
    Step::Restart { id, reboot, restore: false }
}

/// Replica 2 is excused, and the backups of the other two say so.
fn excused(rules: Rules) -> Script {
    Script::new(rules, 3).excuse(2, &[1]).then(Backup(0)).then(Backup(1))
}

/// So are replicas 3 and 4 of five.
fn two_of_five_excused(rules: Rules) -> Script {
    Script::new(rules, 5).excuse(3, &[1, 2]).excuse(4, &[1, 2]).attempt(&[0, 1, 2].map(Backup))
}

#[track_caller]
fn assert_needed(clause: Clause, promise: Promise, opening: fn(Rules) -> Script) {
    for rules in BOTH {
        let outcome = Search::new(opening(rules.without(clause)), &[promise], ONE_ELECTION).nearest_first();
        let (_, steps) = outcome.broken.unwrap_or_else(|| panic!("{promise:?} holds without {clause:?}"));
        println!("without {clause:?}: {} steps", steps.len());
        Search::new(opening(rules), Promise::ALL, ONE_ELECTION).exhaust().assert_unbroken(clause);
    }
}

/// The same for five voters, which have too many schedules to try them all.
#[track_caller]
fn assert_needed_by_five(clause: Clause, opening: fn(Rules) -> Script) {
    let search =
        |rules| Search::new(opening(rules), SAFETY, Budget { elections: 2, ..NOTHING }).exhaust_to(6);
    for rules in BOTH {
        assert!(search(rules.without(clause)).broken.is_some(), "all holds without {clause:?}");
        search(rules).assert_unbroken(clause);
    }
}

#[test]
fn either_voter_recovers_from_a_reboot_without_an_excused_one() {
    let recovers = |rules, id: Id| {
        excused(rules).then(restart(id, true)).ask(id, &[1 - id]).system[id].status == Status::Ready
    };
    for (rules, id) in BOTH.into_iter().flat_map(|rules| [(rules, 0), (rules, 1)]) {
        assert!(recovers(rules, id) && !recovers(rules.without(Clause::SkipExcused), id));
        let of_five = two_of_five_excused(rules).then(restart(id, true)).ask(id, &[1 - id, 2]);
        assert_eq!(of_five.system[id].status, Status::Ready);
    }
}

#[test]
fn sending_entries_to_an_absent_voter_loses_a_commit() {
    assert_needed(Clause::SendAbsentNoEntries, Promise::KeepsCommits, |rules| {
        excused(rules).attempt_commit(0, 2).restore(0)
    });
}

#[test]
fn counting_an_absent_voters_vote_elects_two_leaders() {
    assert_needed(Clause::AskAbsentForNoVote, Promise::OneLeader, |rules| {
        excused(rules)
            .attempt(&[Step::Stand(1), Step::RequestVote { from: 1, to: 2 }, Lead(1)])
            .restore(1)
            .then(restart(0, false))
    });
}

#[test]
fn excusing_a_voter_in_one_step_loses_a_commit() {
    // Only the old leader has the entry, and the other two go on without it.
    assert_needed(Clause::AbsentBeforeExcused, Promise::KeepsCommits, |rules| {
        let script = Script::new(rules, 3).attempt(&[note(Excused), note(Absent)]);
        script.canvass(1, 2).then(Lead(1)).commit(1, &[2]).restore(1)
    });
}

#[test]
fn taking_a_voter_back_in_one_step_loses_a_commit() {
    assert_needed(Clause::AbsentAfterExcused, Promise::KeepsCommits, |rules| {
        excused(rules).attempt(&[note(Present), note(Absent)]).attempt_commit(0, 2).restore(0)
    });
}

#[test]
fn taking_a_voter_back_before_a_commit_in_the_new_term_loses_a_commit() {
    // The old leader's log still ends in an excuse that was never committed.
    assert_needed_by_five(Clause::OwnTermFirst, |rules| {
        let note = |by, presence| Note { by, of: 4, presence };
        let script = Script::new(rules, 5).then(note(0, Absent)).commit(0, &[1, 2, 3]).then(note(0, Excused));
        let script = script.canvass(1, 2).then(Step::RequestVote { from: 1, to: 3 }).then(Lead(1));
        let script = script.attempt(&[note(1, Present)]).send(1, &[2]).attempt_commit(1, 4);
        script
            .restore(1)
            .restore(2)
            .ask(1, &[0, 2, 3])
            .ask(2, &[0, 1, 3])
            .then(Sync(0))
            .then(restart(0, false))
    });
}

#[test]
fn a_lost_disk_beside_an_excused_voter_is_a_dead_end_unless_that_is_recalled() {
    assert_needed(Clause::RecallAbsent, Promise::Heals, |rules| excused(rules).then(Wipe(1)));
}

/// Replica 1 seemed empty to the leader.
fn recalled(rules: Rules) -> Script {
    excused(rules).then(Mislay(1)).then(FindEmpty { from: 0, to: 1 })
}

#[test]
fn still_calling_on_an_excused_voter_once_the_empty_one_is_back_loses_a_commit() {
    assert_needed(Clause::AskerIsNotEmpty, Promise::KeepsCommits, |rules| {
        recalled(rules).then(Reappear(1)).ask(1, &[0]).attempt_commit(0, 2).restore(0)
    });
}

#[test]
fn answering_the_one_that_is_back_before_syncing_what_the_excused_voter_was_sent_loses_a_commit() {
    assert_needed(Clause::SyncAfterRecall, Promise::KeepsCommits, |rules| {
        let script = recalled(rules).then(Write(0)).send(0, &[2]).then(Reappear(1)).ask(1, &[0]);
        script.send(0, &[1]).then(Step::Commit(0)).then(restart(0, false)).restore(1).ask(1, &[0])
    });
}

#[test]
fn an_absent_voter_that_stands_for_election_loses_a_commit() {
    assert_needed(Clause::AbsentNeverStands, Promise::KeepsCommits, |rules| {
        let script = recalled(rules).send(0, &[2]).then(Reappear(1)).ask(1, &[0]);
        let election = [Step::Stand(2), Step::RequestVote { from: 2, to: 0 }, Lead(2)];
        script.attempt(&election).attempt_commit(2, 0).restore(0)
    });
}

#[test]
fn an_absent_voter_with_the_furthest_log_is_a_dead_end_unless_it_lends_that() {
    assert_needed(Clause::BorrowFromAbsent, Promise::Heals, |rules| {
        recalled(rules).then(Write(0)).send(0, &[2]).then(restart(0, false))
    });
}

#[test]
fn two_old_disks_of_five_that_skip_the_excused_lose_a_commit() {
    assert_needed_by_five(Clause::RecoveredQuorum, |rules| {
        let script = two_of_five_excused(rules).then(Mislay(1)).then(FindEmpty { from: 0, to: 1 });
        script.then(Write(0)).commit(0, &[3, 4]).restore(0).then(Reappear(1)).ask(0, &[1, 2]).ask(1, &[0, 2])
    });
}

/// The excused voters have never heard that replica 1 has run elsewhere.
#[test]
fn a_recall_by_an_old_disk_that_matches_its_mark_loses_a_commit() {
    assert_needed_by_five(Clause::RecallOnlyIfFurthest, |rules| {
        let script = two_of_five_excused(rules).then(MoveAway(1)).ask(1, &[0, 2]);
        let script = script.then(Write(0)).commit(0, &[1, 2]).then(ComeHome(1)).then(Wipe(0));
        script.attempt(&[FindEmpty { from: 1, to: 0 }])
    });
}

/// Two bad disks of three are beyond the fault model, so the group need only stay down.
#[test]
fn so_does_one_beside_an_empty_disk_whose_witness_is_ignored() {
    let search = |rules| {
        let script = excused(rules).then(MoveAway(1)).ask(1, &[0]).then(Write(0)).commit(0, &[1]);
        let mut script = script.then(Witness(0)).then(ComeHome(1));
        script.system.take(rules, Wipe(0));
        Search::new(script, SAFETY, ONE_ELECTION)
    };
    assert!(search(Rules::DATA.without(Clause::RecallHeedsWitness)).nearest_first().broken.is_some());
    search(Rules::DATA).exhaust().assert_unbroken("heeded");
}

fn walk(rules: Rules, states: usize) {
    let fixed = Budget { notes: 12, changes: 0, mislayings: 2, ..Budget::AMPLE };
    let changing = Budget { notes: 12, ..Budget::AMPLE };
    let lending = Budget { loans: 2, ..changing };
    let moving = Budget { moves: 3, ..changing };
    let removing = Budget { witnesses: 8, removals: 2, ..changing };
    let everything = Budget { loans: 2, moves: 3, ..removing };
    for (budget, promises) in [
        (fixed, Promise::ALL),
        (changing, Promise::ALL),
        (lending, SAFETY),
        (moving, SAFETY),
        (Budget { witnesses: 8, removals: 2, ..fixed }, Promise::ALL),
        (removing, Promise::ALL),
        (everything, SAFETY),
    ] {
        let replacing =
            excused(rules).change(0, AddLearner, &[1, 3]).change(0, Swap { old: 2, new: 3 }, &[1]);
        let openings = [
            Script::new(rules, 3),
            excused(rules),
            replacing,
            Script::new(rules, 5),
            two_of_five_excused(rules),
        ];
        for (seed, opening) in (0..).zip(openings) {
            Search::new(opening, promises, budget).walk(seed, states).assert_unbroken((seed, rules, budget));
        }
    }
}

#[test]
fn random_faults_and_absences_break_no_promise() {
    BOTH.into_iter().for_each(|rules| walk(rules, 5_000));
}

#[test]
#[ignore = "70 million states"]
fn long_walks_with_absences_break_no_promise() {
    walk(Rules::DATA, 2_000_000);
}

#[test]
#[ignore = "70 million states"]
fn long_walks_with_absences_break_no_promise_of_control() {
    walk(Rules::CONTROL, 2_000_000);
}

#[test]
#[ignore = "millions of states"]
fn every_schedule_of_an_old_disk_while_a_voter_goes_or_returns_is_safe() {
    let going = Script::new(Rules::DATA, 3).then(note(Absent));
    for (opening, notes) in [(going, 1), (excused(Rules::DATA), 2)] {
        let budget = Budget { notes, restores: 1, ..ONE_ELECTION };
        Search::new(opening, SAFETY, budget).exhaust().assert_unbroken(budget);
    }
}
