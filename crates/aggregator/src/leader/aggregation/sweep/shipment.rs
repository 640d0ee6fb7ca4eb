//! Takes the jobs of one load through the [usual steps](crate::leader::aggregation::job_driver) side by side.
//!
//! Their claims, creations and outcomes thereby share entries, they are verified in one go, and they travel as a
//! [bundle](crate::wire::bundle). Each has its send counted before it leaves, and none is ever changed here.

use std::{
    sync::{Arc, OnceLock, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use dap::{Interval, JobId, JobNaming, Time};
use futures::future::join_all;
use state::{TaskKey, lane::Resend};
use tokio::{
    sync::OnceCell,
    time::{sleep, timeout},
};

use super::{
    HURRY_EVERY, Sweeper,
    line::Line,
    packing::{Load, Parcel, may_bundle},
};
use crate::{
    core::metadata::{KnownTask, MetadataCache},
    error::TransientError,
    leader::{
        aggregation::{
            attempt::Attempt,
            course::OwnSend,
            failure::Failure,
            keyless,
            prepare::{LoadedJob, PreparedJob, Unprepared, Verdicts, read_verdicts},
            retry::RetryPolicy,
        },
        log_reader::Reports,
        peer::client::PeerError,
    },
    limits::job_memory::JobPermit,
    wire::{
        bundle::{BundledJob, JobAnswer},
        generations::Generations,
        lost_keys,
    },
};

/// The wait before a bundle is sent again doubles from the first to the second.
const RESEND_AFTER: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(3)];
/// Jobs go on by themselves once they have failed this often, if they are so few that the fault may be their own.
const MOST_FAILURES: u32 = 5;
/// That is this many, or half of their load.
const FEW_JOBS: usize = 8;
/// After this many failures, which take about half a minute, even the shortest bundles have been tried.
const LASTING_FAILURES: u32 = 2 * MOST_FAILURES + 2;

/// What one load holds until its jobs are done.
pub(super) struct Shipment {
    sweeper: Arc<Sweeper>,
    line: Arc<Line>,
    memory: Arc<JobPermit>,
    runs: Vec<(TaskKey, u64)>,
    /// Its name among the sources of alarms, once it has raised one.
    alarm: OnceLock<String>,
}

/// A job that is open in the lane, with its request.
struct Sendable {
    attempt: Attempt,
    task: Arc<KnownTask>,
    prepared: PreparedJob,
    /// No report lies outside these buckets.
    buckets: Interval,
}

impl Sendable {
    fn bundled(&self) -> BundledJob {
        let Self { attempt, task, prepared, .. } = self;
        BundledJob {
            task: task.dap().id,
            id: (task.dap().draft.rules().job_naming == JobNaming::ByRequester).then_some(attempt.id),
            body: prepared.request.clone(),
            fingerprint: task.verifier.fingerprint(),
            generations: Generations::of(&task.handshake),
            successor: task.handshake.is_named.then_some(task.leader_id),
        }
    }

    /// Ends all repairs of its task, as must be done before any report is sent. If that fails, the job stays for a later sweep.
    async fn freeze(self) -> Option<Self> {
        if self.attempt.core.fix(&self.task).await.is_err() {
            _ = self.attempt.note_refusal(false).await;
            return None;
        }
        Some(self)
    }

    /// Whether its task has been neither paused nor restored since the job was prepared.
    fn is_current(&self, cache: &MetadataCache) -> bool {
        cache
            .task_by_key(self.task.key)
            .is_some_and(|now| may_bundle(now) && now.handshake == self.task.handshake)
    }
}

impl Shipment {
    pub(super) fn new(sweeper: &Arc<Sweeper>, line: Arc<Line>, load: &Load, memory: JobPermit) -> Self {
        let runs = load.parcels.iter().flat_map(|it| it.stretches.iter().map(|one| (it.task, one.run.first)));
        let runs = Vec::from_iter(runs);
        sweeper.under_way.lock().extend(&runs);
        Self { sweeper: sweeper.clone(), line, memory: memory.into(), runs, alarm: OnceLock::new() }
    }

    /// A later sweep finds whatever this leaves pending.
    pub(super) async fn run(self, parcels: Vec<(Parcel, Option<Reports>)>) {
        let context = &self.sweeper.context;
        let Some(cache) = context.core.cache() else { return };
        let bytes = parcels.iter().flat_map(|(it, _)| &it.stretches).map(|it| it.run.bytes).sum();
        let opened =
            join_all(parcels.into_iter().map(|(parcel, reports)| self.open(&cache, parcel, reports))).await;
        drop(cache);
        self.line.own_failures.lock().note(opened.iter().try_for_each(|it| it.as_ref().map(drop)));
        let (attempts, jobs): (Vec<_>, Vec<_>) = opened.into_iter().flatten().flatten().unzip();
        let Some(first) = attempts.first() else { return };
        let (tasks, memory) = (
            Vec::from_iter(jobs.iter().map(|job| (job.task.clone(), job.loaded.job.buckets()))),
            self.memory.clone(),
        );
        let permit = context.verify_limiter.acquire(self.line.partner, first.task).await;
        let prepared = permit.run(&context.core, move || PreparedJob::of_all(&jobs, &memory)).await;
        let jobs = attempts.into_iter().zip(tasks).zip(prepared);
        let jobs =
            jobs.map(|((attempt, (task, buckets)), prepared)| Sendable { attempt, task, prepared, buckets });
        let (junk, jobs): (Vec<_>, Vec<_>) = jobs.partition(|job| job.prepared.sent.is_empty());
        let jobs = join_all(jobs.into_iter().map(Sendable::freeze)).await.into_iter().flatten().collect();
        tokio::join!(self.deliver(jobs), join_all(junk.into_iter().map(|job| self.finish_junk(job))));
        context.throttles.of(self.line.partner).earn(bytes);
    }

    /// Makes a parcel's job, or takes it up, and has the lane count a send of it.
    async fn open(
        &self,
        cache: &MetadataCache,
        Parcel { task: key, stretches, open, .. }: Parcel,
        reports: Option<Reports>,
    ) -> Result<Option<(Attempt, Unprepared)>, TransientError> {
        let Sweeper { context, lane, .. } = &*self.sweeper;
        let core = &context.core;
        let Some(task) = cache.task_by_key(key).filter(|task| may_bundle(task)) else { return Ok(None) };
        let lost_keys = task.partner.awaited_keys();
        let heads = reports.as_ref().map(|it| it.heads(task.dap())).filter(|heads| {
            heads.iter().map(|head| head.time).max() <= self.line.takes_up_to()
                && !heads.iter().any(|head| lost_keys.contains(&head.helper_key_id))
        });
        let Some((reports, heads)) = reports.zip(heads) else {
            self.sweeper.attend([key]);
            return Ok(None);
        };
        let wait = self.sweeper.wait().unwrap_or_default();
        let attempt = Attempt {
            core: core.clone(),
            context: context.clone(),
            lane: *lane,
            task: key,
            id: open.as_ref().map_or_else(|| JobId(core.env.platform.random()), |open| open.0),
            waiting_since: Some(stretches[0].waiting_since().plus(wait.as_secs())),
            failures: 0,
            lone_refusals: 0,
        };
        attempt.check_resets(task).await?;
        let loaded = match open {
            None => attempt.create(task, stretches, reports, heads, OwnSend::Counted).await?,
            Some(open) => {
                let cache = attempt.cache_for(&heads).await?;
                let is_open = context.lanes.propose(*lane, &Resend(attempt.id)).await?;
                is_open.then_some(LoadedJob { job: open.1, reports, cache, places: None })
            }
        };
        let Some(loaded) = loaded else { return Ok(None) };
        let retries = RetryPolicy::new(core, &loaded.cache, task, &loaded.job)?;
        let job = Unprepared { task: task.clone(), id: attempt.id, loaded, retries };
        Ok(Some((attempt, job)))
    }

    /// Ends a job of which the Leader can read nothing, unless a repair may yet save its reports.
    async fn finish_junk(&self, Sendable { attempt, task, prepared, .. }: Sendable) {
        if task.standing.is_open_to_repair() {
            _ = attempt.note_refusal(false).await;
            self.sweeper.attend([task.key]);
        } else {
            _ = attempt.finish(&task, prepared.outcome(attempt.id, Verdicts::default(), false)).await;
        }
    }

    /// Sends the jobs until each has its verdicts. While the Helper is away they wait here, and their memory keeps more
    /// from being made.
    async fn deliver(&self, mut jobs: Vec<Sendable>) {
        let few = FEW_JOBS.max(jobs.len() / 2);
        for failures in 0.. {
            // A proxy may answer a large body with any status, or not at all.
            let most_bytes = self.line.request_bytes.load(Relaxed) >> (failures / 2).min(MOST_FAILURES);
            let (mut unsent, mut is_answered) = (std::mem::take(&mut jobs), true);
            while !unsent.is_empty() {
                let rank = |job: &Sendable| self.sweeper.rank(job.task.key, job.buckets);
                unsent.sort_by_cached_key(rank);
                let most_bytes =
                    self.line.window.most_bytes().map_or(most_bytes, |it| most_bytes.min(it as usize));
                let sizes = unsent.iter().scan(0, |sum, job| {
                    *sum += job.prepared.request.len();
                    Some(*sum)
                });
                let count = sizes.take_while(|&bytes| bytes <= most_bytes).count().max(1);
                let bytes = unsent[..count].iter().map(|job| job.prepared.request.len() as u64).sum();
                // A collector may come meanwhile.
                let room =
                    timeout(HURRY_EVERY, self.line.window.take(self.sweeper.lane, rank(&unsent[0]), bytes));
                let Ok(_room) = room.await else { continue };
                let mut some = Vec::from_iter(unsent.drain(..count));
                let Some(cache) = self.sweeper.context.core.cache() else { return };
                some.retain(|job| job.is_current(&cache));
                drop(cache);
                if !some.is_empty() && !self.send(some, failures, &mut jobs).await {
                    jobs.append(&mut unsent);
                    is_answered = false;
                }
            }
            let is_lasting = failures >= LASTING_FAILURES;
            // If only an empty bundle gets through, a job by itself may too.
            let is_barred = is_lasting && !is_answered && self.line.send(Vec::new(), 0).await.is_ok();
            if jobs.is_empty() || is_barred || failures >= MOST_FAILURES && jobs.len() <= few {
                return self.sweeper.attend(jobs.iter().map(|job| job.task.key));
            } else if is_lasting && is_answered {
                let source = self.alarm.get_or_init(|| jobs[0].attempt.id.to_string());
                self.line.raise_alarm(
                    source,
                    Default::default(),
                    "puts off most jobs: its own `status` may say why",
                );
            }
            sleep((RESEND_AFTER[0] * (1 << failures.min(MOST_FAILURES))).min(RESEND_AFTER[1])).await;
        }
    }

    /// Sends one bundle, and adds the jobs that must go `again`. Returns whether the Helper answered.
    async fn send(&self, jobs: Vec<Sendable>, failures: u32, again: &mut Vec<Sendable>) -> bool {
        let answers = match self.line.send(jobs.iter().map(|job| job.bundled()).collect(), failures).await {
            Ok(answers) => answers,
            Err(error) => {
                if error.is_too_large() {
                    let bytes: usize = jobs.iter().map(|job| job.prepared.request.len()).sum();
                    self.line.request_bytes.fetch_min(bytes / 2, Relaxed);
                }
                match error {
                    PeerError::Refused(_) if failures >= MOST_FAILURES => {
                        self.sweeper.attend(jobs.iter().map(|job| job.task.key))
                    }
                    _ => again.extend(jobs),
                }
                return false;
            }
        };
        let (keys, mut finishing) = (OnceCell::new(), Vec::new());
        for (job, answer) in jobs.into_iter().zip(answers) {
            match answer {
                JobAnswer::Verdicts { body, not_started_before } => {
                    let (key, keys) = (job.task.key, &keys);
                    finishing.push(async move {
                        let outcome = finish(job, body, not_started_before, keys).await;
                        matches!(outcome, Err(Failure::Peer(_))).then_some(key)
                    });
                }
                JobAnswer::Later => again.push(job),
                JobAnswer::Refused => self.sweeper.attend([job.task.key]),
            }
        }
        self.sweeper.attend(join_all(finishing).await.into_iter().flatten());
        true
    }
}

/// Records a job's verdicts. All jobs of one reply share what the Helper says of its `keys` afterwards.
async fn finish(
    Sendable { attempt, task, prepared, .. }: Sendable,
    response: Bytes,
    not_started_before: Option<Time>,
    keys: &OnceCell<Result<lost_keys::Answer, PeerError>>,
) -> Result<(), Failure> {
    let (mut verdicts, faults) =
        read_verdicts(task.dap(), &prepared.leading, &prepared.sent, None, &response)?;
    if faults.count > 0 {
        return Err(PeerError::unavailable("some of its answers cannot be right").into());
    }
    not_started_before.into_iter().for_each(|start| prepared.retry_before(start, &mut verdicts));
    keyless::spare(&attempt, &task, None, keys, &prepared, &mut verdicts).await?;
    attempt.finish(&task, prepared.outcome(attempt.id, verdicts, true)).await
}

impl Drop for Shipment {
    fn drop(&mut self) {
        self.alarm.get().into_iter().for_each(|source| self.line.clear_alarm(source));
        let mut under_way = self.sweeper.under_way.lock();
        self.runs.iter().for_each(|run| _ = under_way.remove(run));
    }
}
