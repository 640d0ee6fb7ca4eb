//! Batches, and the collectors' requests for them.
//!
//! Invariants:
//! - A task's batches never overlap, and none is made from an expired bucket or below the minimum size.
//! - A request closes nothing. A sealed batch is driven on whether or not anybody still asks.
//! - The first result stored for a batch is its result for good.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use dap::{Bucket, Interval, JobId, Time, collect::ShareRequest};
use serde::{Deserialize, Serialize};

use super::Founded;
use crate::{Closed, GroupId, TaskKey, message::requests};

/// The most collection jobs that one task may have. They are forgotten when deleted, or with their buckets.
const MAX_REQUESTS: usize = 100_000;

requests! {
    80: Command Ask => Result<(), BatchError>;
    81: Command Forget => ();
    82: Command Seal => bool;
    83: Command Fail => ();
    84: Command Finish => Result<Finished, BatchError>;
    85: Query ReadProgress => Option<(Interval, Result<Progress, BatchError>)>;
    86: Query ReadBatch => Result<Option<Batch>, BatchError>;
    87: Query ReadAgenda => Agenda;
}

/// A collector's request.
#[derive(Debug, Serialize, Deserialize)]
pub struct Ask {
    pub task: TaskKey,
    pub job: JobId,
    pub interval: Interval,
}

/// Deletes a collector's request, and nothing else.
#[derive(Debug, Serialize, Deserialize)]
pub struct Forget {
    pub task: TaskKey,
    pub job: JobId,
}

/// Makes a batch on the Leader. The reply says whether it did.
#[derive(Debug, Serialize, Deserialize)]
pub struct Seal {
    pub task: TaskKey,
    pub interval: Interval,
    /// Reports that the lanes have already aggregated.
    pub aggregated: u64,
    pub now: Time,
}

/// Records why the Helper refuses a sealed batch, for collectors to see.
#[derive(Debug, Serialize, Deserialize)]
pub struct Fail {
    pub task: TaskKey,
    pub interval: Interval,
    pub cause: BatchError,
}

/// Stores a batch's result. The reply is the result that won. On the Helper this also makes the batch.
#[derive(Debug, Serialize, Deserialize)]
pub struct Finish {
    pub task: TaskKey,
    pub result: Finished,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ReadProgress {
    pub task: TaskKey,
    pub job: JobId,
}

/// Asks for the batch with exactly this interval, or whether there could still be one.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadBatch {
    pub task: TaskKey,
    pub interval: Interval,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ReadAgenda;

/// The intervals that need the Leader's collection driver: asked for, or sealed without a result.
pub type Agenda = BTreeSet<(TaskKey, Interval)>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finished {
    pub request: ShareRequest,
    /// The body of every reply. Its shares are encrypted to the collector.
    pub body: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Batch {
    Sealed {
        /// The lanes that served at the seal. A later lane knows of the seal before it takes a report.
        lanes: Vec<GroupId>,
        failure: Option<BatchError>,
    },
    Finished(Finished),
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    Waiting,
    Sealed,
    Finished(Bytes),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum BatchError {
    #[error("the interval overlaps another batch")]
    Overlap,
    #[error("the interval holds a bucket that has expired or cannot be collected")]
    Expired,
    #[error("the batch holds fewer valid reports than the task's minimum")]
    TooSmall,
    #[error("the aggregators disagree on the reports in the batch")]
    Mismatch,
    #[error("this collection job was made for another interval")]
    OtherInterval,
    #[error("the task has too many collection jobs: delete some")]
    TooManyRequests,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Batches {
    pub batches: BTreeMap<(TaskKey, Interval), Batch>,
    pub requests: BTreeMap<TaskKey, BTreeMap<JobId, Interval>>,
    pub agenda: Agenda,
}

impl Batches {
    pub fn expire(&mut self, task: TaskKey, before: Bucket) {
        self.agenda.retain(|&(other, interval)| other != task || interval.start >= before);
        self.requests
            .entry(task)
            .or_default()
            .retain(|_, interval| interval.start >= before || self.batches.contains_key(&(task, *interval)));
    }
}

impl Founded {
    fn closed(&mut self, task: TaskKey) -> &mut Closed {
        &mut self
            .change_view()
            .tasks
            .get_mut(&task)
            .expect("the batch was looked up, so its task exists")
            .closed
    }

    pub(super) fn batch(&self, ReadBatch { task, interval }: ReadBatch) -> Result<Option<Batch>, BatchError> {
        let closed = &self.view.tasks.get(&task).ok_or(BatchError::Expired)?.closed;
        match self.batches.batches.get(&(task, interval)) {
            Some(batch @ Batch::Finished(_)) => Ok(Some(batch.clone())),
            None if closed.any_sealed(interval) => Err(BatchError::Overlap),
            _ if closed.any_final(interval) => Err(BatchError::Expired),
            batch => Ok(batch.cloned()),
        }
    }

    pub(super) fn agenda(&self) -> Agenda {
        self.batches.agenda.clone()
    }

    pub(super) fn progress(
        &self,
        ReadProgress { task, job }: ReadProgress,
    ) -> Option<(Interval, Result<Progress, BatchError>)> {
        let interval = *self.batches.requests.get(&task)?.get(&job)?;
        let progress = self.batch(ReadBatch { task, interval }).and_then(|batch| match batch {
            None => Ok(Progress::Waiting),
            Some(Batch::Sealed { failure, .. }) => failure.map_or(Ok(Progress::Sealed), Err),
            Some(Batch::Finished(result)) => Ok(Progress::Finished(result.body)),
        });
        Some((interval, progress))
    }

    pub(super) fn ask(&mut self, Ask { task, job, interval }: Ask) -> Result<(), BatchError> {
        let batch = self.batch(ReadBatch { task, interval });
        let requests = self.batches.requests.entry(task).or_default();
        match requests.get(&job) {
            Some(&first) if first != interval => return Err(BatchError::OtherInterval),
            None if requests.len() >= MAX_REQUESTS => return Err(BatchError::TooManyRequests),
            _ => {}
        }
        if batch?.is_none() {
            self.batches.agenda.insert((task, interval));
        }
        requests.insert(job, interval);
        Ok(())
    }

    pub(super) fn forget(&mut self, Forget { task, job }: Forget) {
        let Batches { batches, requests, agenda } = &mut self.batches;
        if let Some(requests) = requests.get_mut(&task)
            && let Some(interval) = requests.remove(&job)
            && !batches.contains_key(&(task, interval))
            && !requests.values().any(|&other| other == interval)
        {
            agenda.remove(&(task, interval));
        }
    }

    pub(super) fn seal(&mut self, Seal { task, interval, aggregated, now }: Seal) -> bool {
        if !self.batches.agenda.contains(&(task, interval))
            || self.batch(ReadBatch { task, interval }) != Ok(None)
        {
            return false;
        }
        let settings = &self.view.tasks[&task].settings;
        if aggregated < settings.task.min_batch_size || now < settings.seals_at(interval) {
            return false;
        }
        let lanes = self.view.placement.lanes().collect();
        self.batches.batches.insert((task, interval), Batch::Sealed { lanes, failure: None });
        self.batches
            .agenda
            .retain(|&(key, other)| key != task || other == interval || !other.overlaps(&interval));
        self.closed(task).seal(interval);
        true
    }

    pub(super) fn fail(&mut self, Fail { task, interval, cause }: Fail) {
        if let Some(Batch::Sealed { failure, .. }) = self.batches.batches.get_mut(&(task, interval)) {
            *failure = Some(cause);
        }
    }

    pub(super) fn finish(&mut self, Finish { task, result }: Finish) -> Result<Finished, BatchError> {
        let interval = result.request.batch;
        if let Some(Batch::Finished(first)) = self.batch(ReadBatch { task, interval })? {
            return Ok(first);
        }
        if result.request.count < self.view.tasks[&task].settings.task.min_batch_size {
            return Err(BatchError::TooSmall);
        }
        self.batches.batches.insert((task, interval), Batch::Finished(result.clone()));
        self.batches.agenda.remove(&(task, interval));
        self.closed(task).collect(interval);
        Ok(result)
    }
}
