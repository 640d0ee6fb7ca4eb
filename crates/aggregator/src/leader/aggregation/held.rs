//! Holding back acknowledged reports that would be rejected now, but that an operator can still save.
//!
//! Some are from before the task's start at the Helper. Its operator can say that the task never ran elsewhere.
//! So they wait, with an alarm, until that start moves, or their IDs or buckets expire. A job that also has later reports
//! is sent, and its earlier ones go into a [successor](super::retry), which then waits here.
//!
//! Others are in jobs of which the Leader can read nothing, while the task can still be repaired. Such a *mistyped* job
//! waits until the task's standing changes, or its IDs expire. Anybody can upload its reports, so it must delay no other.

use std::collections::{BTreeMap, BTreeSet};

use dap::{Bucket, Interval, JobId, Time};
use state::{
    BucketState, TaskKey,
    control::{PendingCollections, Phase, Standing},
    lane::{Stretch, TaskWork},
};

use crate::core::metadata::{KnownTask, MetadataCache};

/// For each this many mistyped jobs, new reports wait a second longer for others to share their job. A steady stream of
/// junk thus opens some thousands of jobs in a week, and not one a second.
const MISTYPED_JOBS_A_SECOND: u64 = 256;

/// The first bucket that the Helper takes, if reports of `bucket` must wait for that to move.
pub(super) fn awaited_start(cache: &MetadataCache, task: TaskKey, bucket: Bucket) -> Option<Bucket> {
    let task = cache.task_by_key(task)?;
    let start = task.standing.helper_starts_at.filter(|&start| task.dap().start_of(bucket) < start)?;
    let may_yet_count = task.standing.phase != Phase::Withdrawn
        && task.closed.state(bucket) != BucketState::Expired
        && cache.metadata.watermark < Some(task.settings.remembers_until(bucket));
    may_yet_count.then(|| task.dap().bucket_of(start.minus(1)).next())
}

/// The latest bucket that a run may have reports of.
pub(super) fn latest_bucket(stretch: &Stretch) -> Bucket {
    Bucket(stretch.buckets.end.0 - 1)
}

/// Whether the IDs of `bucket` have expired, so that none of its reports can count any more.
pub(super) fn is_too_old(cache: &MetadataCache, task: TaskKey, bucket: Bucket) -> bool {
    cache
        .task_by_key(task)
        .is_some_and(|task| cache.metadata.watermark >= Some(task.settings.remembers_until(bucket)))
}

/// What one lane holds back.
#[derive(Default)]
pub(super) struct HeldReports {
    /// The latest bucket of each open job that an attempt has found to be held.
    jobs: BTreeMap<JobId, Bucket>,
    /// The tasks that have held reports, each with its [awaited start](awaited_start).
    pub tasks: BTreeMap<TaskKey, Bucket>,
    /// The tasks that have mistyped jobs.
    pub mistyped: BTreeMap<TaskKey, Mistyped>,
    pub keyless: KeylessJobs,
}

/// One task's mistyped jobs.
pub(super) struct Mistyped {
    /// What the last one's reports were made for.
    pub made_for: String,
    /// The task's standing when they were tried.
    under: Standing,
    /// Each with its latest bucket.
    jobs: BTreeMap<JobId, Bucket>,
}

impl HeldReports {
    pub(super) fn add_job(&mut self, id: JobId, latest: Bucket) {
        self.jobs.insert(id, latest);
    }

    pub(super) fn add_mistyped(
        &mut self,
        task: TaskKey,
        id: JobId,
        latest: Bucket,
        made_for: String,
        under: Standing,
    ) {
        let known = self.mistyped.remove(&task).filter(|known| known.under == under);
        let mut jobs = known.map(|known| known.jobs).unwrap_or_default();
        jobs.insert(id, latest);
        self.mistyped.insert(task, Mistyped { made_for, under, jobs });
    }

    /// Takes the held runs and jobs out of `work`, so that they neither get attempts nor count against new jobs.
    pub(super) fn set_aside(
        &mut self,
        cache: &MetadataCache,
        now: Time,
        work: &mut BTreeMap<TaskKey, TaskWork>,
    ) {
        self.mistyped.retain(|&task, Mistyped { under, jobs, .. }| {
            let is_unchanged = cache.task_by_key(task).is_some_and(|task| task.standing == *under);
            let Some(work) = work.get_mut(&task).filter(|_| is_unchanged) else { return false };
            jobs.retain(|_, &mut latest| !is_too_old(cache, task, latest));
            let held = work.jobs.extract_if(.., |job| jobs.contains_key(&job.id));
            *jobs = held.map(|job| (job.id, jobs[&job.id])).collect();
            let linger = jobs.len() as u64 / MISTYPED_JOBS_A_SECOND;
            work.ready.retain(|ready| linger == 0 || ready.stretches[0].waiting_since().plus(linger) <= now);
            !jobs.is_empty()
        });
        self.keyless.set_aside(cache, work);
        self.tasks.clear();
        let mut open = BTreeSet::new();
        for (&task, work) in work {
            let mut is_free = |bucket| {
                let start = awaited_start(cache, task, bucket);
                self.tasks.extend(start.map(|start| (task, start)));
                start.is_none()
            };
            work.jobs.retain(|job| {
                let Some(&bucket) = self.jobs.get(&job.id) else { return true };
                open.insert(job.id);
                is_free(bucket)
            });
            work.ready.retain_mut(|ready| {
                ready.stretches.retain(|stretch| is_free(latest_bucket(stretch)));
                !ready.stretches.is_empty()
            });
        }
        self.jobs.retain(|id, _| open.contains(id));
    }

    /// Adds the later buckets of those tasks to what collectors wait for. A lane lists only the first runs of each
    /// urgency, so held ones could otherwise hide all others.
    pub(super) fn with_later_buckets(&self, mut asked: PendingCollections) -> PendingCollections {
        asked.extend(
            self.tasks.iter().map(|(&task, &start)| (task, Interval { start, end: Bucket(u64::MAX) })),
        );
        asked
    }
}

/// A job's wait for a [lost key](super::keyless).
#[derive(Clone, Copy, Debug)]
pub(super) struct KeyWait {
    /// The ID of a lost key.
    pub key: u8,
    /// The watermark at which it goes without that key.
    until: Time,
}

impl KeyWait {
    /// The wait of a job, given the ID of each report's key and its timestamp. Its end may have passed.
    pub(super) fn of(
        task: &KnownTask,
        is_awaited: impl Fn(u8) -> bool,
        reports: impl Iterator<Item = (u8, Time)> + Clone,
    ) -> Option<Self> {
        let (key, last) =
            reports.clone().filter(|&(key, _)| is_awaited(key)).max_by_key(|&(_, time)| time)?;
        if task.partner.is_splitsum() && reports.into_iter().any(|(key, _)| !is_awaited(key)) {
            return None;
        }
        let until = task.settings.remembers_until(task.dap().bucket_of(last));
        Some(Self { key, until })
    }

    pub(super) fn is_over(&self, cache: &MetadataCache) -> bool {
        cache.metadata.watermark >= Some(self.until)
    }
}

/// One lane's jobs that wait for a key.
#[derive(Default)]
pub(super) struct KeylessJobs(BTreeMap<TaskKey, BTreeMap<JobId, KeyWait>>);

impl KeylessJobs {
    pub(super) fn add(&mut self, task: TaskKey, id: JobId, wait: KeyWait) {
        self.0.entry(task).or_default().insert(id, wait);
    }

    /// Takes them out of `work`, and forgets those whose wait is over.
    pub(super) fn set_aside(&mut self, cache: &MetadataCache, work: &mut BTreeMap<TaskKey, TaskWork>) {
        self.0.retain(|&key, jobs| {
            let Some((task, work)) = cache.task_by_key(key).zip(work.get_mut(&key)) else { return false };
            let awaited = task.partner.awaited_keys();
            let may_count = task.standing.phase != Phase::Withdrawn;
            jobs.retain(|_, wait| may_count && awaited.contains(&wait.key) && !wait.is_over(cache));
            let held = work.jobs.extract_if(.., |job| jobs.contains_key(&job.id));
            *jobs = held.map(|job| (job.id, jobs[&job.id])).collect();
            !jobs.is_empty()
        });
    }

    /// Each task that has such jobs, with the IDs of their keys.
    pub(super) fn tasks(&self) -> impl Iterator<Item = (TaskKey, BTreeSet<u8>)> {
        self.0.iter().map(|(&task, jobs)| (task, jobs.values().map(|wait| wait.key).collect()))
    }
}
