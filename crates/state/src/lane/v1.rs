//! The commands that format 1 has for jobs, where a job holds one bucket. Their encodings are frozen.
//!
//! They are no longer sent, but old logs hold them. Each is a special case of the command of the same name in
//! [`super`], and a lane applies it by converting it.

use std::{io, ops::Range};

use crypto::BatchAggregation;
use dap::{JobId, Reason};
use serde::{Deserialize, Serialize};
use serde_with::As;

use super::{self as current, BucketOutcome, Lane, Origin, QueueKey, QueueName, Run, Section, Stretch};
use crate::{TaskKey, format::StoredLayout, message::requests, shard::Claimed};

requests! {
    V1 Command CreateJob as CreateJobV1 => Option<Job>;
    V1 Command FinishJob as FinishJobV1 => bool;
    V1 Command Move as MoveV1 => bool;
}

/// The one key of all these stretches' sections, if they have one, and their runs.
fn of_one_key(task: TaskKey, stretches: &[Stretch]) -> Option<(QueueKey, Vec<Run>)> {
    match stretches.first()?.queue() {
        name @ QueueName::Bucket { bucket, due } if stretches.iter().all(|it| it.queue() == name) => {
            Some((QueueKey { task, bucket, due }, stretches.iter().map(|stretch| stretch.run).collect()))
        }
        _ => None,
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

impl Job {
    /// The same job, unless it has several buckets or is a retry.
    fn of(job: &current::Job) -> Option<Self> {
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
        job.retry_at.is_none().then_some(released)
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

impl Source {
    /// The same source, unless it is in a late queue.
    pub(super) fn of(source: current::Source) -> Option<Self> {
        match source {
            current::Source::Run(task, stretch) => {
                of_one_key(task, &[stretch]).map(|(key, runs)| Self::Run(key, runs[0]))
            }
            current::Source::Job(id) => Some(Self::Job(id)),
        }
    }
}

impl Lane {
    pub(super) fn create_job_v1(&mut self, command: CreateJob) -> io::Result<Option<Job>> {
        Ok(self.create_job(command.into(), Default::default())?.and_then(|job| Job::of(&job)))
    }

    pub(super) fn finish_job_v1(
        &mut self,
        FinishJob { id, aggregation, rejected, answered }: FinishJob,
    ) -> io::Result<bool> {
        let Some(job) = self.pending.jobs().get(&id).and_then(Job::of) else { return Ok(false) };
        let buckets = [(job.queue.bucket, BucketOutcome { aggregation, rejected })].into();
        self.finish_job(current::FinishJob { id, buckets, retry: None, answered }, 0)
    }
}
