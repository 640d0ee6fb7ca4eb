//! Asks a Helper that [vouches](crate::wire::vouching) what has become of a job, and has it cancel one.

use dap::{JobNaming, Reason};
use state::{lane::Job, shard::Decided};

use super::fence;
use crate::{
    core::metadata::KnownTask,
    leader::{
        aggregation::{
            attempt::Attempt,
            prepare::{PreparedJob, Verdicts},
        },
        peer::client::PeerError,
    },
    wire::vouching::{Ask, Digest, Inquiry, JobName, Outcome},
};

/// The most that one report adds to a cancellation: its ID and its timestamp.
const CANCELLED_REPORT_BYTES: usize = 16 + 10;

/// The inquiries about one job.
pub(super) struct Inquirer<'a> {
    pub attempt: &'a Attempt,
    pub task: &'a KnownTask,
    pub job: &'a Job,
    pub prepared: &'a PreparedJob,
}

impl Inquirer<'_> {
    fn name(&self) -> JobName {
        let id =
            (self.task.dap().draft.rules().job_naming == JobNaming::ByRequester).then_some(self.attempt.id);
        let latest = self.prepared.sent_reports().map(|(_, time)| time).max().unwrap_or_default();
        JobName { id, digest: Digest::of(&self.prepared.request), latest }
    }

    async fn ask(&self, job: JobName, ask: Ask) -> Result<Outcome, PeerError> {
        let Self { attempt, task, .. } = *self;
        attempt.context.helper.inquire_anywhere(task, &Inquiry::Job(job, ask), attempt.timeout()).await
    }

    /// The same for this job. One that has found another request under its ID can never count, and is as good as cancelled if that is
    /// its [`fence`]. Any other may have counted some of its reports, so that the sums would differ.
    ///
    /// A selected job must risk that, since `recover` may have lost its places or its cut. The Helper then rejects in any later job the
    /// reports that the first request has counted.
    async fn ask_about(&self, name: JobName, ask: Ask) -> Result<Outcome, PeerError> {
        let outcome = self.ask(name, ask).await?;
        let is_shut_out = outcome == Outcome::Decided(Decided::OtherBody)
            && (self.task.dap().is_leader_selected()
                || self.has_id(fence::name(self.attempt.id, self.task, self.job)).await?);
        Ok(if is_shut_out { Outcome::Cancelled { holds_ids: true } } else { outcome })
    }

    /// Whether this is the request that has taken its ID, given that one has.
    async fn has_id(&self, name: JobName) -> Result<bool, PeerError> {
        Ok(matches!(
            self.ask(name, Ask::Outcome).await?,
            Outcome::Begun | Outcome::Decided(Decided::Rejected(_))
        ))
    }

    pub(super) async fn outcome(&self) -> Result<Outcome, PeerError> {
        self.ask_about(self.name(), Ask::Outcome).await
    }

    /// Cancels the job, unless it has verdicts. It then frees the job's IDs, in requests of about `bytes`.
    pub(super) async fn cancel(&self, bytes: usize) -> Result<Outcome, PeerError> {
        let name = self.name();
        let outcome = self.ask_about(name, Ask::Cancel(Vec::new())).await?;
        if outcome == (Outcome::Cancelled { holds_ids: true }) {
            let reports = Vec::from_iter(self.prepared.sent_reports());
            for some in reports.chunks(bytes.div_ceil(CANCELLED_REPORT_BYTES).max(1)) {
                self.ask(name, Ask::Cancel(some.into())).await?;
            }
        }
        Ok(outcome)
    }
}

/// The verdicts on `prepared`, given the positions in its request that the Helper has `rejected`.
pub(in super::super) fn verdicts_of(prepared: &PreparedJob, rejected: &[(u32, Reason)]) -> Verdicts {
    let mut verdicts = Verdicts::default();
    for (position, &(at, _)) in (0..).zip(&prepared.sent) {
        match rejected
            .binary_search_by_key(&position, |&(position, _)| position)
            .map(|found| rejected[found].1)
        {
            Ok(Reason::TaskNotStarted) => verdicts.rejected.push((at, Reason::ReportTooEarly)),
            Ok(reason) => verdicts.rejected.push((at, reason)),
            Err(_) => verdicts.accepted.push(at),
        }
    }
    verdicts
}
