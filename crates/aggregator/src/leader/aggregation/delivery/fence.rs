//! Keeps a job from ever counting at a DAP-09 Helper of other software, or finds that it has arrived.
//!
//! Under DAP-09 a Helper must refuse a second body for a job's ID. So before the Leader changes a job, it puts a *fence*
//! under that ID: a small job of one junk report. If the Helper takes the fence, it will never take the job.

use dap::{ReportId, job::decode_response};
use state::lane::Job;

use crate::{
    core::metadata::KnownTask,
    leader::{
        aggregation::{attempt::Attempt, held::latest_bucket},
        peer::client::{Call, PeerError},
    },
    wire::test_job,
};

/// Sends the job's fence or, as another `variant`, another body under the same ID. The bytes follow from the stored job, so
/// any attempt can send them again.
pub(super) async fn send(
    attempt: &Attempt,
    task: &KnownTask,
    job: &Job,
    variant: u8,
) -> Result<(), PeerError> {
    // A Helper may forget a job together with its latest report.
    let time = task.dap().start_of(job.stretches.iter().map(latest_bucket).max().unwrap_or_default());
    let report = ReportId(attempt.id.0);
    let body = test_job::of_junk(task.dap(), report, time, &[variant]);
    let reply =
        Call::job(task, attempt.id, body.into(), attempt.timeout()).send(&attempt.context.helper).await?;
    match decode_response(task.dap(), reply.body()).as_deref() {
        Ok(&[(id, _)]) if id == report => Ok(()),
        _ => Err(PeerError::unsound("its reply does not answer the job's fence")),
    }
}
