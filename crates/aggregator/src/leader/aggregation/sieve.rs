//! Rejects junk in bulk, before it takes [places](super::places) in a batch.
//!
//! A batch's last place goes to one report at a time, so a flood of junk would take a job for each of its reports. Once a task's
//! jobs keep meeting junk, each unsent job is *sifted* first: its reports are verified but not counted, and the invalid ones are
//! rejected. Only a splitsum Helper [takes part](Inquiry::Sift). With others, the Leader finds only what it cannot decrypt itself.
//!
//! No invalid report can ever count, so sifting changes no sum. If it fails, the job goes the usual way.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use dap::{JobId, Reason};
use parking_lot::Mutex;
use state::{
    TaskKey,
    lane::{FinishJob, SiftJob},
    shard::Decided,
};
use tokio::time::Instant;

use super::{
    attempt::{Attempt, Failure},
    delivery::verdicts_of,
    keyless,
    prepare::PreparedJob,
};
use crate::{core::metadata::KnownTask, leader::peer::client::PeerError, wire::vouching::Inquiry};

/// Sifting begins once this many jobs in a row have been mostly junk, and ends with one that is not.
const JUNK_JOBS: u32 = 8;
/// How long a task goes without it after a failure. A Helper of 0.6.0 refuses every such inquiry.
const REST: Duration = Duration::from_secs(30);
/// The least time that the Helper has. The task's jobs of one report say nothing of how long a whole one takes.
const TIMEOUT: Duration = Duration::from_secs(60);
/// The most sifted jobs that are remembered of a task. Only those that end on another node or expire pile up.
const MOST_SIFTED: usize = 16_384;

/// What this node's jobs have seen of junk, in each task that has had any.
#[derive(Default)]
pub(super) struct Sieve(Mutex<BTreeMap<TaskKey, Junk>>);

#[derive(Default)]
struct Junk {
    jobs_in_a_row: u32,
    sifted: BTreeSet<JobId>,
    rests_until: Option<Instant>,
}

impl Sieve {
    pub(super) fn note_outcome(&self, task: TaskKey, outcome: &FinishJob) {
        let mut tasks = self.0.lock();
        let junk = tasks.entry(task).or_default();
        junk.sifted.remove(&outcome.id);
        if outcome.rejected().count() as u64 > outcome.aggregated() {
            junk.jobs_in_a_row = junk.jobs_in_a_row.saturating_add(1);
        } else if junk.sifted.is_empty() {
            tasks.remove(&task);
        } else {
            junk.jobs_in_a_row = 0;
        }
    }

    /// The `rest` of a sifted job needs no sifting either.
    pub(super) fn note_cut(&self, task: TaskKey, id: JobId, rest: JobId) {
        if let Some(junk) = self.0.lock().get_mut(&task).filter(|junk| junk.sifted.contains(&id)) {
            junk.sifted.insert(rest);
        }
    }

    fn note_sifted(&self, task: TaskKey, id: JobId) {
        let mut tasks = self.0.lock();
        let sifted = &mut tasks.entry(task).or_default().sifted;
        if sifted.len() >= MOST_SIFTED {
            sifted.clear();
        }
        sifted.insert(id);
    }
}

/// Whether the attempt's job is to be sifted, if it is unsent. Reports that a repair may yet save are not.
pub(super) fn is_due(attempt: &Attempt, task: &KnownTask) -> bool {
    let is_due = |junk: &Junk| {
        junk.jobs_in_a_row >= JUNK_JOBS
            && junk.rests_until <= Some(Instant::now())
            && !junk.sifted.contains(&attempt.id)
    };
    attempt.context.sieve.0.lock().get(&task.key).is_some_and(is_due) && !task.standing.is_open_to_repair()
}

/// Rejects the job's invalid reports. Returns whether it had any, in which case the others go on in a new job.
pub(super) async fn sift(
    attempt: &Attempt,
    task: &KnownTask,
    prepared: PreparedJob,
) -> Result<bool, Failure> {
    let Attempt { ref core, ref context, lane, id, .. } = *attempt;
    let Ok(rejected) = ask_helper(attempt, task, &prepared).await else {
        context.sieve.0.lock().entry(task.key).or_default().rests_until = Some(Instant::now() + REST);
        return Ok(false);
    };
    let invalid = prepared.with_own_rejections(rejected);
    if invalid.is_empty() {
        context.sieve.note_sifted(task.key, id);
        return Ok(false);
    }
    let command = SiftJob { id, invalid, rest: JobId(core.env.platform.random()) };
    if core.propose(lane, &command).await? {
        core.note_verdicts(task.key, 0, command.invalid.iter().map(|it| it.2));
        if command.invalid.len() < prepared.count() {
            context.sieve.note_sifted(task.key, command.rest);
        }
    }
    Ok(true)
}

/// The reports that the Helper would reject for good, by their places.
async fn ask_helper(
    attempt: &Attempt,
    task: &KnownTask,
    prepared: &PreparedJob,
) -> Result<Vec<(usize, Reason)>, Failure> {
    if !task.partner.is_splitsum() || prepared.sent.is_empty() {
        return Ok(Vec::new());
    }
    let keys_before = keyless::ask(attempt, task).await?;
    let inquiry = Inquiry::Sift(prepared.request.clone());
    let Decided::Rejected(rejected) =
        attempt.context.helper.inquire_anywhere(task, &inquiry, TIMEOUT.max(attempt.timeout())).await?
    else {
        return Err(PeerError::unsound("its answer has no verdicts").into());
    };
    let mut verdicts = verdicts_of(prepared, &rejected);
    keyless::spare(attempt, task, Some(keys_before), &Default::default(), prepared, &mut verdicts).await?;
    verdicts.rejected.retain(|&(_, reason)| reason != Reason::ReportTooEarly);
    Ok(verdicts.rejected)
}
