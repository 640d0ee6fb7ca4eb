//! A leader may send entries without their bodies. No log then lacks a body that is pending at its own end, so any replica
//! can lead, or be forced to go on alone. And nobody lacks one that the group has yet to finish, so a majority holds it.
//!
//! Every entry here has a body. Each finishes all the bodies before it, unless it is the first of its term.

use stateright::{Checker, Model, Property};

use crate::log::{Id, Log};
use crate::rules::Rules;
use crate::script::Script;
use crate::search::{Budget, Search, State};
use crate::system::Step;

/// The rules for thin entries, one of which a test can switch off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    /// Only a committed entry counts as a finisher.
    FinisherIsCommitted,
    /// The append in which a leader leaves out a body has its finisher.
    SentTogether,
    /// So has every append in which a thin entry is passed on.
    PassedOnTogether,
    /// And every loan.
    LentTogether,
}

/// For each entry of a log, the length of the log that ends in its finisher if it is thin, and otherwise zero.
type Finishers = Vec<u8>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct WithBodies {
    state: State,
    logs: Vec<Finishers>,
    backups: Vec<Finishers>,
}

struct Thinning {
    search: Search,
    without: Option<Rule>,
}

/// How many of the log's first entries it has finished.
fn finished(log: &Log) -> usize {
    log.0.windows(2).rposition(|pair| pair[0].term == pair[1].term).map_or(0, |at| at + 1)
}

impl WithBodies {
    fn has_every_pending_body(&self) -> bool {
        let system = &self.state.system;
        system.replicas.iter().zip(&self.logs).all(|(replica, finishers)| {
            let Some(last_thin) = finishers.iter().rposition(|&finisher| finisher > 0) else { return true };
            let durable = replica.disk.durable().log;
            finishers[finished(&durable)..durable.0.len()].iter().all(|&finisher| finisher == 0)
                && last_thin < finished(&replica.disk.log).min(finished(&system.committed))
        })
    }
}

impl Thinning {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// The first `len` entries of a log as they are passed on, unless `rule` forbids that.
    fn pass_on(&self, finishers: &[u8], len: u8, rule: Rule) -> Option<Finishers> {
        let sent = &finishers[..len.into()];
        (!self.has(rule) || sent.iter().all(|&finisher| finisher <= len)).then(|| sent.to_vec())
    }

    fn leave_out_bodies(&self, before: &WithBodies, from: Id, sent: &mut Finishers) {
        let (system, len) = (&before.state.system, sent.len() as u8);
        let log = &system[from].disk.log;
        let known =
            if self.has(Rule::FinisherIsCommitted) { system.known_committed(from) } else { log.len() };
        let at = if self.has(Rule::SentTogether) { known.min(len) } else { known };
        for finisher in sent.iter_mut().take(finished(&log.prefix(at))).filter(|finisher| **finisher == 0) {
            *finisher = at;
        }
    }
}

impl Model for Thinning {
    type State = WithBodies;
    /// A step, and whether it leaves out the bodies that it may.
    type Action = (Step, bool);

    fn init_states(&self) -> Vec<WithBodies> {
        let state = self.search.init_states().remove(0);
        let whole = |log: &Log| vec![0; log.0.len()];
        let (logs, backups) =
            state.system.replicas.iter().map(|it| (whole(&it.disk.log), whole(&it.backup.log))).unzip();
        vec![WithBodies { state, logs, backups }]
    }

    fn actions(&self, before: &WithBodies, actions: &mut Vec<(Step, bool)>) {
        let mut steps = Vec::new();
        self.search.actions(&before.state, &mut steps);
        actions.extend(steps.iter().map(|&step| (step, false)));
        actions.extend(
            steps.iter().filter(|step| matches!(step, Step::Append { .. })).map(|&step| (step, true)),
        );
    }

    fn next_state(&self, before: &WithBodies, (step, thins): (Step, bool)) -> Option<WithBodies> {
        let mut after = WithBodies { state: self.search.next_state(&before.state, step)?, ..before.clone() };
        let system = &before.state.system;
        match step {
            Step::Append { from, to, len, .. } | Step::Borrow { from, to, len } => {
                let rule = if matches!(step, Step::Borrow { .. }) {
                    Rule::LentTogether
                } else {
                    Rule::PassedOnTogether
                };
                let mut sent = self.pass_on(&before.logs[usize::from(from)], len, rule)?;
                if thins {
                    self.leave_out_bodies(before, from, &mut sent);
                }
                let kept = usize::from(system[to].disk.log.common(&after.state.system[to].disk.log));
                after.logs[usize::from(to)].splice(kept.., sent.into_iter().skip(kept));
            }
            Step::Backup(id) => after.backups[usize::from(id)] = before.logs[usize::from(id)].clone(),
            Step::Restart { id, restore: true, .. } => {
                after.logs[usize::from(id)] = before.backups[usize::from(id)].clone()
            }
            _ => {}
        }
        for (replica, finishers) in after.state.system.replicas.iter().zip(&mut after.logs) {
            finishers.resize(replica.disk.log.0.len(), 0);
        }
        Some(after)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("no pending body is missing", |_, state: &WithBodies| {
            state.has_every_pending_body()
        })]
    }
}

/// Whether any schedule loses a body, once replicas 0 and 1 have committed two entries that the standby lacks.
fn loses_a_body(without: Option<Rule>, budget: Budget) -> bool {
    let opening = Script::new(Rules::BARE, 3).then(Step::Write(0)).then(Step::Write(0)).commit(0, &[1]);
    let checker =
        Thinning { search: Search::new(opening, &[], budget), without }.checker().spawn_dfs().join();
    println!("{} states without {without:?}", checker.unique_state_count());
    !checker.discoveries().is_empty()
}

const NEW_LEADER: Budget = Budget { elections: 1, restores: 1, ..Budget::NOTHING };
const LOAN: Budget = Budget { restores: 1, loans: 1, backups: 1, ..Budget::NOTHING };
const CUT_TAIL: Budget = Budget { writes: 1, elections: 1, power_cuts: 1, ..Budget::NOTHING };

#[test]
fn no_schedule_leaves_a_log_without_a_body_that_is_pending() {
    for budget in [NEW_LEADER, LOAN, CUT_TAIL] {
        assert!(!loses_a_body(None, budget), "{budget:?}");
    }
}

#[test]
fn each_rule_for_thin_entries_is_needed() {
    for (rule, budget) in [
        (Rule::FinisherIsCommitted, CUT_TAIL),
        (Rule::SentTogether, Budget::NOTHING),
        (Rule::PassedOnTogether, NEW_LEADER),
        (Rule::LentTogether, LOAN),
    ] {
        assert!(loses_a_body(Some(rule), budget), "{rule:?}");
    }
}
