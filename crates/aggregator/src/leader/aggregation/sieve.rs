//! Rejects junk in bulk, before it takes [places](super::places) in a batch.
//!
//! A batch's last place goes to one report at a time, so a flood of junk would take a job for each of its reports. Once a task's
//! jobs keep meeting junk, each unsent job is *sifted* first: its reports are verified but not counted, and the invalid ones are
//! rejected. Only a splitsum Helper [takes part](Inquiry::Sift). With others, the Leader finds only what it cannot decrypt itself.
//!
//! No invalid report can ever count, so sifting changes no sum. If it fails, the job goes the usual way.

use std::time::Duration;

use dap::{JobId, Reason};
use state::{lane::SiftJob, shard::Decided};

use super::{attempt::Attempt, delivery::verdicts_of, failure::Failure, keyless, prepare::PreparedJob};
use crate::{core::metadata::KnownTask, leader::peer::client::PeerError, wire::vouching::Inquiry};

/// The least time that the Helper has. The task's jobs of one report say nothing of how long a whole one takes.
const TIMEOUT: Duration = Duration::from_secs(60);
/// Rejects the job's invalid reports. Returns whether it had any, in which case the others go on in a new job.
pub(super) async fn sift(
    attempt: &Attempt,
    task: &KnownTask,
    prepared: PreparedJob,
) -> Result<bool, Failure> {
    let Attempt { ref core, ref context, lane, id, .. } = *attempt;
    let Ok(rejected) = ask_helper(attempt, task, &prepared).await else {
        context.sieve.note_failure(task.key);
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
