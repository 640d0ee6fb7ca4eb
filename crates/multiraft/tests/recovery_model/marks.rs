//! Beyond the fault model: many disks go back in time at once, and their marks show it. The group need not heal
//! then, but it must not serve the past.

use crate::rules::{Clause, Rules};
use crate::script::Script;
use crate::search::{Budget, Promise, Search};
use crate::system::Step::{Restart, Write};

const ANY_DISKS: Rules = Rules::BARE.without(Clause::OneBadDisk);
const ONE_ELECTION: Budget = Budget { elections: 1, ..Budget::NOTHING };
const SAFETY: &[Promise] = &[Promise::KeepsCommits, Promise::OneLeader];

/// Replicas 0 and 1 have committed an entry that replica 2 lacks, and both have lost it.
fn commit_forgotten_by_both(rules: Rules) -> Script {
    let restore = |id| Restart { id, reboot: false, restore: true };
    Script::new(rules, 3).then(Write(0)).commit(0, &[1]).then(restore(0)).then(restore(1))
}

#[test]
fn each_clause_on_losses_is_needed_to_keep_old_disks_from_serving_the_past() {
    for (clause, budget) in [
        (Clause::CountLosses, ONE_ELECTION),
        (Clause::RecordLossOnDisk, Budget { restarts: 1, ..ONE_ELECTION }),
        (Clause::RecordLossBesideMarks, Budget { restores: 1, ..ONE_ELECTION }),
    ] {
        let search = |rules| Search::new(commit_forgotten_by_both(rules), SAFETY, budget);
        assert!(search(ANY_DISKS.without(clause)).nearest_first().broken.is_some(), "{clause:?}");
        search(ANY_DISKS).exhaust().assert_unbroken(clause);
    }
}

#[test]
fn random_restores_of_any_disks_lose_no_commit() {
    let budget = Budget { changes: 0, wipes: 0, ..Budget::AMPLE };
    Search::new(Script::new(ANY_DISKS, 3), SAFETY, budget).walk(1, 200_000).assert_unbroken(budget);
}

#[test]
#[ignore = "millions of states"]
fn every_schedule_of_three_old_disks_is_safe() {
    let budget = Budget { writes: 1, restores: 3, ..ONE_ELECTION };
    Search::new(Script::new(ANY_DISKS, 3), SAFETY, budget).exhaust().assert_unbroken(budget);
}
