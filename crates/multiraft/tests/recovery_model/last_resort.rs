//! The checks that `recover` makes before it forces one stopped replica to go on alone (X5).
//!
//! Forcing gives up what only lost nodes held. It must not give up a commit that any other node holds, however
//! little of that node the command can see. For a node that is called lost or is unknown, the objection comes only when that node is back.

use crate::log::{Id, Position};
use crate::rules::{Clause, Rules};
use crate::script::Script;
use crate::search::{Budget, Promise, Search};
use crate::system::System;

/// What the command sees of another node that is not lost. A lost one neither objects nor needs sparing.
#[derive(Clone, Copy)]
enum Sight {
    Answers,
    /// It is stopped, paused or hidden.
    Silent,
    /// It runs, and does not say what it holds.
    Vague,
    /// It is silent, and the operator has called it lost. It comes back after the replica was forced.
    Named,
    /// It is stopped, and no node that runs has heard of it. It comes back too.
    Unknown,
}

impl System {
    /// Whether no replica can be forced while it lacks a commit that another holds.
    pub fn spares_survivors(&self, rules: Rules) -> bool {
        let held = |id: Id| self.known_committed(id).min(self[id].disk.synced);
        let overrules = |forced: Id, other: Id, sight| {
            held(other) > held(forced)
                && !self.objects(rules, other, sight, self[forced].disk.synced_position())
        };
        let sights = [Sight::Answers, Sight::Silent, Sight::Vague, Sight::Named, Sight::Unknown];
        !self.ids().any(|forced| {
            self.ids().any(|other| sights.into_iter().any(|sight| overrules(forced, other, sight)))
        })
    }

    fn objects(&self, rules: Rules, id: Id, sight: Sight, forced: Position) -> bool {
        match sight {
            Sight::Answers => self[id].disk.log.position() > forced,
            Sight::Silent => rules.has(Clause::SilenceObjects),
            Sight::Vague => rules.has(Clause::UntoldFilesObject),
            Sight::Unknown => rules.has(Clause::HaltForForgotten),
            Sight::Named => rules.has(Clause::HaltForNamed) && self[id].disk.synced_position() > forced,
        }
    }
}

fn search(rules: Rules) -> Search {
    let budget = Budget { elections: 1, writes: 1, restores: 1, ..Budget::NOTHING };
    Search::new(Script::new(rules, 3), &[Promise::SparesSurvivors], budget)
}

#[test]
fn no_commit_that_a_survivor_holds_is_overruled() {
    search(Rules::DATA).exhaust().assert_unbroken("the last resort");
}

#[test]
fn one_is_overruled_if_a_node_that_was_not_heard_counts_as_consenting() {
    for clause in
        [Clause::SilenceObjects, Clause::UntoldFilesObject, Clause::HaltForForgotten, Clause::HaltForNamed]
    {
        assert!(search(Rules::DATA.without(clause)).nearest_first().broken.is_some(), "{clause:?}");
    }
}
