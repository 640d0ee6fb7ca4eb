//! One attempt at one aggregation job: claim, fix, verify, send and settle.
//!
//! An attempt can stop anywhere, and another can follow on any node. Nothing is sent before the job
//! is fixed in the lane, and from then on the request follows from the fixed job alone.

use std::sync::Arc;

use bytes::Bytes;
use dap::{JobId, Reason, Report, ReportId, Role, job::Init};
use state::{
    GroupId, TaskKey,
    lane::{Fix, Job, QueueKey, ReadJob, Resend, Run, Settle},
    shard::{Claim, Claimed, Expiry},
};
use verify::Leading;

pub(super) use super::deliver::Failure;
use super::{
    reply::Verdicts,
    reports::{Reader, Reports},
};
use crate::{Catalog, Node, Trouble, budget::Permit, catalog::KnownTask};

/// The version of [`Prepared::new`]. A job must be resent by the version that it was fixed for.
const ENCODING: u8 = 1;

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
            return self.settle(prepared.outcome(self.id, Verdicts::default(), false)).await;
        }
        if !is_new && !self.node.propose(self.lane, &Resend(self.id)).await? {
            return Ok(());
        }
        self.deliver(&task, prepared, was_invalid).await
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

    pub(super) async fn settle(&self, outcome: Settle) -> Result<(), Failure> {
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
pub(super) struct Prepared {
    pub leading: Leading,
    /// Each report in the request, by its place in `leading`.
    pub sent: Vec<(usize, ReportId)>,
    /// Why each of the others is not.
    rejected: Vec<Reason>,
    pub request: Bytes,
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

    /// The job's outcome, given a verdict on each report that was sent.
    pub fn outcome(self, id: JobId, verdicts: Verdicts, answered: bool) -> Settle {
        let rejected = verdicts.rejected.into_iter().map(|(_, reason)| reason).chain(self.rejected).collect();
        Settle { id, tally: self.leading.tally(&verdicts.accepted), rejected, answered }
    }
}
