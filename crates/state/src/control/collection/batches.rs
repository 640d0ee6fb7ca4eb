//! Batches, and the collectors' requests for them.
//!
//! Invariants:
//! - No batch overlaps one that has a result, and none is made from an expired bucket or below the minimum size.
//! - A seal closes buckets for good, but from format 5 on it does not fix a batch's edges. A batch that the Helper
//!   refuses, or whose first bucket has expired, [leaves its other buckets](super::overlap) to other intervals.
//! - A request closes nothing. A sealed batch is driven on whether or not anybody still asks.
//! - The first result stored for a batch is its result for good, but for a [second copy](super::second_copies) of a share.
//! - A job waits exactly while its interval is among the [`PendingCollections`].

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use dap::{Bucket, Interval, JobId, Time, collect::ShareRequest};
use serde::{Deserialize, Serialize};
use serde_with::As;

use super::collection_jobs::{CollectionJobs, Job, JobState, MAX_JOBS, TaskJobs};
use crate::control::{ClusterMetadata, Collection, Founded};
use crate::{Capability, Format, GroupId, TaskKey, format::StoredLayout, message::requests};

requests! {
    V1 Command CreateCollectionJob => Result<(), BatchError>;
    V1 Command DeleteCollectionJob => ();
    V1 Command Seal => bool;
    V1 Command Fail => ();
    V1 Command Finish => Result<Finished, BatchError>;
    V1 Query ReadProgress => Option<(Interval, Result<Progress, BatchError>)>;
    V1 Query ReadBatch => Result<Option<Batch>, BatchError>;
    V1 Query ReadPendingCollections => PendingCollections;
    V2 Command GiveUp => ();
    V2 Command RenewJob => ();
    V2 Query IsJobAging => bool;
    V5 Command AskHelper => bool;
    V5 Command KeepShare => ();
    V5 Command NoteSpoiled => ();
}

handlers! {
    commands: note_spoiled, collection.create_collection_job(metadata), collection.delete_collection_job,
        collection.renew_job, collection.give_up(metadata), seal, collection.ask_helper(metadata),
        collection.keep_share, collection.fail(metadata), finish;
    queries: progress, collection.is_job_aging, collection.pending_collections;
}

/// Adds to a task's [spoiled](crate::control::TaskRecord::spoiled) buckets.
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteSpoiled {
    /// The buckets' task.
    pub task: TaskKey,
    /// The buckets, in any order.
    pub buckets: Vec<Bucket>,
}

/// How long a task's [`Closed`] names a collected bucket after that would have expired. A lane or a shard that had not heard of
/// the result by then would count its reports as expired.
const REMEMBERED_SECS: u64 = 30 * 86_400;

/// How many spoiled buckets are kept for a task. Clients can add to them, and every node holds a copy.
const MOST_SPOILED: usize = 1024;

/// Keeps the first copy of the Helper's share until the batch has a result, since some Helpers give no second.
#[derive(Debug, Serialize, Deserialize)]
pub struct KeepShare {
    /// The batch's task.
    pub task: TaskKey,
    /// The batch's buckets.
    pub interval: Interval,
    /// The share, encrypted to the collector.
    pub share: Bytes,
}

/// Records that the Helper is about to be asked for its share of a sealed batch. The reply says whether it may be.
#[derive(Debug, Serialize, Deserialize)]
pub struct AskHelper {
    /// The batch's task.
    pub task: TaskKey,
    /// The batch's buckets.
    pub interval: Interval,
}

/// Fails the jobs that wait for these intervals, which can never reach the minimum size. It closes nothing: the
/// same interval, or a wider one, can be asked for again. An interval that has been sealed is left alone, unless
/// it has [failed](Fail) as too small and the format is 9 or later.
#[derive(Debug, Serialize, Deserialize)]
pub struct GiveUp {
    /// The task that the jobs collect from.
    pub task: TaskKey,
    /// The intervals that are too small for good.
    pub intervals: Vec<Interval>,
}

/// Makes a waiting job the last in line for eviction.
#[derive(Debug, Serialize, Deserialize)]
pub struct RenewJob {
    /// The task that the job collects from.
    pub task: TaskKey,
    /// The collection job's ID.
    pub job: JobId,
}

/// Asks whether a job needs [`RenewJob`].
#[derive(Debug, Serialize, Deserialize)]
pub struct IsJobAging {
    /// The task that the job collects from.
    pub task: TaskKey,
    /// The collection job's ID.
    pub job: JobId,
}

/// Records a collector's request for a batch. It closes no bucket, and is safe to repeat.
#[derive(Debug, Serialize, Deserialize)]
pub struct CreateCollectionJob {
    /// The task to collect from.
    pub task: TaskKey,
    /// The collection job's ID.
    pub job: JobId,
    /// The buckets that the collector asks for.
    pub interval: Interval,
}

/// Deletes a collector's request, and nothing else.
#[derive(Debug, Serialize, Deserialize)]
pub struct DeleteCollectionJob {
    /// The task that the job collects from.
    pub task: TaskKey,
    /// The collection job's ID.
    pub job: JobId,
}

/// Makes a batch on the Leader, and closes its buckets. The reply says whether it did.
#[derive(Debug, Serialize, Deserialize)]
pub struct Seal {
    /// The batch's task.
    pub task: TaskKey,
    /// The batch's buckets. A collector must be waiting for exactly these.
    pub interval: Interval,
    /// Reports that the lanes have already aggregated.
    pub aggregated: u64,
    /// Cluster time when the request was made.
    pub now: Time,
}

/// Records why the Helper refuses a sealed batch, for collectors to see.
#[derive(Debug, Serialize, Deserialize)]
pub struct Fail {
    /// The batch's task.
    pub task: TaskKey,
    /// The batch's buckets.
    pub interval: Interval,
    /// What collectors are told.
    pub cause: BatchError,
}

/// Stores a batch's result. The reply is the result that won. On the Helper this also makes the batch.
#[derive(Debug, Serialize, Deserialize)]
pub struct Finish {
    /// The batch's task.
    pub task: TaskKey,
    /// The result, which also names the batch's interval.
    pub result: Finished,
}

/// Asks for a collection job's interval, and how far it has got. The reply is `None` if there is no such job.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadProgress {
    /// The task that the job collects from.
    pub task: TaskKey,
    /// The collection job's ID.
    pub job: JobId,
}

/// Asks for the batch with exactly this interval, or whether there could still be one.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadBatch {
    /// The batch's task.
    pub task: TaskKey,
    /// The batch's buckets.
    pub interval: Interval,
}

/// Asks which intervals need the Leader's collection driver, in every task.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadPendingCollections;

/// The intervals that need the Leader's collection driver: asked for, or sealed without a result.
pub type PendingCollections = BTreeSet<(TaskKey, Interval)>;

/// What names a batch's result.
pub type ResultKey = (TaskKey, Interval);

impl crate::control::Control {
    /// The cluster's secret, once it has been founded.
    pub fn secret(&self) -> Option<&dap::Secret> {
        self.0.as_ref().map(|state| &state.metadata.identity.secret)
    }
}

/// A batch's result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finished {
    /// The Leader's request for the Helper's share: the interval, the count and the checksum.
    #[serde(with = "As::<StoredLayout>")]
    pub request: ShareRequest,
    /// An encoded [`ResultBody`](crate::control::ResultBody).
    pub body: Bytes,
}

/// A batch of reports that has been closed for collection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Batch {
    /// Its buckets take no more reports, and it has no result yet.
    Sealed {
        /// The lanes that served at the seal. A later lane knows of the seal before it takes a report.
        lanes: Vec<GroupId>,
        /// Why the Helper refuses it, if it does.
        failure: Option<BatchError>,
    },
    /// It has its result, for good.
    Finished(Finished),
    /// It is sealed, and the Helper may have released its share. Its buckets could then be collected in no other
    /// interval, so none of them expires before the last.
    Asked {
        /// As in [`Self::Sealed`].
        lanes: Vec<GroupId>,
        /// The first copy of the Helper's share, which no other has confirmed yet.
        share: Option<Bytes>,
    },
}

/// How far a collection job has got.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// Its interval is not sealed yet.
    Waiting,
    /// Its batch is sealed, and has no result yet.
    Sealed,
    /// Its batch has a result, and this is its encoded [`ResultBody`](crate::control::ResultBody).
    Finished(Bytes),
}

/// Why a batch cannot be collected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum BatchError {
    /// Some of its buckets belong to a batch with another interval.
    #[error("the interval overlaps another batch")]
    Overlap,
    /// One of its buckets has expired, or the task is unknown or withdrawn.
    #[error("the interval holds a bucket that has expired or cannot be collected")]
    Expired,
    /// It has too few reports to be released.
    #[error("the batch holds fewer valid reports than the task's minimum")]
    TooSmall,
    /// The Leader's count or checksum is not the Helper's.
    #[error("the aggregators disagree on the reports in the batch")]
    Mismatch,
    /// The job's ID is already in use for another interval.
    #[error("this collection job was made for another interval")]
    OtherInterval,
    /// The task has as many collection jobs as format version 1 can hold.
    #[error("the task has too many collection jobs: delete some, or upgrade every node of the Leader")]
    TooManyRequests,
    /// The Helper has vouched that the first bucket has expired there. It is recorded only from format 5 on.
    #[error("the interval's first bucket has expired at the Helper")]
    ExpiredAtHelper,
    /// A lane knows it as collected or expired, which a recovered control has forgotten, or a restore has closed it. It is
    /// recorded only from format 5 on.
    #[error("the batch is closed, and `restore` or `recover` has lost any result that it had")]
    Forgotten,
    /// It has been released, and its result has since outlived `keep_results`. That happens only from format 6 on.
    #[error(
        "the batch was collected, and its result has since been deleted, as the task's keep_results says"
    )]
    Deleted,
}

/// Every task's batches and collection jobs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Batches {
    /// Those that have no [result](super::results) yet.
    pub batches: BTreeMap<(TaskKey, Interval), Batch>,
    pub jobs: BTreeMap<TaskKey, TaskJobs>,
    pub pending: PendingCollections,
}

impl Batches {
    /// Each job's interval, which is all that version 1 stores of it.
    pub(crate) fn job_intervals(&self) -> BTreeMap<TaskKey, BTreeMap<JobId, Interval>> {
        self.jobs.iter().map(|(&task, jobs)| (task, jobs.read().intervals())).collect()
    }

    /// Replaces the jobs with those that version 1 stored.
    pub(crate) fn set_job_intervals(&mut self, intervals: BTreeMap<TaskKey, BTreeMap<JobId, Interval>>) {
        let table = |(task, jobs)| {
            (
                task,
                CollectionJobs::from_intervals(jobs, |interval| self.pending.contains(&(task, interval)))
                    .into(),
            )
        };
        self.jobs = intervals.into_iter().map(table).collect();
    }

    /// Deletes the jobs that wait for an interval, unless it is sealed.
    pub(super) fn cancel(&mut self, task: TaskKey, interval: Interval) {
        if !self.batches.contains_key(&(task, interval)) && self.pending.remove(&(task, interval)) {
            self.jobs
                .entry(task)
                .or_default()
                .change(|jobs| jobs.remove_intervals(|other| other == interval));
        }
    }

    /// Removes an interval from the pending collections, and moves the jobs that wait for it to `state`.
    fn dismiss(&mut self, task: TaskKey, interval: Interval, state: JobState) {
        self.pending.remove(&(task, interval));
        self.jobs.get_mut(&task).into_iter().for_each(|it| it.change(|jobs| jobs.answer(interval, state)));
    }

    /// One task's pending intervals, in order.
    pub(super) fn pending_of(&self, task: TaskKey) -> impl Iterator<Item = Interval> {
        let first = (task, Interval { start: Bucket(0), end: Bucket(0) });
        self.pending.range(first..).map_while(move |&(key, interval)| (key == task).then_some(interval))
    }

    /// Follows the deletion or eviction of a job. An interval that nobody waits for must not be sealed.
    fn note_removed(&mut self, task: TaskKey, job: Option<Job>) {
        if let Some(Job { interval, .. }) = job
            && !self.batches.contains_key(&(task, interval))
            && !self.jobs[&task].read().awaits(interval)
        {
            self.pending.remove(&(task, interval));
        }
    }
}

impl Collection {
    /// Version 1 stores no order of use, so replicas that started from different checkpoints differ in it. Eviction
    /// depends on the order, so every replica makes it anew from what they share.
    pub(crate) fn enter_v2(&mut self) {
        self.batches.set_job_intervals(self.batches.job_intervals());
    }

    pub(in crate::control) fn dismiss_where(
        &mut self,
        task: TaskKey,
        is_answered: impl Fn(Interval) -> bool,
    ) {
        for interval in
            Vec::from_iter(self.batches.pending_of(task).filter(|&interval| is_answered(interval)))
        {
            self.batches.dismiss(task, interval, JobState::Answered);
        }
    }

    /// What expiry does before format 5.
    pub(super) fn expire_v4(&mut self, task: TaskKey, before: Bucket) {
        let released = BTreeSet::from_iter(self.released_from(task, Bucket(0)));
        self.dismiss_where(task, |interval| interval.start < before);
        let is_gone = |interval: Interval| {
            interval.start < before
                && !self.batches.batches.contains_key(&(task, interval))
                && !released.contains(&interval)
        };
        self.batches.jobs.entry(task).or_default().change(|jobs| jobs.remove_intervals(is_gone));
    }

    /// Whether any batch of the task has been sealed or released.
    pub(in crate::control) fn has_batch(&self, task: TaskKey) -> bool {
        let mut unfinished = self.batches.batches.range((task, Interval::of(Bucket(0)))..);
        unfinished.next().is_some_and(|(&(of, _), _)| of == task)
            || self.released_from(task, Bucket(0)).next().is_some()
    }

    /// Has each batch that lacks a result wait for this lane too.
    pub(in crate::control) fn add_lane(&mut self, lane: GroupId) {
        for batch in self.batches.batches.values_mut() {
            if let Batch::Sealed { lanes, .. } | Batch::Asked { lanes, .. } = batch {
                lanes.push(lane);
            }
        }
    }

    pub(in crate::control) fn batch(
        &self,
        metadata: &ClusterMetadata,
        ReadBatch { task, interval }: ReadBatch,
    ) -> Result<Option<Batch>, BatchError> {
        let closed = &metadata.tasks.get(&task).ok_or(BatchError::Expired)?.closed;
        if let Some(result) = self.result(metadata, task, interval) {
            return result.map(|result| Some(Batch::Finished(result)));
        }
        match self.batches.batches.get(&(task, interval)) {
            _ if let Some(cause) = self.end_of_selected(metadata, task, interval) => Err(cause),
            None if self.is_taken(metadata, task, closed, interval) => Err(BatchError::Overlap),
            _ if metadata.tasks[&task].has_lost(interval.start, metadata.identity.role) => {
                Err(BatchError::Forgotten)
            }
            _ if closed.any_final(interval) || metadata.withholds(task) => Err(BatchError::Expired),
            batch => Ok(batch.cloned()),
        }
    }

    fn pending_collections(&self, _: ReadPendingCollections) -> PendingCollections {
        self.batches.pending.clone()
    }

    fn create_collection_job(
        &mut self,
        metadata: &ClusterMetadata,
        CreateCollectionJob { task, job, interval }: CreateCollectionJob,
    ) -> Result<(), BatchError> {
        let batch = self.batch(metadata, ReadBatch { task, interval });
        let jobs = self.batches.jobs.entry(task).or_default();
        match jobs.get(job) {
            Some(first) if first.interval != interval => return Err(BatchError::OtherInterval),
            None if metadata.format == Format::V1 && jobs.read().len() >= MAX_JOBS => {
                return Err(BatchError::TooManyRequests);
            }
            _ => {}
        }
        let state = match batch? {
            Some(Batch::Finished(_)) => JobState::Answered,
            _ => {
                if self.batches.pending.insert((task, interval)) {
                    self.demands.remove(&(task, interval));
                }
                JobState::Waiting
            }
        };
        let evicted = jobs.change(|jobs| jobs.insert(job, interval, state));
        self.batches.note_removed(task, evicted);
        Ok(())
    }

    fn delete_collection_job(&mut self, DeleteCollectionJob { task, job }: DeleteCollectionJob) {
        let deleted = self.batches.jobs.get_mut(&task).and_then(|it| it.change(|jobs| jobs.remove(job)));
        self.batches.note_removed(task, deleted);
    }

    fn is_job_aging(&self, IsJobAging { task, job }: IsJobAging) -> bool {
        self.batches.jobs.get(&task).is_some_and(|jobs| jobs.read().is_aging(job))
    }

    fn renew_job(&mut self, RenewJob { task, job: id }: RenewJob) {
        if let Some(jobs) = self.batches.jobs.get_mut(&task)
            && let Some(job) = jobs.get(id)
        {
            jobs.change(|jobs| jobs.insert(id, job.interval, job.state));
        }
    }

    fn give_up(&mut self, metadata: &ClusterMetadata, GiveUp { task, intervals }: GiveUp) {
        for interval in intervals {
            if let Some(Batch::Sealed { failure: Some(BatchError::TooSmall), .. }) =
                self.batches.batches.get(&(task, interval))
                && metadata.format.has(Capability::Format9)
            {
                self.batches.batches.remove(&(task, interval));
            }
            if !self.batches.batches.contains_key(&(task, interval)) {
                self.batches.dismiss(task, interval, JobState::TooSmall);
            }
        }
    }

    fn fail(&mut self, metadata: &ClusterMetadata, Fail { task, interval, cause }: Fail) {
        if let Some(batch) = self.batches.batches.get_mut(&(task, interval))
            // The Helper's share voids its refusals, but is of no use without the Leader's sums.
            && (cause == BatchError::Forgotten || !matches!(batch, Batch::Asked { share: Some(_), .. }))
            && let Batch::Sealed { lanes, .. } | Batch::Asked { lanes, .. } = batch
        {
            *batch = Batch::Sealed { lanes: std::mem::take(lanes), failure: Some(cause) };
            if cause == BatchError::Forgotten {
                self.lose_selected(metadata, task, interval);
            }
        }
    }

    /// The Helper has released the batch, so any earlier refusal is void.
    fn keep_share(&mut self, KeepShare { task, interval, share }: KeepShare) {
        if let Some(batch) = self.batches.batches.get_mut(&(task, interval))
            && let Batch::Sealed { lanes, .. } | Batch::Asked { lanes, share: None } = batch
        {
            *batch = Batch::Asked { lanes: std::mem::take(lanes), share: Some(share) };
        }
    }

    fn ask_helper(&mut self, metadata: &ClusterMetadata, AskHelper { task, interval }: AskHelper) -> bool {
        let Some(batch) = self.batches.batches.get_mut(&(task, interval)) else {
            return self.release(metadata, task, interval).is_some();
        };
        if let Batch::Sealed { lanes, failure: None } = batch {
            *batch = Batch::Asked { lanes: std::mem::take(lanes), share: None };
        }
        true
    }
}

impl Founded {
    pub(super) fn progress(
        &self,
        ReadProgress { task, job }: ReadProgress,
    ) -> Option<(Interval, Result<Progress, BatchError>)> {
        let Job { interval, state, .. } = self.collection.batches.jobs.get(&task)?.get(job)?;
        if state == JobState::TooSmall {
            return Some((interval, Err(BatchError::TooSmall)));
        }
        let progress = self.collection.batch(&self.metadata, ReadBatch { task, interval }).and_then(
            |batch| match batch {
                None if state == JobState::Answered && self.has_lost_bucket(task, interval) => {
                    Err(BatchError::Forgotten)
                }
                // The batch that it overlapped has since been refused, but nothing is done for a job that has its answer.
                None if state == JobState::Answered => Err(BatchError::Overlap),
                None => Ok(Progress::Waiting),
                Some(Batch::Asked { .. }) => Ok(Progress::Sealed),
                Some(Batch::Sealed { failure, .. }) => failure.map_or(Ok(Progress::Sealed), Err),
                Some(Batch::Finished(result)) => Ok(Progress::Finished(result.body)),
            },
        );
        Some((interval, progress))
    }

    fn seal(&mut self, Seal { task, interval, aggregated, now }: Seal) -> bool {
        if !self.collection.batches.pending.contains(&(task, interval))
            || self.collection.batch(&self.metadata, ReadBatch { task, interval }) != Ok(None)
        {
            return false;
        }
        let settings = &self.metadata.tasks[&task].settings;
        if aggregated < settings.task.min_batch_size || now < settings.seals_at(interval) {
            return false;
        }
        let lanes = self.metadata.placement.lanes().collect();
        self.collection.batches.batches.insert((task, interval), Batch::Sealed { lanes, failure: None });
        // A batch that the Helper refuses is still driven on, since the Helper may have released it all the same.
        let refused = self.collection.unfinished(task);
        self.collection
            .dismiss_where(task, |other| other.overlaps(&interval) && refused.binary_search(&other).is_err());
        self.change_task(task).closed.seal(interval);
        true
    }

    fn note_spoiled(&mut self, NoteSpoiled { task, buckets }: NoteSpoiled) {
        let Some(record) = self.metadata.tasks.get(&task) else { return };
        let all = BTreeSet::from_iter(record.spoiled.iter().copied().chain(buckets));
        let mut all =
            Vec::from_iter(all.into_iter().filter(|&it| !record.closed.any_final(Interval::of(it))));
        self.change_task(task).spoiled = all.split_off(all.len().saturating_sub(MOST_SPOILED));
    }

    pub(super) fn finish(&mut self, Finish { task, result }: Finish) -> Result<Finished, BatchError> {
        let interval = result.request.batch;
        if let Some(Batch::Finished(first)) =
            self.collection.batch(&self.metadata, ReadBatch { task, interval })?
        {
            return Ok(first);
        }
        if result.request.count < self.metadata.tasks[&task].settings.task.min_batch_size {
            return Err(BatchError::TooSmall);
        }
        self.collection.batches.batches.remove(&(task, interval));
        self.collection.store_result(task, result.request, Some(result.body.clone()));
        self.collection.batches.dismiss(task, interval, JobState::Answered);
        self.change_task(task).closed.collect(interval);
        if self.metadata.format.has(Capability::Format9) {
            let long_ago = self.metadata.watermark.unwrap_or_default().minus(REMEMBERED_SECS);
            let edge = self.metadata.tasks[&task].settings.expired_before(long_ago);
            self.change_task(task).closed.pack(edge);
        }
        if self.metadata.format.has(Capability::LooseEdges) {
            self.collection.dissolve_where(task, |other| other.overlaps(&interval));
        }
        Ok(result)
    }
}
