//! A machine that is put back from a snapshot of its memory, with its mark and its witness. Its group may then lose commits, but no
//! replica gives up one that it has witnessed. Without such a machine, no replica halts.

use crate::log::{Id, Log};
use crate::rules::{Clause, Rules};
use crate::script::Script;
use crate::search::{Budget, Promise, Search};
use crate::system::Step::{self, Lead, Witness, Write};
use crate::system::{Replica, System};

impl System {
    /// Whether the name of an entry in `theirs` shows that it lacks the commit that the replica has witnessed.
    fn is_contradicted(&self, id: Id, theirs: &Log) -> bool {
        let (known, own) = (self[id].witness, &self[id].disk.log);
        (1..=theirs.len()).map(|len| theirs.position_at(len)).any(|other| {
            (other.len <= known.len && other.term > known.term)
                || (other.len >= known.len && other.term < known.term)
                || (other.len <= known.len && own.has(known) && own.position_at(other.len) != other)
        })
    }

    /// Whether the replica halts for the log of the leader of `term`.
    pub fn halts_for(&mut self, rules: Rules, id: Id, term: u8, theirs: &Log) -> bool {
        let least = if rules.has(Clause::SpareDeposedLeaders) {
            self[id].disk.vote.term
        } else {
            self[id].witness.term
        };
        let halts = rules.has(Clause::HaltForFork) && term >= least && self.is_contradicted(id, theirs);
        self.has_halted_for_fork |= halts;
        halts
    }

    /// Whether the replica refuses a `loan`. It may halt too.
    pub fn refuses_loan(&mut self, rules: Rules, id: Id, lender: Id, loan: &Log) -> bool {
        let refuses = rules.has(Clause::HaltForFork) && self.is_contradicted(id, loan);
        let Replica { disk, witness, .. } = &self[lender];
        let commits_differ =
            disk.log.has(*witness) && self.is_contradicted(id, &disk.log.prefix(witness.len));
        self.has_halted_for_fork |= refuses && (commits_differ || !rules.has(Clause::SpareLenders));
        refuses
    }

    /// Whether each replica has all that its witness says it had synced and committed.
    pub fn keeps_witnessed_entries(&self) -> bool {
        self.replicas.iter().all(|it| it.disk.log.has(it.witnessed_sync))
    }
}

#[test]
fn no_witnessed_commit_is_cut_off_after_a_machine_is_put_back_from_a_snapshot() {
    for restored in [0, 1] {
        let search = |rules, promise| {
            let script = Script::new(rules, 3);
            let snapshot = script.system[restored].clone();
            let mut script = script.then(Write(0)).commit(0, &[1]).then(Witness(1 - restored));
            script.system[restored] = snapshot;
            script.system.restart(rules, restored, false, false);
            let budget = Budget { elections: 2, restarts: 1, loans: 1, strays: 1, ..Budget::NOTHING };
            Search::new(script, &[promise], budget)
        };
        let is_broken = |rules, promise| search(rules, promise).nearest_first().broken.is_some();
        assert!(is_broken(Rules::DATA, Promise::KeepsCommits), "the snapshot does no harm");
        assert!(is_broken(Rules::DATA.without(Clause::HaltForFork), Promise::KeepsWitnessed));
        search(Rules::DATA, Promise::KeepsWitnessed).exhaust().assert_unbroken("a snapshot");
    }
}

#[test]
fn it_leads_no_term_twice_if_each_term_names_two_voters() {
    for (restored, voter) in (0..3).flat_map(|id| [(id, (id + 1) % 3), (id, (id + 2) % 3)]) {
        let search = |rules| {
            let mut script = Script::new(rules, 3);
            script.system.restart(rules, 0, false, false);
            let snapshot = script.system[restored].clone();
            while !script.system[restored].leads() {
                script = script.canvass(restored, voter).attempt(&[Lead(restored)]);
            }
            let mut script = script.commit(restored, &[voter]);
            script.system[restored] = snapshot;
            Search::new(script, &[Promise::OneLeader], Budget { elections: 3, ..Budget::NOTHING })
        };
        assert!(search(Rules::DATA).nearest_first().broken.is_some());
        search(Rules::DATA.without(Clause::AnyQuorumElects)).exhaust().assert_unbroken("named voters");
    }
}

/// Figure 8 of the Raft paper, with five voters. Replica 0 has written an entry in term 1, which replica 1 has too. Replica 4 has won
/// term 2 without it, and still leads. Replica 0 has won term 3, and has committed the entry with replicas 2 and 3.
fn figure_8(rules: Rules) -> Script {
    let elect =
        |script: Script, id| script.canvass(id, 2).then(Step::RequestVote { from: id, to: 3 }).then(Lead(id));
    let script = elect(Script::new(rules, 5).then(Write(0)).send(0, &[1]), 4);
    let deposed = script.then(Step::Append { from: 0, to: 2, len: 2, ack: false });
    elect(deposed, 0).commit(0, &[2, 3])
}

#[test]
fn a_deposed_leader_that_lacks_a_commit_halts_nothing() {
    let search = |rules| {
        let budget = Budget { witnesses: 1, ..Budget::NOTHING };
        Search::new(figure_8(rules), &[Promise::KeepsCommits], budget)
    };
    for clause in [Clause::SpareDeposedLeaders, Clause::WitnessOnlyInTerm] {
        assert!(search(Rules::DATA.without(clause)).nearest_first().broken.is_some(), "{clause:?}");
    }
    search(Rules::DATA).exhaust().assert_unbroken("figure 8");
}

#[test]
fn nor_does_its_log_when_it_is_lent() {
    let search = |rules| {
        let script =
            figure_8(rules).then(Step::Append { from: 0, to: 1, len: 2, ack: true }).then(Witness(1));
        let script = script.then(Step::Restart { id: 1, reboot: true, restore: false }).ask(1, &[0, 2, 3, 4]);
        Search::new(script, &[Promise::KeepsCommits], Budget { loans: 1, ..Budget::NOTHING })
    };
    assert!(search(Rules::DATA.without(Clause::SpareLenders)).nearest_first().broken.is_some());
    search(Rules::DATA).exhaust().assert_unbroken("figure 8, with a loan");
}

#[test]
fn skipped_terms_lose_no_commit_unless_a_follower_answers_before_it_has_synced() {
    let search = |rules| {
        let budget = Budget { writes: 1, skips: 1, elections: 1, restarts: 1, ..Budget::NOTHING };
        Search::new(Script::new(rules, 3), &[Promise::OneLeader, Promise::KeepsCommits], budget)
    };
    assert!(search(Rules::DATA.without(Clause::SyncBeforeAck)).nearest_first().broken.is_some());
    search(Rules::DATA).exhaust().assert_unbroken("a skipped term");
    let budget = Budget { skips: 6, witnesses: 8, loans: 4, ..Budget::AMPLE };
    for voters in [3, 5] {
        Search::new(Script::new(Rules::DATA, voters), Promise::ALL, budget)
            .walk(1, 100_000)
            .assert_unbroken(voters);
    }
}
