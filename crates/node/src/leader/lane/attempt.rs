//! One attempt at one aggregation job: claim, fix, verify, send and settle.
//!
//! An attempt can stop anywhere, and another can follow on any node. Nothing is sent before the job
//! is fixed in the lane, and from then on the request follows from the fixed job alone.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use dap::{
    Draft, JobId, Media, ProblemType, Reason, Report, ReportId, Role,
    job::{Answer, Init},
};
use futures::future::try_join_all;
use http::Method;
use state::{
    GroupId, TaskKey,
    lane::{Fix, Halve, Job, NoteInvalid, NoteRefusal, QueueKey, ReadAccepted, ReadJob, Resend, Run, Settle},
    shard::{Claim, Claimed, Expiry},
};
use verify::Leading;

use super::reports::{Reader, Reports};
use crate::{
    AlarmKind, Catalog, Node, Trouble,
    budget::Permit,
    catalog::KnownTask,
    leader::peer::{Call, Called, PeerError},
};

/// The version of [`Prepared::new`]. A job must be resent by the version that it was fixed for.
const ENCODING: u8 = 1;
/// Doubles with each failure, so that a slow Helper gets the time it needs.
const FIRST_TIMEOUT: Duration = Duration::from_secs(5);
const RESEND_REFUSED_AFTER: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error(transparent)]
    Own(#[from] Trouble),
    #[error("the Helper: {0}")]
    Peer(#[from] PeerError),
}

impl Failure {
    /// The least time before any job of the task is sent.
    pub fn task_wait(&self) -> Duration {
        match self {
            Self::Peer(PeerError::Unavailable { retry_after: Some(wait), .. }) => *wait,
            _ => Duration::ZERO,
        }
    }

    /// The least time before this job is sent again.
    pub fn job_wait(&self) -> Duration {
        if self.is_refusal() { RESEND_REFUSED_AFTER } else { Duration::ZERO }
    }

    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Peer(PeerError::Refused(_)))
    }
}

pub(super) struct Attempt {
    pub node: Arc<Node>,
    pub lane: GroupId,
    pub reader: Arc<Reader>,
    pub task: TaskKey,
    pub id: JobId,
    /// Of earlier attempts at this job.
    pub failures: u32,
    /// Work that is handed to another thread holds this too, since it outlives a cancelled attempt.
    pub memory: Arc<Permit>,
}

impl Attempt {
    /// Makes the job of `runs` if they are given, and otherwise takes up the open job.
    pub async fn run(&self, runs: Option<(QueueKey, Vec<Run>)>) -> Result<(), Failure> {
        let task = self.node.task(self.task).await?;
        let is_new = runs.is_some();
        let fixed = match runs {
            Some((queue, runs)) => self.fix(&task, queue, runs).await?,
            None => self.recall(&task).await?,
        };
        let Some(fixed) = fixed else { return Ok(()) };
        let (was_invalid, known, memory) =
            (fixed.job.was_called_invalid(), task.clone(), self.memory.clone());
        let shift = self.node.shifts.take(self.task).await;
        let prepared = self.node.verify(shift, move || Prepared::new(&known, &fixed, memory)).await;
        if prepared.sent.is_empty() {
            return self.settle(prepared.outcome(self.id, &[], Vec::new(), false)).await;
        }
        if !is_new && !self.node.propose(self.lane, &Resend(self.id)).await? {
            return Ok(());
        }
        let Called { outcome, may_have_acted } = self.send(&task, &prepared).await;
        let outcome = match outcome {
            Ok(response) => self.judge(&task, prepared, response).await,
            Err(PeerError::Refused(problem)) if problem.is(ProblemType::InvalidMessage) => {
                self.narrow_down(prepared, was_invalid, PeerError::Refused(problem)).await
            }
            Err(error @ PeerError::Refused(_)) => {
                self.node.propose(self.lane, &NoteRefusal { id: self.id, may_have_acted }).await?;
                Err(error.into())
            }
            Err(error) => Err(error.into()),
        };
        if let Err(Failure::Peer(error)) = &outcome {
            let kind = match error {
                PeerError::Refused(_) => AlarmKind::JobRefused,
                PeerError::Unavailable { .. } => AlarmKind::HelperUnavailable,
            };
            self.node.alarms.raise(
                kind,
                Some(&task.dap().name),
                format!("job {} of {}: {error}", self.id, self.lane),
            );
        }
        outcome
    }

    async fn fix(&self, task: &KnownTask, queue: QueueKey, runs: Vec<Run>) -> Result<Option<Fixed>, Trouble> {
        let reports = self.reader.load(&self.node, queue, &runs).await?;
        let decoded = reports.decode(task.dap());
        let catalog = self.catalog_for(&decoded).await?;
        let expiry = Expiry::at(task.settings.remembers_until(queue.bucket));
        let owners = reports.0.iter().flat_map(|section| {
            let first = catalog.hasher.copy(self.lane, section.origin);
            (0..section.count).map(move |position| first.wrapping_add(position.into()))
        });
        let keys = decoded.iter().map(|report| catalog.hasher.report(task.key, report.metadata.id));
        let claims = keys.zip(owners).map(|(key, owner)| Claim { key, owner, expiry }).collect();
        drop(decoded);
        let outcomes = self.node.claim(task, claims).await?;
        let lost = (0..).zip(outcomes).filter(|(_, claimed)| *claimed != Claimed::Won).collect();
        let job = self
            .node
            .dispatch(self.lane, &Fix { id: self.id, queue, runs, lost, encoding: ENCODING })
            .await?;
        Ok(job.map(|job| Fixed { job, reports, catalog }))
    }

    async fn recall(&self, task: &KnownTask) -> Result<Option<Fixed>, Trouble> {
        // A job that was halved or settled elsewhere must not be sent from a replica that is behind.
        let Some(job) = self.node.read(self.lane, &ReadJob(self.id)).await? else { return Ok(None) };
        if job.encoding != ENCODING {
            return Err(Trouble::local("a newer version of splitsum fixed this job"));
        }
        let reports = self.reader.load(&self.node, job.queue, &job.runs).await?;
        let catalog = self.catalog_for(&reports.decode(task.dap())).await?;
        Ok(Some(Fixed { job, reports, catalog }))
    }

    async fn catalog_for(&self, reports: &[Report<'_>]) -> Result<Arc<Catalog>, Trouble> {
        self.node.catalog_for_keys(reports.iter().map(|report| report.leader_share.config_id)).await
    }

    async fn send(&self, task: &KnownTask, prepared: &Prepared) -> Called {
        let (method, resource) = match task.dap().draft {
            Draft::V09 => (Method::PUT, format!("aggregation_jobs/{}", self.id)),
            Draft::V18 => (Method::POST, "aggregation_jobs".into()),
        };
        let (body, timeout) = (prepared.request.clone(), FIRST_TIMEOUT * (1 << self.failures.min(4)));
        Call { task, method, resource, media: Media::JobRequest, body, timeout }.make(&self.node).await
    }

    async fn judge(&self, task: &KnownTask, prepared: Prepared, response: Bytes) -> Result<(), Failure> {
        let (draft, id, bytes) = (task.dap().draft, self.id, prepared.sent.len() * task.verifier.work());
        let (outcome, disagreements) =
            self.node.add_up(bytes, move || prepared.judge(draft, id, &response)).await?;
        if disagreements > 0 {
            let detail =
                format!("job {id}: {disagreements} answers cannot be right, so the batch may not match");
            self.node.alarms.raise(AlarmKind::HelperDisagrees, Some(&task.dap().name), detail);
        }
        self.settle(outcome).await
    }

    /// The Helper called the bytes invalid, so it has counted none of them and never will.
    async fn narrow_down(
        &self,
        prepared: Prepared,
        was_invalid: bool,
        refusal: PeerError,
    ) -> Result<(), Failure> {
        let is_alone = prepared.sent.len() == 1;
        let others_pass = (is_alone || !was_invalid) && self.note_invalid().await?;
        if !is_alone {
            let halves = [(); 2].map(|()| JobId(self.node.world.platform.random()));
            self.node.propose(self.lane, &Halve { id: self.id, halves, even_in_doubt: true }).await?;
            Ok(())
        } else if others_pass {
            self.settle(prepared.outcome(self.id, &[], vec![Reason::InvalidMessage], false)).await
        } else {
            Err(refusal.into())
        }
    }

    /// Returns whether the Helper has accepted a job of the task, in any lane, since this one's first refusal.
    async fn note_invalid(&self) -> Result<bool, Trouble> {
        let (lanes, query) =
            (Vec::from_iter(self.node.refresh().await?.view.placement.lanes()), ReadAccepted(self.task));
        let counts = try_join_all(lanes.into_iter().map(|lane| self.node.read(lane, &query))).await?;
        self.node.propose(self.lane, &NoteInvalid { id: self.id, accepted: counts.into_iter().sum() }).await
    }

    async fn settle(&self, outcome: Settle) -> Result<(), Failure> {
        if self.node.dispatch(self.lane, &outcome).await? {
            self.node.metrics.jobs_finished.inc();
            self.node.metrics.reports_aggregated.inc_by(outcome.tally.count);
            self.node.metrics.reports_rejected.inc_by(outcome.rejected.len() as u64);
        }
        Ok(())
    }
}

/// All that a job's request follows from, besides its task.
struct Fixed {
    job: Job,
    reports: Reports,
    catalog: Arc<Catalog>,
}

/// A job whose verification the Leader has begun. Its shares exist only here, in memory.
struct Prepared {
    leading: Leading,
    /// Each report in the request, by its place in `leading`.
    sent: Vec<(usize, ReportId)>,
    /// Why each of the others is not.
    rejected: Vec<Reason>,
    request: Bytes,
    _memory: Arc<Permit>,
}

impl Prepared {
    fn new(task: &KnownTask, Fixed { job, reports, catalog }: &Fixed, _memory: Arc<Permit>) -> Self {
        let all = reports.decode(task.dap());
        let members: Vec<&Report<'_>> = job.members().map(|position| &all[position as usize]).collect();
        let shares: Vec<_> = members.iter().map(|report| report.share(Role::Leader)).collect();
        let leading = task.verifier.lead(&catalog.keys, &shares);
        let (mut sent, mut inits, mut rejected) = (Vec::new(), Vec::new(), Vec::new());
        for (at, report) in members.iter().enumerate() {
            match leading.message(at) {
                Ok(message) => {
                    sent.push((at, report.metadata.id));
                    inits.push(Init { share: report.share(Role::Helper), message });
                }
                Err(reason) => rejected.push(reason),
            }
        }
        let request = dap::job::encode_request(task.dap().draft, &inits).into();
        Self { leading, sent, rejected, request, _memory }
    }

    /// The job's outcome, and how many answers an honest Helper that follows our checks would not have given.
    fn judge(self, draft: Draft, id: JobId, response: &[u8]) -> Result<(Settle, usize), PeerError> {
        let answers = dap::job::decode_response(draft, response).map_err(PeerError::unavailable)?;
        let (mut accepted, mut rejected, mut disagreements) = (Vec::new(), Vec::new(), 0);
        for (place, &(at, id)) in self.sent.iter().enumerate() {
            let answer =
                answers.get(place).filter(|(other, _)| *other == id && answers.len() == self.sent.len());
            match answer.map(|(_, answer)| *answer) {
                Some(Answer::Continue(message)) if self.leading.confirms(at, message) => accepted.push(at),
                Some(Answer::Reject(reason)) => rejected.push(reason),
                Some(Answer::RejectOther(_)) => rejected.push(Reason::ReportDropped),
                other => {
                    rejected.push(if other.is_some() {
                        Reason::VdafVerifyError
                    } else {
                        Reason::ReportDropped
                    });
                    disagreements += 1;
                }
            }
        }
        Ok((self.outcome(id, &accepted, rejected, true), disagreements))
    }

    fn outcome(self, id: JobId, accepted: &[usize], mut rejected: Vec<Reason>, answered: bool) -> Settle {
        rejected.extend(self.rejected);
        Settle { id, tally: self.leading.tally(accepted), rejected, answered }
    }
}
