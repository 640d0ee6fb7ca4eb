//! Gives up pending reports that no replica's log has any more.

use std::{collections::BTreeMap, io};

use dap::{Bucket, Reason};
use serde::{Deserialize, Serialize};

use super::{Job, Lane, Stretch, Waiting};
use crate::{TaskKey, message::requests};

requests! {
    V7 Command WriteOff => bool;
    V7 Query ReadPending => (Vec<Waiting>, BTreeMap<Bucket, u64>);
}

/// Asks for all of a task's runs and jobs, and for how many reports each bucket has pending at the same moment.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadPending(pub TaskKey);

/// Rejects a task's reports from before the log's start as dropped. The reply says whether that happened. It does not if one of
/// the jobs [may have counted](Job::is_in_doubt), or if the ledger would not balance.
#[derive(Debug, Serialize, Deserialize)]
pub struct WriteOff {
    /// The reports' task.
    pub task: TaskKey,
    /// The log's first entry. Each of the task's jobs that needs an earlier one is closed.
    pub start: u64,
    /// The runs, or their first parts, that lie before it.
    pub runs: Vec<Stretch>,
    /// How many reports of each bucket those runs and jobs have.
    pub counts: BTreeMap<Bucket, u64>,
}

impl Job {
    /// Whether the Helper may have counted it, and no operator has accepted that risk.
    pub fn is_in_doubt(&self) -> bool {
        self.sends_in_doubt > 0 && self.encoding != Self::WAIVED_ENCODING
    }
}

impl Lane {
    pub(super) fn read_pending(
        &self,
        ReadPending(task): ReadPending,
    ) -> (Vec<Waiting>, BTreeMap<Bucket, u64>) {
        (self.waiting(task), self.aggregates.pending_by_bucket(task).collect())
    }

    pub(super) fn write_off(
        &mut self,
        WriteOff { task, start, runs, mut counts }: WriteOff,
    ) -> io::Result<bool> {
        let (waiting, pending) = self.read_pending(ReadPending(task));
        // Any other bucket has expired since.
        counts.retain(|bucket, _| pending.contains_key(bucket));
        let jobs = self.pending.jobs().iter().filter(|(_, job)| job.task == task && job.first() < start);
        let in_runs = runs.iter().map(|it| u64::from(it.run.count));
        let removed: u64 = jobs.clone().map(|(_, job)| job.count()).chain(in_runs).sum();
        let size = |one: &Waiting| match one {
            Waiting::Run(stretch) => stretch.run.count.into(),
            Waiting::Job(job) => job.count(),
        };
        let (listed, rejected) = (waiting.iter().map(size).sum::<u64>(), counts.values().sum::<u64>());
        let is_sound = rejected <= removed
            && pending.values().sum::<u64>() + removed <= listed + rejected
            && counts.iter().all(|(bucket, count)| *count <= pending[bucket])
            && !jobs.clone().any(|(_, job)| job.is_in_doubt());
        let jobs = Vec::from_iter(jobs.map(|(&id, _)| id));
        // The lost part of a run may have no report, if a job has taken the run's earlier ones.
        if runs.is_empty() && jobs.is_empty()
            || !is_sound
            || !(runs.is_empty() || self.pending.take(task, &runs)?)
        {
            return Ok(false);
        }
        jobs.into_iter().for_each(|id| _ = self.pending.remove_job(id));
        for (bucket, count) in counts {
            let account = self.aggregates.account(task, bucket);
            (0..count).try_for_each(|_| account.reject(Reason::ReportDropped))?;
        }
        Ok(true)
    }
}
