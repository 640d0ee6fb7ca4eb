//! One attempt at one aggregation job: claim, fix, verify, send and settle.
//!
//! An attempt can stop anywhere, and another can follow on any node. Nothing is sent before the job
//! is fixed in the lane, and from then on the request follows from the fixed job alone.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use crypto::Leading;
use dap::{Bucket, JobId, Reason, Report, ReportId, Role, Time, job::Init};
use state::{
    GroupId, TaskKey,
    lane::{BucketOutcome, CreateJob, FinishJob, Job, Resend, Retry, Stretch},
    shard::{Claim, Claimed, Expiry},
};

pub(super) use super::deliver::Failure;
use super::{
    mistyped::urls_of_clients,
    reply::Verdicts,
    reports::{Reader, Reports},
    requests::Replica,
    retry::{Filler, RetryPolicy},
};
use crate::{MetadataCache, Node, TransientError, budget::Permit, cache::KnownTask};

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
    /// Makes the job of `stretches` if they are given, and otherwise takes up the open job.
    pub async fn run(&self, stretches: Option<Vec<Stretch>>) -> Result<(), Failure> {
        let task = self.node.task(self.task).await?;
        let clearance = self.clearance(&task).await?;
        // Whether the lane has counted the send that this attempt may make.
        let (fixed, is_counted) = match stretches {
            Some(stretches) => {
                let expects_send = self.expects_send(&task, &stretches, &clearance).await?;
                (self.fix(&task, stretches, expects_send).await?, expects_send)
            }
            None => (self.recall(&task).await?, false),
        };
        let Some(fixed) = fixed else { return Ok(()) };
        if !self.may_send(&task, &fixed.job, is_counted, clearance).await? {
            return Ok(());
        }
        let (was_invalid, known, memory) =
            (fixed.job.was_called_invalid(), task.clone(), self.memory.clone());
        let (id, retries) = (self.id, RetryPolicy::new(&self.node, &fixed.cache, &task, &fixed.job)?);
        let shift = self.node.shifts.take(self.task).await;
        let prepared =
            self.node.verify(shift, move || Prepared::new(&known, id, &fixed, retries, memory)).await;
        if prepared.sent.is_empty() {
            if let Some(urls) = prepared.urls_of_clients.clone() {
                self.hold_for_repair(&task, urls, is_counted).await?;
            }
            return self.settle(prepared.outcome(self.id, Verdicts::default(), false)).await;
        }
        if !is_counted && !self.node.propose(self.lane, &Resend(self.id)).await? {
            return Ok(());
        }
        self.deliver(&task, prepared, was_invalid).await
    }

    async fn fix(
        &self,
        task: &KnownTask,
        stretches: Vec<Stretch>,
        expects_send: bool,
    ) -> Result<Option<Fixed>, TransientError> {
        let reports = self.reader.load(&self.node, task.key, &stretches).await?;
        let decoded = reports.decode(task.dap());
        let cache = self.cache_for(&decoded).await?;
        let copies = reports.0.iter().flat_map(|section| {
            let first = cache.hasher.copy(self.lane, section.origin);
            let expiry = Expiry::at(task.settings.remembers_until(section.key.bucket));
            (0..section.count).map(move |position| (first.wrapping_add(position.into()), expiry))
        });
        let keys = decoded.iter().map(|report| cache.hasher.report(task.key, report.metadata.id));
        let claims = keys.zip(copies).map(|(key, (owner, expiry))| Claim { key, owner, expiry }).collect();
        drop(decoded);
        let outcomes = (0..).zip(reports.buckets()).zip(self.node.claim(task, claims).await?);
        let lost = outcomes.filter(|(_, claimed)| *claimed != Claimed::Won);
        let lost = lost.map(|((position, bucket), claimed)| (position, bucket, claimed)).collect();
        let fix = CreateJob { id: self.id, task: task.key, stretches, lost, encoding: ENCODING };
        let job = self.node.fix_job(self.lane, &fix, expects_send).await?;
        Ok(job.map(|job| Fixed { job, reports, cache }))
    }

    async fn recall(&self, task: &KnownTask) -> Result<Option<Fixed>, TransientError> {
        // A job that was halved or settled elsewhere must not be sent from a replica that is behind.
        let Some(job) = self.open_job().await? else { return Ok(None) };
        if job.encoding != ENCODING {
            return Err(TransientError::local("a newer version of splitsum fixed this job"));
        }
        let reports = self.reader.load(&self.node, job.task, &job.stretches).await?;
        let cache = self.cache_for(&reports.decode(task.dap())).await?;
        Ok(Some(Fixed { job, reports, cache }))
    }

    /// The job as the lane has it now, unless it is no longer open.
    pub(super) async fn open_job(&self) -> Result<Option<Job>, TransientError> {
        self.node.open_job(Replica::Current, self.lane, self.id).await
    }

    async fn cache_for(&self, reports: &[Report<'_>]) -> Result<Arc<MetadataCache>, TransientError> {
        self.node.cache_for_keys(reports.iter().map(|report| report.leader_share.config_id)).await
    }

    pub(super) async fn settle(&self, outcome: FinishJob) -> Result<(), Failure> {
        if self.node.settle_job(self.lane, &outcome).await? {
            self.node.metrics.jobs_finished.inc();
            self.node.note_verdicts(self.task, outcome.aggregated(), outcome.rejected());
        }
        Ok(())
    }
}

/// All that a job's request follows from, besides its task.
struct Fixed {
    job: Job,
    reports: Reports,
    cache: Arc<MetadataCache>,
}

/// One report of a job.
struct Member {
    position: u32,
    bucket: Bucket,
    time: Time,
}

/// A job whose verification the Leader has begun. Its shares exist only here, in memory.
pub(super) struct Prepared {
    pub leading: Leading,
    /// The job's reports, in the order of their places in `leading`.
    members: Vec<Member>,
    /// Each of them that is in the request, by its place.
    pub sent: Vec<(usize, ReportId)>,
    /// Why each of the others is not.
    rejected: Vec<(usize, Reason)>,
    /// The ID of the [`Filler`] that ends the request, if one does.
    pub filler: Option<ReportId>,
    pub request: Bytes,
    /// The [other URLs](super::mistyped) that the reports were made for, if that is why none is sent.
    urls_of_clients: Option<String>,
    retries: RetryPolicy,
    _memory: Arc<Permit>,
}

impl Prepared {
    fn new(task: &KnownTask, id: JobId, fixed: &Fixed, retries: RetryPolicy, _memory: Arc<Permit>) -> Self {
        let Fixed { job, reports, cache } = fixed;
        let (all, buckets) = (reports.decode(task.dap()), Vec::from_iter(reports.buckets()));
        let member = |position| {
            let (bucket, time) = (buckets[position as usize], all[position as usize].metadata.time);
            Member { position, bucket, time }
        };
        let members: Vec<_> = job.members().map(member).collect();
        let reports = members.iter().map(|member| &all[member.position as usize]);
        let shares: Vec<_> = reports.clone().map(|report| report.share(Role::Leader)).collect();
        let leading = task.verifier.lead(&cache.keys, &shares);
        let filler = Filler::of(task.dap(), id, job);
        let (mut sent, mut inits, mut rejected) = (Vec::new(), Vec::new(), Vec::new());
        for (at, report) in reports.enumerate() {
            match leading.message(at) {
                Ok(message) => {
                    sent.push((at, report.metadata.id));
                    inits.push(Init { share: report.share(Role::Helper), message });
                }
                Err(reason) => rejected.push((at, reason)),
            }
        }
        inits.extend(filler.as_ref().zip(inits.first().copied()).map(|(filler, model)| filler.init(model)));
        let request = dap::job::encode_request(task.dap().draft, &inits).into();
        let filler = filler.map(|filler| filler.id);
        let urls_of_clients = if sent.is_empty() { urls_of_clients(task, &cache.keys, &all) } else { None };
        Self { leading, members, sent, rejected, filler, request, urls_of_clients, retries, _memory }
    }

    /// The job's outcome, given a verdict on each report that was sent.
    pub fn outcome(self, id: JobId, verdicts: Verdicts, answered: bool) -> FinishJob {
        let mut accepted = BTreeMap::<Bucket, Vec<usize>>::new();
        for at in verdicts.accepted {
            accepted.entry(self.members[at].bucket).or_default().push(at);
        }
        let sum = |places: Vec<_>| BucketOutcome {
            aggregation: self.leading.aggregation(&places),
            rejected: Vec::new(),
        };
        let mut buckets =
            BTreeMap::from_iter(accepted.into_iter().map(|(bucket, places)| (bucket, sum(places))));
        let (mut positions, mut latest) = (Vec::new(), Time(0));
        for (at, reason) in verdicts.rejected.into_iter().chain(self.rejected) {
            let Member { position, bucket, time } = self.members[at];
            if self.retries.retries(reason, bucket) {
                positions.push(position);
                latest = latest.max(time);
            } else {
                buckets.entry(bucket).or_default().rejected.push(reason);
            }
        }
        positions.sort_unstable();
        let retry = Retry { id: self.retries.successor, positions, at: self.retries.send_at(latest) };
        FinishJob { id, buckets, retry: Some(retry).filter(|retry| !retry.positions.is_empty()), answered }
    }
}
