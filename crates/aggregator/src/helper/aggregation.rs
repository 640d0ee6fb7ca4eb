//! Answers an aggregation job: verify, claim the IDs of the reports that pass, commit, reply.
//!
//! Any node may do this any number of times for one job. The first entry in the job's home shard
//! decides, and every reply is built from that entry and the request.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use crypto::Verified;
use dap::{
    Bucket, JobId, Media, Problem, ProblemType, Reason, Role, Time,
    job::{Answer, Init},
};
use http::StatusCode;
use state::{
    BucketState, GroupId, TaskKey,
    control::TaskSettings,
    shard::{Claim, Claimed, Commit, Committed, Decided, Expiry, JobKey, Part, ReadDecided},
};

use super::release::{claim_released, release_too_early};
use crate::{
    MetadataCache, Node, TransientError,
    api::{Refusal, Reply, located, message},
    budget::Permit,
    cache::KnownTask,
    test_job::TIME_HEADER,
};

pub(crate) const MAX_BODY_BYTES: usize = 16 << 20;
/// A short request can stand for long vectors, so a job is also limited by the memory that it needs.
const MAX_WORK_BYTES: usize = 256 << 20;
/// A job has a sum for each of its buckets, and they must all fit one entry.
const MAX_SUMS_BYTES: usize = 30 << 20;
/// A smaller job is cheaper to verify again than to look up.
const WORTH_ASKING_BYTES: usize = 32 << 10;
/// A job with this much of reports, as uploaded, can wait for an entry without holding much of the Leader's memory.
const SMALL_JOB_BYTES: usize = 256 << 10;
/// With this many jobs under way, an entry for each would cost more than their reports do.
const CROWD: usize = 32;

/// Counts the jobs that a node is answering. A Leader that sends few at a time is never made to wait for more.
#[derive(Default)]
pub(crate) struct Crowd(Arc<()>);

impl Crowd {
    fn join(&self) -> Arc<()> {
        self.0.clone()
    }

    fn is_large(&self) -> bool {
        Arc::strong_count(&self.0) > CROWD
    }
}

/// Answers the job with this ID, or under DAP-18 with this body.
pub(crate) async fn run(
    node: &Arc<Node>,
    task: &Arc<KnownTask>,
    id: Option<JobId>,
    body: Bytes,
) -> Result<Reply, Refusal> {
    let inits = dap::job::decode_request(task.dap(), &body)?;
    check_size(task, &inits)?;
    let cache = node.cache_with(|cache| cache.is_ready).await?;
    let (name, key) = cache.hasher.job(task.key, id, &body);
    let home = home_of(&cache, key)?;
    // Asking first spares a repeated job its work, and keeps a reused job ID from claiming any report.
    let asks_first = id.is_some() || body.len() > WORTH_ASKING_BYTES;
    let _member = node.crowd.join();
    let rides = || inits.len() * task.verifier.report_len() <= SMALL_JOB_BYTES && node.crowd.is_large();
    let earlier = match asks_first {
        true if rides() => node.ride_with_claims(home, &ReadDecided(key)).await?,
        true => node.read(home, &ReadDecided(key)).await?,
        false => None,
    };
    let decided = match earlier {
        Some(decided) => decided,
        None => {
            let commit = examine(node, task, key, &body, &inits).await?;
            let committed = if rides() {
                node.ride_with_claims(home, &commit).await
            } else {
                node.propose_idempotent(home, &commit).await
            };
            let Committed { decided, is_first } =
                committed?.ok_or(TransientError::Busy("this node's time is far behind its cluster's"))?;
            if is_first && let Decided::Rejected(rejected) = &decided {
                node.metrics.jobs_finished.inc();
                let aggregated = (inits.len() - rejected.len()) as u64;
                node.note_verdicts(task.key, aggregated, rejected.iter().map(|&(_, reason)| reason));
            }
            decided
        }
    };
    let Decided::Rejected(rejected) = decided else {
        return Err(Problem::plain(409, "this aggregation job was made with another request").into());
    };
    release_too_early(node, task, key, &inits, &rejected).await?;
    let reply =
        message(StatusCode::CREATED, task.dap().draft, Media::JobResponse, respond(task, &inits, rejected));
    let reply = stamped(reply, node);
    Ok(if id.is_some() {
        reply
    } else {
        located(reply, task.dap(), Role::Helper, format!("aggregation_jobs/{name}"))
    })
}

/// Tells the Leader the time that this cluster judges reports by.
pub(super) fn stamped(mut reply: Reply, node: &Node) -> Reply {
    if let Some(Time(secs)) = node.now() {
        reply.headers_mut().insert(TIME_HEADER, secs.into());
    }
    reply
}

/// Prio3 finishes in its first step, so a request to continue names no report that is waiting for one.
pub(crate) async fn refuse_to_continue(
    node: &Node,
    task: &KnownTask,
    id: JobId,
) -> Result<Problem, TransientError> {
    let cache = node.cache_with(|cache| cache.is_ready).await?;
    let (_, key) = cache.hasher.job(task.key, Some(id), &[]);
    let home = home_of(&cache, key)?;
    let (kind, detail) = match node.read(home, &ReadDecided(key)).await? {
        Some(_) => (ProblemType::InvalidMessage, "every report of this job finished in its first step"),
        None => (ProblemType::UnrecognizedAggregationJob, "there is no such aggregation job"),
    };
    Ok(Problem::new(task.dap().draft, kind, detail))
}

fn check_size(task: &KnownTask, inits: &[Init<'_>]) -> Result<(), Problem> {
    let [reports, buckets] = [MAX_WORK_BYTES, MAX_SUMS_BYTES].map(|bytes| bytes / task.verifier.work());
    let spanned = || BTreeSet::from_iter(inits.iter().map(|it| task.dap().bucket_of(it.share.metadata.time)));
    if inits.len() > reports || inits.len() > buckets && spanned().len() > buckets {
        let detail = format!("a job of this task may hold {reports} reports, from {buckets} batch buckets");
        return Err(Problem::plain(413, detail));
    }
    Ok(())
}

/// The shard that holds a job's verdicts and sums.
fn home_of(cache: &MetadataCache, key: JobKey) -> Result<GroupId, TransientError> {
    Ok(cache.shards()?[cache.shard_number(key.id)])
}

async fn examine(
    node: &Arc<Node>,
    task: &Arc<KnownTask>,
    key: JobKey,
    body: &Bytes,
    inits: &[Init<'_>],
) -> Result<Commit, TransientError> {
    let cache = node.cache_for_keys(inits.iter().map(|init| init.share.ciphertext.config_id)).await?;
    let work_bytes = inits.len() * task.verifier.work();
    node.catch_up_with(inits.iter().map(|init| init.share.metadata.time)).await?;
    // The shift comes first, so that one task cannot fill the queue for memory either.
    let shift = node.shifts.take(task.key).await;
    let memory = node.jobs.take(work_bytes as u64).await?;
    let now = node.now().ok_or(TransientError::Starting)?;
    let (known, body) = (task.clone(), body.clone());
    let (mut findings, claims) =
        node.verify(shift, move || Findings::new(&cache, &known, key, now, &body, memory)).await;
    let passed: Vec<_> = (0..inits.len() as u32).filter(|at| !findings.rejected.contains_key(at)).collect();
    // Other parameters fail every report, and the task may have been repaired since this node last read control.
    if passed.is_empty() {
        let current = node.refresh().await?;
        if !current.task(&task.dap().id).is_some_and(|now| now.settings.has_same_parameters(&task.settings)) {
            return Err(TransientError::Busy("the task has just been repaired"));
        }
    }
    let mut outcomes = node.claim(task, claims).await?;
    claim_released(node, task, key, inits, &passed, &mut outcomes).await?;
    for (at, claimed) in passed.into_iter().zip(outcomes) {
        match claimed {
            Claimed::Won => {}
            Claimed::Lost => _ = findings.rejected.insert(at, Reason::ReportReplayed),
            Claimed::TooOld => _ = findings.rejected.insert(at, Reason::ReportDropped),
        }
    }
    // "Too early" is final too, so the record outlives even the buckets that have not begun.
    let latest = task.dap().bucket_of(inits.iter().map(|init| init.share.metadata.time).fold(now, Time::max));
    let (task, expiry) = (task.key, Expiry::at(task.settings.expires_at(latest)));
    Ok(node.add_up(work_bytes, move || findings.into_commit(key, task, expiry)).await)
}

struct Findings {
    verified: Verified,
    rejected: BTreeMap<u32, Reason>,
    /// The positions in each bucket. Wild timestamps are in none, so they cannot grow the ledger.
    buckets: BTreeMap<Bucket, Vec<u32>>,
    /// Held here, since verification goes on when its request is cancelled.
    _memory: Permit,
}

impl Findings {
    /// Also returns a claim for each report that passed, in order.
    fn new(
        cache: &MetadataCache,
        task: &KnownTask,
        key: JobKey,
        now: Time,
        body: &[u8],
        _memory: Permit,
    ) -> (Self, Vec<Claim>) {
        let inits = dap::job::decode_request(task.dap(), body).expect("the handler has decoded this body");
        let verified = task.verifier.help(&cache.keys, &inits);
        let (mut rejected, mut buckets, mut claims) =
            (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (at, init) in (0..).zip(&inits) {
            let (id, time) = (init.share.metadata.id, init.share.metadata.time);
            let bucket = task.dap().bucket_of(time);
            let verdict = match task.closed.state(bucket) {
                _ if time > now.plus(TaskSettings::MAX_LEAD_SECS) => Err(Reason::ReportTooEarly),
                _ if task.ends_at.is_some_and(|end| time >= end) => Err(Reason::TaskExpired),
                BucketState::Expired => Err(Reason::ReportDropped),
                state => {
                    buckets.entry(bucket).or_default().push(at);
                    if state == BucketState::Open {
                        verified.verdict(at as usize)
                    } else {
                        Err(Reason::BatchCollected)
                    }
                }
            };
            match verdict {
                Ok(()) => {
                    let expiry = Expiry::at(task.settings.remembers_until(bucket));
                    claims.push(Claim { key: cache.hasher.report(task.key, id), owner: key.body, expiry });
                }
                Err(reason) => _ = rejected.insert(at, reason),
            }
        }
        (Self { verified, rejected, buckets, _memory }, claims)
    }

    fn into_commit(self, key: JobKey, task: TaskKey, expiry: Expiry) -> Commit {
        let part = |(&bucket, positions): (&Bucket, &Vec<u32>)| {
            let accepted = positions.iter().filter(|at| !self.rejected.contains_key(at));
            let aggregation = self.verified.aggregation(&accepted.map(|&at| at as usize).collect::<Vec<_>>());
            Part { bucket, positions: positions.clone(), aggregation }
        };
        Commit { key, task, expiry, parts: self.buckets.iter().map(part).collect(), rejected: self.rejected }
    }
}

fn respond(task: &KnownTask, inits: &[Init<'_>], rejected: Vec<(u32, Reason)>) -> Vec<u8> {
    let mut verdicts = vec![None; inits.len()];
    rejected.into_iter().for_each(|(at, reason)| verdicts[at as usize] = Some(reason));
    let accepted = inits.iter().zip(&verdicts).filter(|(_, verdict)| verdict.is_none());
    let messages =
        task.verifier.confirmations(&accepted.map(|(init, _)| init.share.public_share).collect::<Vec<_>>());
    let mut next = 0;
    let answers = inits.iter().zip(verdicts).map(|(init, verdict)| {
        let answer = verdict.map(Answer::Reject).unwrap_or_else(|| {
            next += 1;
            Answer::Continue(messages.get(next - 1))
        });
        (init.share.metadata.id, answer)
    });
    dap::job::encode_response(task.dap().draft, answers)
}
