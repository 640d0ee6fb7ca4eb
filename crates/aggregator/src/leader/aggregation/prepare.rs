//! The Leader's computation for one job: the request for the Helper, and the sums that follow from its response.
//!
//! Nothing here does I/O, and the same job always gives the same request.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use bytes::Bytes;
use crypto::{Leading, Verifier, hpke::Keyring};
use dap::{
    BatchNumber, Bucket, JobId, Reason, Report, ReportId, Role, Task, Time,
    job::{Answer, Init},
};
use state::{
    control::Places,
    lane::{BucketOutcome, FinishJob, Job, Retry},
};

use super::retry::{Filler, RetryPolicy};
use crate::{
    core::metadata::{KnownTask, MetadataCache},
    leader::log_reader::Reports,
    leader::peer::client::PeerError,
    limits::job_memory::JobPermit,
};

/// An open job with its reports and keys: all that its request follows from, besides its task.
pub(super) struct LoadedJob {
    pub job: Job,
    pub reports: Reports,
    pub cache: Arc<MetadataCache>,
    /// Its batch, if the Leader selects that.
    pub places: Option<Places>,
}

/// All that a [`PreparedJob`] is made from.
pub(super) struct Unprepared {
    pub task: Arc<KnownTask>,
    pub id: JobId,
    pub loaded: LoadedJob,
    pub retries: RetryPolicy,
}

/// One report of a job.
struct Member {
    position: u32,
    bucket: Bucket,
    time: Time,
    helper_key: u8,
}

/// A job whose verification the Leader has begun. Its shares exist only here, in memory.
pub(super) struct PreparedJob {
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
    pub batch: Option<BatchNumber>,
    /// The [other URLs](urls_of_clients) that the reports were made for, if that is why none is sent.
    pub urls_of_clients: Option<String>,
    retries: RetryPolicy,
    _memory: Arc<JobPermit>,
}

impl PreparedJob {
    /// Decrypts the Leader's share of each report, begins its verification, and encodes the request.
    pub(super) fn of_all(jobs: &[Unprepared], memory: &Arc<JobPermit>) -> Vec<Self> {
        let mut prepared = Vec::with_capacity(jobs.len());
        for jobs in jobs.chunk_by(|a, b| Arc::ptr_eq(&a.loaded.cache, &b.loaded.cache)) {
            let reports = Vec::from_iter(jobs.iter().map(|it| it.loaded.reports.decode(it.task.dap())));
            let shares = Vec::from_iter(jobs.iter().zip(&reports).map(|(it, all)| {
                Vec::from_iter(
                    it.loaded.job.members().map(|position| all[position as usize].share(Role::Leader)),
                )
            }));
            let work = Vec::from_iter(
                jobs.iter().zip(&shares).map(|(it, shares)| (&**it.task.verifier, &shares[..])),
            );
            let leading = Verifier::lead_many(&jobs[0].loaded.cache.keys, &work);
            let each = jobs.iter().zip(&reports).zip(leading);
            prepared.extend(each.map(|((job, all), leading)| Self::new(job, all, leading, memory.clone())));
        }
        prepared
    }

    fn new(job: &Unprepared, all: &[Report<'_>], leading: Leading, _memory: Arc<JobPermit>) -> Self {
        let &Unprepared {
            ref task,
            id,
            loaded: LoadedJob { ref job, ref reports, ref cache, places },
            ref retries,
        } = job;
        let retries = retries.clone();
        let buckets = Vec::from_iter(reports.buckets());
        let member = |position| {
            let bucket = buckets[position as usize];
            let time = all[position as usize].metadata.time;
            Member { position, bucket, time, helper_key: all[position as usize].helper_share.config_id }
        };
        let members: Vec<_> = job.members().map(member).collect();
        let reports = members.iter().map(|member| &all[member.position as usize]);
        let filler = Filler::of(task.dap(), id, job);
        let mut sent = Vec::new();
        let mut inits = Vec::new();
        let mut rejected = Vec::new();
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
        let request = dap::job::encode_request_for(task.dap(), places.map(|it| it.id), &inits).into();
        let batch = places.map(|it| it.batch);
        let filler = filler.map(|filler| filler.id);
        let urls_of_clients = if sent.is_empty() { urls_of_clients(task, &cache.keys, all) } else { None };
        Self { leading, members, sent, rejected, filler, request, batch, urls_of_clients, retries, _memory }
    }

    /// The ID and the timestamp of each report that is in the request.
    pub(super) fn sent_reports(&self) -> impl Iterator<Item = (ReportId, Time)> {
        self.sent.iter().map(|&(at, id)| (id, self.members[at].time))
    }

    /// The ID of the Helper's key that the report at this place is for.
    pub(super) fn helper_key_of(&self, at: usize) -> u8 {
        self.members[at].helper_key
    }

    /// The timestamp of the report at this place.
    pub(super) fn time_of(&self, at: usize) -> Time {
        self.members[at].time
    }

    /// Has the reports that the Helper rejected as being from before its `start` sent again, like those that are too early.
    pub(super) fn retry_before(&self, start: Time, verdicts: &mut Verdicts) {
        for (at, reason) in &mut verdicts.rejected {
            if self.members[*at].time < start {
                *reason = Reason::ReportTooEarly;
            }
        }
    }

    /// How many reports it has, sent or not.
    pub(super) fn count(&self) -> usize {
        self.members.len()
    }

    /// The position, bucket and reason of each report that the Helper has `rejected` or that is not sent, in order.
    pub(super) fn with_own_rejections(
        &self,
        mut rejected: Vec<(usize, Reason)>,
    ) -> Vec<(u32, Bucket, Reason)> {
        rejected.extend(&self.rejected);
        rejected.sort_unstable_by_key(|&(at, _)| at);
        rejected
            .into_iter()
            .map(|(at, reason)| (self.members[at].position, self.members[at].bucket, reason))
            .collect()
    }

    /// The job's outcome, given a verdict on each report that was sent.
    pub(super) fn outcome(self, id: JobId, verdicts: Verdicts, answered: bool) -> FinishJob {
        let mut accepted = BTreeMap::<Bucket, Vec<usize>>::new();
        for at in verdicts.accepted {
            let dated = self.members[at].bucket;
            accepted.entry(self.batch.map_or(dated, |batch| batch.part(dated))).or_default().push(at);
        }
        let sum = |places: Vec<_>| BucketOutcome {
            aggregation: self.leading.aggregation(&places),
            rejected: Vec::new(),
        };
        let mut buckets =
            BTreeMap::from_iter(accepted.into_iter().map(|(bucket, places)| (bucket, sum(places))));
        let mut positions = Vec::new();
        let mut latest = Time(0);
        for (at, reason) in verdicts.rejected.into_iter().chain(self.rejected) {
            let Member { position, bucket, time, .. } = self.members[at];
            if self.retries.retries(reason, bucket) {
                positions.push(position);
                latest = latest.max(time);
            } else {
                let was_early = verdicts.replays_were_early && reason == Reason::ReportReplayed;
                let reason = if was_early { Reason::ReportTooEarly } else { reason };
                buckets.entry(bucket).or_default().rejected.push(reason);
            }
        }
        positions.sort_unstable();
        let retry = Retry { id: self.retries.successor, positions, at: self.retries.send_at(latest) };
        FinishJob { id, buckets, retry: Some(retry).filter(|retry| !retry.positions.is_empty()), answered }
    }
}

/// How many of a job's reports are tried. It bounds what junk can cost.
const TRIED_REPORTS: usize = 8;

/// The URLs that some of `reports` were made for, if they differ from the task's only by trailing slashes.
///
/// DAP-18 binds both URLs into each report byte for byte, and the commonest slip is a trailing slash. When both
/// operators have made it, no test of the Helper shows it: the Leader merely cannot decrypt anything. Junk looks the
/// same, so a job is held only if one of its reports does decrypt with the other spelling. Anybody can make such a
/// report. So only its own job waits, never the task, and only until any report of the task has been sent.
fn urls_of_clients(task: &KnownTask, keys: &Keyring, reports: &[Report<'_>]) -> Option<String> {
    let ours = task.dap();
    if !ours.draft.rules().binds_configuration {
        return None;
    }
    let shares = Vec::from_iter(reports.iter().take(TRIED_REPORTS).map(|report| report.share(Role::Leader)));
    let decrypts = |theirs: &Task| {
        Verifier::new(theirs, &task.settings.verify_key).is_ok_and(|verifier| {
            let leading = verifier.lead(keys, &shares);
            (0..shares.len()).any(|at| leading.message(at).is_ok())
        })
    };
    let variants = [(false, true), (true, false), (true, true)].map(|(leader, helper)| Task {
        leader_url: spelled(&ours.leader_url, leader),
        helper_url: spelled(&ours.helper_url, helper),
        ..ours.clone()
    });
    let Task { leader_url, helper_url, .. } = variants.into_iter().find(decrypts)?;
    Some(format!("leader_url {leader_url:?} and helper_url {helper_url:?}"))
}

/// The URL as it is, or `otherwise` with its trailing slash removed or added.
fn spelled(url: &str, otherwise: bool) -> String {
    match url.strip_suffix('/') {
        _ if !otherwise => url.into(),
        Some(bare) => bare.into(),
        None => format!("{url}/"),
    }
}

/// What became of each report that was sent. A report is named by its place in the job's [`Leading`].
#[derive(Default)]
pub(super) struct Verdicts {
    pub accepted: Vec<usize>,
    pub rejected: Vec<(usize, Reason)>,
    /// These reports were called too early in an earlier job, by a Helper that may have kept their IDs. If it now calls one a
    /// replay, the ledger gives the first reason, since the report has never counted.
    pub replays_were_early: bool,
}

/// The answers in a reply that are missing, extra or impossible.
#[derive(Default)]
pub(super) struct Faults {
    pub count: usize,
    /// The places of the reports that have no possible answer. The Helper may have counted them.
    pub unanswered: Vec<usize>,
}

/// The verdicts in `response`, and its [`Faults`]. A report without a
/// possible answer is listed as rejected. Answers that come in another order than the request's are as good.
pub(super) fn read_verdicts(
    task: &Task,
    leading: &Leading,
    sent: &[(usize, ReportId)],
    filler: Option<ReportId>,
    response: &[u8],
) -> Result<(Verdicts, Faults), PeerError> {
    let mut answers = dap::job::decode_response(task, response).map_err(PeerError::unsound)?;
    if let Some(filler) = filler {
        // Its rejection is expected. Any other answer for it counts as an extra one.
        answers.retain(|(id, answer)| {
            *id != filler || !matches!(answer, Answer::Reject(_) | Answer::RejectOther(_))
        });
    }
    let is_in_order = answers.iter().map(|(id, _)| id).eq(sent.iter().map(|(_, id)| id));
    let by_id: Option<HashMap<_, _>> = (!is_in_order).then(|| answers.iter().copied().collect());
    if by_id.as_ref().is_some_and(|by_id| !sent.iter().any(|(_, id)| by_id.contains_key(id))) {
        return Err(PeerError::unsound("its reply names none of the job's reports"));
    }
    let mut verdicts = Verdicts::default();
    let mut faults = Faults { count: answers.len().saturating_sub(sent.len()), unanswered: Vec::new() };
    for (place, &(at, id)) in sent.iter().enumerate() {
        let answer = by_id.as_ref().map_or_else(|| Some(answers[place].1), |by_id| by_id.get(&id).copied());
        match answer {
            Some(Answer::Continue(message)) if leading.confirms(at, message) => verdicts.accepted.push(at),
            Some(Answer::Reject(reason)) => verdicts.rejected.push((at, reason)),
            Some(Answer::RejectOther(_)) => verdicts.rejected.push((at, Reason::ReportDropped)),
            other => {
                let reason = if other.is_some() { Reason::VdafVerifyError } else { Reason::ReportDropped };
                verdicts.rejected.push((at, reason));
                faults.count += 1;
                faults.unanswered.push(at);
            }
        }
    }
    Ok((verdicts, faults))
}
