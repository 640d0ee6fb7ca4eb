//! A machine that is put back from a snapshot of its memory, with its mark and its witness. Its group may then lose commits, but no
//! replica gives up one that it has witnessed.

use crate::log::{Id, Log};
use crate::rules::{Clause, Rules};
use crate::script::Script;
use crate::search::{Budget, Promise, Search};
use crate::system::Step::{Lead, Witness, Write};
use crate::system::System;

impl System {
    /// Whether the replica refuses a log of `term`, since an entry's name shows that it lacks the witnessed commit. It then halts.
    pub fn halts_for(&mut self, rules: Rules, id: Id, term: u8, theirs: &Log) -> bool {
        let (known, own) = (self[id].witness, &self[id].disk.log);
        let holds_known = own.has(known);
        let conflicts = (1..=theirs.len()).map(|len| theirs.position_at(len)).any(|other| {
            (other.len <= known.len && other.term > known.term)
                || (other.len >= known.len && other.term < known.term)
                || (other.len <= known.len && holds_known && own.position_at(other.len) != other)
        });
        let halts = rules.has(Clause::HaltForFork) && term >= known.term && conflicts;
        self.has_halted_for_fork |= halts;
        halts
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
