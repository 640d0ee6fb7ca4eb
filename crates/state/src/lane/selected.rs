//! What a lane does for a task whose batches the Leader [selects](crate::control::TakePlaces).

use std::io;

use dap::{BatchNumber, Bucket, JobId, Reason};
use serde::{Deserialize, Serialize};
use serde_with::{As, Same};

use super::{Job, Lane};
use crate::{TaskKey, aggregates::ReadFills, format::StoredLayout, message::requests};

requests! {
    V6 Command CutJob => Option<Job>;
    V6 Query ReadTally => Tally;
    V7 Command SiftJob => bool;
}

/// Closes a job that no send may have left, rejects some of its reports, and puts any others in a new job. The reply says whether
/// that happened.
#[derive(Debug, Serialize, Deserialize)]
pub struct SiftJob {
    /// The job to close.
    pub id: JobId,
    /// The position and bucket of each invalid report, in order, and what is wrong with it.
    #[serde(with = "As::<Vec<(Same, Same, StoredLayout)>>")]
    pub invalid: Vec<(u32, Bucket, Reason)>,
    /// The ID of the new job.
    pub rest: JobId,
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

    pub(super) fn sift_job(&mut self, SiftJob { id, invalid, rest }: SiftJob) -> io::Result<bool> {
        let is_sound = |job: &Job| {
            job.sends_in_doubt == 0
                && invalid.is_sorted_by(|a, b| a.0 < b.0)
                && invalid.iter().all(|&(position, ..)| job.has_member(position))
        };
        let job = self.pending.jobs().get(&id).is_some_and(is_sound).then(|| self.pending.remove_job(id));
        let Some(job) = job.flatten() else { return Ok(false) };
        for &(_, bucket, reason) in &invalid {
            self.live_account(job.task, bucket).map_or(Ok(()), |account| account.reject(reason))?;
        }
        let kept =
            Vec::from_iter(job.members().filter(|at| invalid.binary_search_by_key(at, |it| it.0).is_err()));
        job.with_only(&kept).into_iter().for_each(|job| self.pending.insert_job(rest, job));
        Ok(true)
    }

    pub(super) fn tally(&self, ReadTally { task, batch, mut jobs }: ReadTally) -> Tally {
        jobs.retain(|id| !self.pending.jobs().contains_key(id));
        let fills = self.aggregates.fills(ReadFills { task, intervals: vec![batch.interval()] });
        let first = self.aggregates.first_with_counts(task, batch.interval());
        Tally { closed: jobs, aggregated: fills[0].aggregated, oldest: first.map(Bucket::dated) }
    }
}
