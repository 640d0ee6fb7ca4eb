//! Keeps a job from ever counting at a DAP-09 Helper of other software, or finds that it has arrived.
//!
//! Under DAP-09 a Helper must refuse a second body for a job's ID. So before the Leader changes a job, it puts a *fence*
//! under that ID: a small job of one junk report. If the Helper takes the fence, it will never take the job.

use dap::{JobId, ReportId, Time, job::decode_response};
use state::lane::Job;

use crate::{
    core::metadata::KnownTask,
    leader::{
        aggregation::{attempt::Attempt, held::latest_bucket},
        peer::client::{Call, PeerError},
    },
    wire::{
        test_job,
        vouching::{Digest, JobName},
    },
};

/// The timestamp and the request of a job's fence or, as another `variant`, of another body under the same ID. They follow from the
/// stored job, so any attempt can make them again.
fn request(id: JobId, task: &KnownTask, job: &Job, variant: u8) -> (Time, Vec<u8>) {
    // A Helper may forget a job together with its latest report.
    let time = task.dap().start_of(job.stretches.iter().map(latest_bucket).max().unwrap_or_default());
    (time, test_job::of_junk(task.dap(), ReportId(id.0), time, &[variant]))
}

/// What an inquiry calls the job's fence.
pub(super) fn name(id: JobId, task: &KnownTask, job: &Job) -> JobName {
    let (latest, body) = request(id, task, job, 0);
    JobName { id: Some(id), digest: Digest::of(&body), latest }
}

/// Sends such a [`request`].
pub(super) async fn send(
    attempt: &Attempt,
    task: &KnownTask,
    job: &Job,
    variant: u8,
) -> Result<(), PeerError> {
    let (_, body) = request(attempt.id, task, job, variant);
    let reply =
        Call::job(task, attempt.id, body.into(), attempt.timeout()).send(&attempt.context.helper).await?;
    match decode_response(task.dap(), reply.body()).as_deref() {
        Ok(&[(id, _)]) if id.0 == attempt.id.0 => Ok(()),
        _ => Err(PeerError::unsound("its reply does not answer the job's fence")),
    }
}
