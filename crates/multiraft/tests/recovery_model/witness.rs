//! The witness, which shows that a disk is an old copy even after a reboot has cleared its mark.

use crate::log::{Id, Position};
use crate::rules::{Clause, Rules};
use crate::script::Script;
use crate::search::{Budget, Promise, Search};
use crate::system::Step::{self, PowerCut, Sync, Wipe, Witness, Write};
use crate::system::System;

impl System {
    /// The witness is written at any time, so it lags by any amount. Beyond the fault model, any disk may be restored at a
    /// reboot while some witness tells of the last commit.
    pub fn witness_steps(&self, rules: Rules, id: Id, steps: &mut Vec<Step>) {
        let most = self.witnessed(rules, id);
        if most > self[id].witness {
            steps.push(Witness(id));
        }
        // A replica may have heard of only a part of a commit. What matters is a part that ends in an earlier term.
        let log = &self[id].disk.log;
        let ends_a_term = |&len: &u8| log.position_at(len).term < log.position_at(len + 1).term;
        let parts = (1..most.len).filter(ends_a_term).filter(|&len| log.position_at(len) > self[id].witness);
        steps.extend(parts.map(|len| Step::WitnessPart { id, len }));
        let is_witnessed = || self.replicas.iter().any(|it| it.witness >= self.committed.position());
        if !rules.has(Clause::OneBadDisk) && (is_witnessed() || !rules.has(Clause::WitnessBeforeAnswer)) {
            steps.push(Step::Restart { id, reboot: true, restore: true });
        }
    }

    pub fn witnessed(&self, rules: Rules, id: Id) -> Position {
        let disk = &self[id].disk;
        let is_due = |&term: &u8| term <= disk.vote.term || !rules.has(Clause::WitnessOnlyInTerm);
        let told = self.known_committed(id).min(self.commit_terms.partition_point(is_due) as u8);
        let known = if rules.has(Clause::WitnessOnlyCommits) { told } else { disk.synced };
        disk.log.position_at(known)
    }

    /// Whether each leader has every commit of its term or before that any witness tells of.
    pub fn leaders_have_witnessed_entries(&self) -> bool {
        self.replicas.iter().filter(|it| it.leads()).all(|leader| {
            self.replicas
                .iter()
                .all(|it| leader.disk.vote.term < it.witness.term || leader.disk.log.has(it.witness))
        })
    }

    pub fn write_witness(&mut self, id: Id, commit: Position) {
        self[id].witness = commit;
        let synced = self[id].witness.min(self[id].disk.synced_position());
        self[id].witnessed_sync = self[id].witnessed_sync.max(synced);
    }
}

#[test]
fn one_witness_keeps_three_old_disks_from_serving_the_past_after_a_reboot() {
    let search = |rules| {
        let script = Script::new(rules, 3).then(Write(0)).commit(0, &[1, 2]).then(Witness(1));
        let script = (0..3).fold(script, Script::restore).ask(0, &[1, 2]);
        Search::new(script, &[Promise::KeepsCommits], Budget { elections: 1, ..Budget::NOTHING })
    };
    let rules = Rules::BARE.without(Clause::OneBadDisk);
    assert!(search(rules.without(Clause::CountWitness)).nearest_first().broken.is_some());
    search(rules).exhaust().assert_unbroken("witnessed");
}

#[test]
fn the_witness_of_an_empty_disk_keeps_two_old_ones_from_serving_the_past() {
    let search = |rules| {
        let script = Script::new(rules, 3).then(Write(0)).commit(0, &[1, 2]).then(Witness(0));
        let script = script.then(Wipe(0)).restore(1).restore(2).ask(1, &[0, 2]);
        Search::new(script, &[Promise::KeepsCommits], Budget { elections: 1, ..Budget::NOTHING })
    };
    let rules = Rules::BARE.without(Clause::OneBadDisk);
    assert!(search(rules.without(Clause::EmptyTellsWitness)).nearest_first().broken.is_some());
    search(rules).exhaust().assert_unbroken("witnessed by an empty disk");
}

#[test]
fn old_disks_undo_a_commit_that_is_answered_before_it_is_witnessed() {
    let search = |rules| {
        let script = Script::new(rules, 3).then(Write(0)).commit(0, &[1]);
        let budget = Budget { elections: 1, restores: 2, witnesses: 1, ..Budget::NOTHING };
        Search::new(script, &[Promise::KeepsCommits], budget)
    };
    let rules = Rules::BARE.without(Clause::OneBadDisk);
    assert!(search(rules.without(Clause::WitnessBeforeAnswer)).nearest_first().broken.is_some());
    search(rules).exhaust().assert_unbroken("witnessed first");
}

#[test]
fn a_witness_of_what_was_only_synced_would_stop_a_group_for_one_old_disk() {
    let heals = |rules| {
        let script = Script::new(rules, 3).then(Write(0)).then(Sync(0)).then(Witness(0));
        script.then(PowerCut).restore(0).system.heals(rules)
    };
    assert!(heals(Rules::BARE) && !heals(Rules::BARE.without(Clause::WitnessOnlyCommits)));
}

/// If the leader's disk passed for a second old copy, the group would wait for an entry that was never committed.
#[test]
fn one_old_disk_stops_nothing_beside_a_leader_that_loses_power_before_its_sync() {
    let heals = |rules| {
        let script = Script::new(rules, 3).then(Write(0)).send(0, &[1, 2]).then(Step::Commit(0));
        let script = script.then(Witness(0)).then(Write(0)).send(0, &[2]);
        let system = script.then(Step::Restart { id: 2, reboot: false, restore: true }).then(PowerCut).system;
        assert!(system.keeps_committed_entries());
        system.heals(rules)
    };
    assert!(heals(Rules::DATA) && !heals(Rules::DATA.without(Clause::WitnessTellsSynced)));
}

#[test]
fn witnesses_break_no_promise_under_random_faults() {
    let budget = Budget { witnesses: 8, ..Budget::AMPLE };
    for rules in [Rules::DATA, Rules::CONTROL] {
        Search::new(Script::new(rules, 3), Promise::ALL, budget).walk(1, 200_000).assert_unbroken(rules);
    }
}

#[test]
fn two_old_disks_undo_no_commit_that_their_leader_has_witnessed_and_not_synced() {
    let search = |rules| {
        let restart = |id, reboot, restore| Step::Restart { id, reboot, restore };
        let script = Script::new(rules, 3).then(Write(0)).send(0, &[1, 2]);
        let script = script.then(Step::Commit(0)).then(Witness(0)).then(restart(0, false, false));
        let script = script.then(restart(1, true, true)).then(restart(2, false, true)).ask(2, &[0, 1]);
        Search::new(script, &[Promise::KeepsCommits], Budget { elections: 1, ..Budget::NOTHING })
    };
    let rules = Rules::BARE.without(Clause::OneBadDisk);
    assert!(search(rules.without(Clause::RecoverBehindWitness)).nearest_first().broken.is_some());
    search(rules).nearest_first().assert_unbroken("witnessed");
}

/// Strays are left out. Two old disks can forget a whole term, and a late append of its leader then makes a [fork](crate::forks).
#[test]
fn no_number_of_old_disks_undoes_a_witnessed_commit_under_random_faults() {
    let budget = Budget { witnesses: 8, wipes: 0, changes: 0, strays: 0, ..Budget::AMPLE };
    let script = Script::new(Rules::DATA.without(Clause::OneBadDisk), 3);
    Search::new(script, &[Promise::ElectsWithWitnessed], budget)
        .walk(1, 400_000)
        .assert_unbroken("any old disks");
}
