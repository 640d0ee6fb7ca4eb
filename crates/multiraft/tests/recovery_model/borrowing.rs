//! A recovering replica may copy a further log from any member, and not only from a leader.

use crate::log::Id;
use crate::rules::Rules;
use crate::script::Script;
use crate::search::{Budget, Promise, Search};
use crate::system::{Status, Step, System};

impl System {
    /// The copy may stop anywhere, as at a crash.
    pub fn borrowing_steps(&self, id: Id, steps: &mut Vec<Step>) {
        let own = &self[id].disk;
        if !matches!(self[id].status, Status::CatchingUp { .. }) {
            return;
        }
        for from in self.ids().filter(|&from| self[from].status != Status::Empty) {
            let lent = &self[from].disk.log;
            if lent.position() > own.log.position() && self[from].disk.vote.term <= own.vote.term {
                steps.extend((lent.common(&own.log) + 1..=lent.len()).map(|len| Step::Borrow {
                    from,
                    to: id,
                    len,
                }));
            }
        }
    }

    pub fn borrow(&mut self, rules: Rules, from: Id, to: Id, len: u8) {
        let log = self[from].disk.log.prefix(len);
        if self.refuses_loan(rules, to, from, &log) {
            return;
        }
        (self[to].disk.log, self[to].disk.synced) = (log, len);
    }
}

/// Replicas 1 and 2 have committed an entry in the place of one that replica 0 alone has. Then the power was cut.
fn rival_tails(rules: Rules) -> Script {
    let script = Script::new(rules, 3).then(Step::Write(0)).then(Step::Sync(0));
    script.canvass(1, 2).then(Step::Lead(1)).commit(1, &[2]).then(Step::PowerCut)
}

#[test]
fn two_replicas_commit_again_while_the_one_with_the_furthest_log_only_answers_and_lends() {
    let cut = Script::new(Rules::BARE, 3).then(Step::Write(0)).then(Step::Sync(0)).then(Step::PowerCut);
    let script = cut.ask(1, &[0, 2]).ask(2, &[0, 1]);
    assert!(!script.system.may_stand(Rules::BARE, 1));
    let script = script.then(Step::Borrow { from: 0, to: 1, len: 2 });
    assert_eq!(script.canvass(1, 2).then(Step::Lead(1)).commit(1, &[2]).system.committed.len(), 3);
}

#[test]
fn every_schedule_of_loans_between_rival_logs_is_safe() {
    let budget = Budget { elections: 1, loans: 2, fresh_asks: 1, ..Budget::NOTHING };
    Search::new(rival_tails(Rules::BARE), Promise::ALL, budget).exhaust().assert_unbroken(budget);
}

#[test]
fn random_faults_with_borrowing_break_no_promise() {
    for (seed, rules) in [(1, Rules::BARE), (2, Rules::DATA), (3, Rules::CONTROL)] {
        let search = Search::new(rival_tails(rules), Promise::ALL, Budget { loans: 8, ..Budget::AMPLE });
        search.walk(seed, 200_000).assert_unbroken(rules);
    }
}
