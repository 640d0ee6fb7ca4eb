//! Keeps a job from ever counting at a DAP-09 Helper of other software, or finds that it has.
//!
//! Under DAP-09 a Helper must refuse a second body for a job's ID. So before the Leader changes a job, it puts a *fence*
//! under that ID: a small job of one junk report. If the Helper has the real job, it answers 409. If it takes the fence,
//! it will never take the job.
//!
//! 0.4.0 gets no fence. It claims a job's report IDs before it takes the job's own, so a fence that overtook a send would
//! leave those reports to be called replays. But it refuses no test, so while tests are refused no job is changed.

use std::sync::Arc;

use dap::{JobId, JobNaming, ReportId, job::decode_response};
use state::lane::{FinishJob, Job, Resend, Retry};

use super::{
    attempt::{Attempt, Failure},
    held::latest_bucket,
};
use crate::{
    core::metadata::KnownTask,
    leader::peer::{
        client::{Call, PeerError, Purpose},
        prober::Finding,
    },
    test_job,
};

/// The fence of one job. Its bytes follow from the stored job, so any attempt can send it again.
pub(super) struct Fence<'a> {
    pub attempt: &'a Attempt,
    pub task: &'a Arc<KnownTask>,
    pub job: &'a Job,
}

impl Fence<'_> {
    /// Fails unless the job may be changed, as far as a fence can show. A job that the Helper has is put in doubt.
    pub(super) async fn put_up(&self) -> Result<(), Failure> {
        let finding = self.finding().await?;
        if finding.is_barred() {
            // A task that works is not otherwise tested again.
            self.attempt.context.contacts.of(self.task).doubt();
            return Err(Failure::Barred);
        }
        if finding.is_of_splitsum() {
            // That finding may be from before a proxy began to refuse everything.
            let prober = self.attempt.prober(self.task)?;
            prober.client.at_any_address(self.task, |base| prober.send_padded(base, 0)).await.0.outcome?;
        }
        if !self.is_possible(&finding) {
            return Ok(());
        }
        match self.send(0).await {
            Err(error) if error.is_conflict() => {
                self.attempt.core.propose(self.attempt.lane, &Resend(self.attempt.id)).await?;
                Err(Failure::Counted)
            }
            // A Helper that refuses a whole job for one report may refuse this one too.
            Err(error) if !error.is_invalid_body() => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Follows a 409 for the job itself, as when an attempt has stopped between its fence and its change. If the Helper
    /// takes the fence and no other body, the job's reports go into a new job. Returns whether they have.
    pub(super) async fn get_around(&self) -> Result<bool, Failure> {
        let is_up = self.is_possible(&self.finding().await?)
            && self.send(0).await.is_ok()
            && self.send(1).await.is_err_and(|error| error.is_conflict());
        if is_up {
            let Attempt { ref core, id, .. } = *self.attempt;
            let (positions, at) = (self.job.members().collect(), core.metadata_and_time()?.1);
            let retry = Some(Retry { id: JobId(core.env.platform.random()), positions, at });
            self.attempt
                .finish(FinishJob { id, buckets: Default::default(), retry, answered: false })
                .await?;
        }
        Ok(is_up)
    }

    async fn finding(&self) -> Result<Finding, Failure> {
        let Self { attempt, task, .. } = *self;
        Ok(attempt.context.contacts.of(task).finding(attempt.prober(task)?).await?)
    }

    /// A Helper that has shown no sign of splitsum is fenced, even if its test was refused.
    fn is_possible(&self, finding: &Finding) -> bool {
        self.task.dap().draft.rules().job_naming == JobNaming::ByRequester
            && !finding.is_of_splitsum()
            && !finding.is_barred()
    }

    async fn send(&self, variant: u8) -> Result<(), PeerError> {
        let Self { attempt, task, job } = *self;
        // A Helper may forget a job together with its latest report.
        let time = task.dap().start_of(job.stretches.iter().map(latest_bucket).max().unwrap_or_default());
        let report = ReportId(attempt.id.0);
        let body = test_job::of_junk(task.dap(), report, time, &[variant]);
        let (call, helper) =
            (Call::job(task, attempt.id, body.into(), attempt.timeout()), &attempt.context.helper);
        let reply =
            helper.at_any_address(task, |base| call.send_to(helper, base, Purpose::Real)).await.0.outcome?;
        match decode_response(task.dap(), reply.body()).as_deref() {
            Ok(&[(id, _)]) if id == report => Ok(()),
            _ => Err(PeerError::unavailable("its reply does not answer the job's fence")),
        }
    }
}
