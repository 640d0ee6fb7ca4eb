//! The requests that format 1 has for jobs, where a job holds one bucket. Their encodings are frozen.
//!
//! Each is a special case of the request of the same name in [`super`], and a lane handles it by converting it. A
//! driver converts the other way for as long as its cluster is at format 1. What only a later format can describe,
//! such as a job of several buckets, is left out of the replies: a driver that knows of that format will take it up.

use std::{collections::BTreeMap, io, ops::Range};

use crypto::BatchAggregation;
use dap::{JobId, Reason, Time};
use serde::{Deserialize, Serialize};
use serde_with::As;

use super::{
    self as current, BucketOutcome, Lane, Origin, QueueKey, QueueName, Ready, Run, Section, Stretch, Urgency,
    work::AwaitedBuckets,
};
use crate::{TaskKey, control::PendingCollections, format::StoredLayout, message::requests, shard::Claimed};

/// How many queues are listed for their place in the log alone. They share a second `runs_per_task`.
const OLDEST_QUEUES: usize = 4;

requests! {
    11: Command CreateJob => Option<Job>;
    12: Command FinishJob => bool;
    15: Command Move => bool;
    16: Query ReadWork => BTreeMap<TaskKey, TaskWork>;
    17: Query ReadJob => Option<Job>;
}

/// The value needs a later format.
#[derive(Debug, thiserror::Error)]
#[error("format 1 cannot describe a job of several buckets, or a retry")]
pub struct NeedsLaterFormat;

/// The one key of all these stretches' sections, and their runs.
fn of_one_key(task: TaskKey, stretches: &[Stretch]) -> Result<(QueueKey, Vec<Run>), NeedsLaterFormat> {
    match stretches.first().map(Stretch::queue) {
        Some(name @ QueueName::Bucket { bucket, due }) if stretches.iter().all(|it| it.queue() == name) => {
            Ok((QueueKey { task, bucket, due }, stretches.iter().map(|stretch| stretch.run).collect()))
        }
        _ => Err(NeedsLaterFormat),
    }
}

fn stretches(key: QueueKey, runs: Vec<Run>) -> Vec<Stretch> {
    runs.into_iter().map(|run| Stretch::of(key, run)).collect()
}

/// A [`current::Job`] of one queue's runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    /// The task, bucket and due time of all its reports.
    pub queue: QueueKey,
    /// Where its reports lie in the log.
    pub runs: Vec<Run>,
    /// See [`current::Job::positions`].
    pub positions: Range<u32>,
    /// See [`current::Job::skipped`].
    pub skipped: Vec<u32>,
    /// See [`current::Job::encoding`].
    pub encoding: u8,
    /// See [`current::Job::is_refused`].
    pub is_refused: bool,
    /// See [`current::Job::sends_in_doubt`].
    pub sends_in_doubt: u64,
    accepted_when_invalid: Option<u64>,
}

impl From<Job> for current::Job {
    fn from(job: Job) -> Self {
        Self {
            task: job.queue.task,
            stretches: stretches(job.queue, job.runs),
            positions: job.positions,
            skipped: job.skipped,
            encoding: job.encoding,
            is_refused: job.is_refused,
            sends_in_doubt: job.sends_in_doubt,
            accepted_when_invalid: job.accepted_when_invalid,
            retry_at: None,
        }
    }
}

impl TryFrom<&current::Job> for Job {
    type Error = NeedsLaterFormat;

    fn try_from(job: &current::Job) -> Result<Self, Self::Error> {
        let (queue, runs) = of_one_key(job.task, &job.stretches)?;
        let released = Self {
            queue,
            runs,
            positions: job.positions.clone(),
            skipped: job.skipped.clone(),
            encoding: job.encoding,
            is_refused: job.is_refused,
            sends_in_doubt: job.sends_in_doubt,
            accepted_when_invalid: job.accepted_when_invalid,
        };
        job.retry_at.is_none().then_some(released).ok_or(NeedsLaterFormat)
    }
}

/// A [`current::CreateJob`] of one queue's runs.
#[derive(Debug, Serialize, Deserialize)]
pub struct CreateJob {
    /// The new job's ID.
    pub id: JobId,
    /// The queue that holds the runs.
    pub queue: QueueKey,
    /// The runs to take.
    pub runs: Vec<Run>,
    /// Each claim that did not win, with its report's position, in order.
    pub lost: Vec<(u32, Claimed)>,
    /// See [`current::Job::encoding`].
    pub encoding: u8,
}

impl From<CreateJob> for current::CreateJob {
    fn from(CreateJob { id, queue, runs, lost, encoding }: CreateJob) -> Self {
        let lost = lost.into_iter().map(|(position, claimed)| (position, queue.bucket, claimed)).collect();
        Self { id, task: queue.task, stretches: stretches(queue, runs), lost, encoding }
    }
}

impl TryFrom<&current::CreateJob> for CreateJob {
    type Error = NeedsLaterFormat;

    fn try_from(command: &current::CreateJob) -> Result<Self, Self::Error> {
        let (queue, runs) = of_one_key(command.task, &command.stretches)?;
        let lost = command.lost.iter().map(|&(position, _, claimed)| (position, claimed)).collect();
        Ok(Self { id: command.id, queue, runs, lost, encoding: command.encoding })
    }
}

/// A [`current::FinishJob`] of one bucket, with no successor.
#[derive(Debug, Serialize, Deserialize)]
pub struct FinishJob {
    /// The job to close.
    pub id: JobId,
    /// See [`BucketOutcome::aggregation`].
    pub aggregation: BatchAggregation,
    /// See [`BucketOutcome::rejected`].
    #[serde(with = "As::<Vec<StoredLayout>>")]
    pub rejected: Vec<Reason>,
    /// See [`current::FinishJob::answered`].
    pub answered: bool,
}

impl TryFrom<&current::FinishJob> for FinishJob {
    type Error = NeedsLaterFormat;

    fn try_from(command: &current::FinishJob) -> Result<Self, Self::Error> {
        let (Some((_, outcome)), 1, None) =
            (command.buckets.first_key_value(), command.buckets.len(), &command.retry)
        else {
            return Err(NeedsLaterFormat);
        };
        let BucketOutcome { aggregation, rejected } = outcome.clone();
        Ok(Self { id: command.id, aggregation, rejected, answered: command.answered })
    }
}

/// A [`current::Move`] of one queue's reports.
#[derive(Debug, Serialize, Deserialize)]
pub struct Move {
    /// See [`current::Move::source`].
    pub source: Source,
    /// See [`current::Move::sections`].
    pub sections: Vec<(Origin, Section)>,
}

impl From<Move> for current::Move {
    fn from(Move { source, sections }: Move) -> Self {
        Self { source: source.into(), sections }
    }
}

/// A [`current::Source`] that is not in a late queue.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Source {
    /// A run in this queue.
    Run(QueueKey, Run),
    /// The open job with this ID.
    Job(JobId),
}

impl From<Source> for current::Source {
    fn from(source: Source) -> Self {
        match source {
            Source::Run(key, run) => Self::Run(key.task, Stretch::of(key, run)),
            Source::Job(id) => Self::Job(id),
        }
    }
}

impl TryFrom<current::Source> for Source {
    type Error = NeedsLaterFormat;

    fn try_from(source: current::Source) -> Result<Self, Self::Error> {
        match source {
            current::Source::Run(task, stretch) => {
                of_one_key(task, &[stretch]).map(|(key, runs)| Self::Run(key, runs[0]))
            }
            current::Source::Job(id) => Ok(Self::Job(id)),
        }
    }
}

/// A [`current::ReadJob`].
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadJob(pub JobId);

/// A [`current::ReadWork`] whose reply keeps each queue apart.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadWork {
    /// See [`current::ReadWork::now`].
    pub now: Time,
    /// The most runs to list for each task, in order of urgency.
    pub runs_per_task: usize,
    /// See [`current::ReadWork::asked`].
    pub asked: PendingCollections,
}

/// What there is to do for one task.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct TaskWork {
    /// Its open jobs that format 1 can describe.
    pub jobs: Vec<OpenJob>,
    /// The queues that are due: those of sealed buckets, then those asked for, then the rest, oldest first.
    /// Those that lie furthest back in the log are listed even if the others leave no room.
    pub queues: Vec<QueueWork>,
}

/// The summary of an open job.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OpenJob {
    /// The job's ID.
    pub id: JobId,
    /// See [`current::Job::count`].
    pub count: u64,
    /// See [`current::Job::bytes`].
    pub bytes: u64,
    /// See [`current::Job::first`].
    pub first: u64,
}

/// The first runs of one queue.
#[derive(Debug, Serialize, Deserialize)]
pub struct QueueWork {
    /// Names the queue.
    pub key: QueueKey,
    /// Whether a sealed batch waits for its reports.
    pub sealed: bool,
    /// The runs, in the order of the log.
    pub runs: Vec<Run>,
}

impl From<TaskWork> for current::TaskWork {
    /// Each queue becomes a list of its own, so no job that is cut from them has two buckets.
    fn from(TaskWork { jobs, queues }: TaskWork) -> Self {
        let job = |OpenJob { id, count, bytes, first }| current::OpenJob {
            id,
            count,
            bytes,
            first,
            retry_at: None,
        };
        let ready = |QueueWork { key, sealed, runs }| Ready {
            urgency: if sealed { Urgency::Sealed } else { Urgency::Usual },
            stretches: stretches(key, runs),
        };
        Self { jobs: jobs.into_iter().map(job).collect(), ready: queues.into_iter().map(ready).collect() }
    }
}

impl Lane {
    /// The job, if format 1 can describe it.
    pub(super) fn job_v1(&self, id: JobId) -> Option<Job> {
        self.pending.jobs().get(&id)?.try_into().ok()
    }

    pub(super) fn create_job_v1(&mut self, command: CreateJob) -> io::Result<Option<Job>> {
        Ok(self.create_job(command.into())?.and_then(|job| Job::try_from(&job).ok()))
    }

    pub(super) fn finish_job_v1(
        &mut self,
        FinishJob { id, aggregation, rejected, answered }: FinishJob,
    ) -> io::Result<bool> {
        let Some(job) = self.job_v1(id) else { return Ok(false) };
        let buckets = [(job.queue.bucket, BucketOutcome { aggregation, rejected })].into();
        self.finish_job(current::FinishJob { id, buckets, retry: None, answered })
    }

    pub(super) fn work_v1(
        &self,
        ReadWork { now, runs_per_task, asked }: ReadWork,
    ) -> BTreeMap<TaskKey, TaskWork> {
        let mut work = BTreeMap::<TaskKey, TaskWork>::new();
        for (&id, job) in self.pending.jobs().iter().filter(|(_, job)| Job::try_from(*job).is_ok()) {
            let open = OpenJob { id, count: job.count(), bytes: job.bytes(), first: job.first() };
            work.entry(job.task).or_default().jobs.push(open);
        }
        for (&task, of_task) in self.pending.tasks() {
            let asked = AwaitedBuckets::asked(task, &asked);
            let due = of_task.iter().filter_map(|(name, queue)| match *name {
                QueueName::Bucket { bucket, due } if due <= now => {
                    Some((self.urgency(task, bucket, &asked), QueueKey { task, bucket, due }, queue))
                }
                _ => None,
            });
            let mut due = Vec::from_iter(due);
            due.sort_by_key(|&(urgency, ..)| urgency);
            let mut starts: Vec<_> = due.iter().map(|(.., queue)| queue.first()).collect();
            starts.sort_unstable();
            let last_of_oldest = starts.iter().take(OLDEST_QUEUES).next_back();
            let mut room = runs_per_task;
            for (urgency, key, queue) in due {
                let at_least =
                    if Some(&queue.first()) <= last_of_oldest { runs_per_task / OLDEST_QUEUES } else { 0 };
                let runs =
                    Vec::from_iter(queue.stretches().take(room.max(at_least)).map(|stretch| stretch.run));
                room = room.saturating_sub(runs.len());
                if !runs.is_empty() {
                    let sealed = urgency == Urgency::Sealed;
                    work.entry(task).or_default().queues.push(QueueWork { key, sealed, runs });
                }
            }
        }
        work
    }
}
