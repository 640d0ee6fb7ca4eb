//! Bounds what a difference can cost that no test shows, such as a wrong verify key at a Helper of other software.
//!
//! A Helper's rejection is final. So a task that has counted nothing, and whose Helper has not described it, risks only
//! [`REPORTS_A_TURN`] reports. Then it is *on trial*: each lane sends a few reports at a time, and the first that counts
//! frees the rest. Junk looks the same, and must not stop the task. So the [turns](Turn) look for a valid report in three ways.
//! They send nothing while the Helper rejects a valid report of the Leader's own, which no junk can bring about.
//!
//! That test is made before the first rejection is recorded. If it fails, the rejected jobs stay open, and are sent again once
//! it passes. A Helper whose task has been set up anew then counts them. One that has kept its verdicts repeats them.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use state::{
    TaskKey,
    lane::{Ready, TaskWork, Urgency},
};
use tokio::time::Instant;

/// The most reports that one turn sends.
pub(super) const REPORTS_A_TURN: u64 = 8;
/// The wait between two turns is a tenth of the trial so far, within these bounds.
const GAPS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(60)];

/// Which of a job's reports a turn sends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Turn {
    Newest,
    /// The oldest of the largest job. Each such turn halves that job, so the turns spread evenly over it, and cannot keep
    /// missing a row of valid reports.
    Sweep,
    /// Junk cannot be placed so as to take all of these.
    Random,
}

impl Turn {
    fn next(self) -> Self {
        match self {
            Self::Newest => Self::Sweep,
            Self::Sweep => Self::Random,
            Self::Random => Self::Newest,
        }
    }
}

/// One lane's tasks that are on trial.
#[derive(Default)]
pub(super) struct Trials(BTreeMap<TaskKey, Trial>);

struct Trial {
    since: Instant,
    /// When the next turn is due. It is `None` during one.
    due: Option<Instant>,
    turn: Turn,
}

impl Trials {
    pub(super) fn tasks(&self) -> impl Iterator<Item = TaskKey> {
        self.0.keys().copied()
    }

    /// Notes that an attempt has found the task on trial.
    pub(super) fn open(&mut self, task: TaskKey, now: Instant) {
        self.0.entry(task).or_insert(Trial { since: now, due: Some(now), turn: Turn::Random });
    }

    /// Leaves of each such task's work only the one run or job whose turn it is, if one is due.
    pub(super) fn narrow(
        &mut self,
        now: Instant,
        work: &mut BTreeMap<TaskKey, TaskWork>,
        random: impl Fn() -> u64,
    ) {
        self.0.retain(|task, _| work.contains_key(task));
        for (task, trial) in &mut self.0 {
            let work = work.get_mut(task).expect("trials without work have ended");
            let TaskWork { jobs, ready } = std::mem::take(work);
            if trial.due.is_none_or(|due| now < due) {
                continue;
            }
            let runs = Vec::from_iter(ready.into_iter().flat_map(|ready| ready.stretches));
            let parts = jobs.iter().map(|job| (job.first, job.count));
            let parts = parts.chain(runs.iter().map(|it| (it.run.first, it.run.count.into()))).enumerate();
            // It changes even if nothing starts, so a run that must wait takes no other's turn.
            trial.turn = trial.turn.next();
            let chosen = match trial.turn {
                Turn::Newest => parts.max_by_key(|&(_, (first, _))| first),
                Turn::Sweep => parts.max_by_key(|&(_, (first, count))| (count, Reverse(first))),
                Turn::Random => {
                    let mut left = random() % parts.clone().map(|(_, (_, count))| count).sum::<u64>().max(1);
                    parts
                        .into_iter()
                        .find(|&(_, (_, count))| left.checked_sub(count).map(|rest| left = rest).is_none())
                }
            };
            match chosen {
                Some((at, _)) if at < jobs.len() => work.jobs.push(jobs[at]),
                Some((at, _)) => {
                    // It need not linger for more reports.
                    let stretches = vec![runs[at - jobs.len()].clone()];
                    work.ready.push(Ready { urgency: Urgency::Sealed, stretches });
                }
                None => {}
            }
        }
    }

    /// The turn of the attempt that is starting, if its task is on trial.
    pub(super) fn begin(&mut self, task: TaskKey) -> Option<Turn> {
        let trial = self.0.get_mut(&task)?;
        trial.due = None;
        Some(trial.turn)
    }

    /// Ends a turn, and with it the trial if that `is_over`.
    pub(super) fn end(&mut self, task: TaskKey, now: Instant, is_over: bool) {
        if is_over {
            self.0.remove(&task);
        } else if let Some(trial) = self.0.get_mut(&task) {
            trial.due = Some(now + ((now - trial.since) / 10).clamp(GAPS[0], GAPS[1]));
        }
    }
}
