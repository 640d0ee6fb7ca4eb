//! What a lane does for a task whose batches the Leader [selects](crate::control::TakePlaces).

use dap::{BatchNumber, Bucket, JobId};
use serde::{Deserialize, Serialize};

use super::{Job, Lane};
use crate::{TaskKey, aggregates::ReadFills, message::requests};

requests! {
    since V6;
    Command CutJob => Option<Job>;
    Query ReadTally => Tally;
}

/// Shortens a job to its places in a batch, which comes before its first send. It is safe to repeat. The reply is the job,
/// if it is open.
#[derive(Debug, Serialize, Deserialize)]
pub struct CutJob {
    /// The job to shorten.
    pub id: JobId,
    /// How many of its reports it keeps.
    pub keep: u64,
    /// The ID of a new job, which takes the others.
    pub rest: JobId,
}

/// Asks how far a lane's jobs have filled a batch.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadTally {
    /// The batch's task.
    pub task: TaskKey,
    /// The batch.
    pub batch: BatchNumber,
    /// The lane's jobs that hold places.
    pub jobs: Vec<JobId>,
}

/// One lane's part in a batch, at one moment.
#[derive(Debug, Serialize, Deserialize)]
pub struct Tally {
    /// Those of the jobs that are no longer open.
    pub closed: Vec<JobId>,
    /// The lane's reports in the batch, which include all that those jobs have added.
    pub aggregated: u64,
    /// The earliest bucket of any report that the Helper has accepted for it, even if that has expired.
    pub oldest: Option<Bucket>,
}

impl Lane {
    pub(super) fn cut_job(&mut self, CutJob { id, keep, rest }: CutJob) -> Option<Job> {
        if let Some([kept, others]) = self.pending.jobs().get(&id)?.cut(keep) {
            self.pending.insert_job(id, kept);
            self.pending.insert_job(rest, others);
        }
        self.pending.jobs().get(&id).cloned()
    }

    pub(super) fn tally(&self, ReadTally { task, batch, mut jobs }: ReadTally) -> Tally {
        jobs.retain(|id| !self.pending.jobs().contains_key(id));
        let fills = self.aggregates.fills(ReadFills { task, intervals: vec![batch.interval()] });
        let first = self.aggregates.first_with_counts(task, batch.interval());
        Tally { closed: jobs, aggregated: fills[0].aggregated, oldest: first.map(Bucket::dated) }
    }
}
