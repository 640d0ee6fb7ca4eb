//! Requests for batches that are not yet sealed: holding their seals, and cancelling them.

use std::{collections::BTreeMap, ops::RangeInclusive};

use dap::{Bucket, Interval, JobId, Time};
use serde::{Deserialize, Serialize};

use super::collection_jobs::TaskJobs;
use crate::control::{ClusterMetadata, Collection};
use crate::{TaskKey, message::requests};

requests! {
    V4 Command HoldSeal => Time;
    V4 Command CancelRequests => ();
    V5 Query ReadHolds => BTreeMap<Bucket, Time>;
    V5 Query ReadRenewals => BTreeMap<(TaskKey, JobId), u64>;
}

handlers! {
    commands: collection.cancel_requests, collection.hold_seal(metadata);
    queries: collection.holds, collection.renewals;
}

/// Asks for every task's waiting jobs with these IDs, each with a number that grows whenever it is renewed. Only 0.5.0 asks.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadRenewals(pub RangeInclusive<JobId>);

/// Asks when each of a task's holds began, by its batch's first bucket.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadHolds(pub TaskKey);

/// Records that a requested batch could be sealed, and waits for late reports. The reply is when that was first
/// recorded, so neither a new request nor a new leader of control makes the wait longer.
#[derive(Debug, Serialize, Deserialize)]
pub struct HoldSeal {
    /// The batch's task.
    pub task: TaskKey,
    /// The batch's first bucket. Requests that start alike share one hold.
    pub start: Bucket,
    /// Cluster time.
    pub now: Time,
}

/// Deletes every collection job that waits for one of these intervals. One that has been sealed is left alone.
#[derive(Debug, Serialize, Deserialize)]
pub struct CancelRequests {
    /// The task that the jobs collect from.
    pub task: TaskKey,
    /// The intervals that are no longer wanted.
    pub intervals: Vec<Interval>,
}

/// When each hold began, by its batch's first bucket.
pub(crate) type Holds = BTreeMap<(TaskKey, Bucket), Time>;

impl Collection {
    fn hold_seal(&mut self, metadata: &ClusterMetadata, HoldSeal { task, start, now }: HoldSeal) -> Time {
        let tasks = &metadata.tasks;
        let all = (TaskKey(0), Bucket(0))..=(TaskKey(u32::MAX), Bucket(u64::MAX));
        let own = (task, Bucket(0))..=(task, Bucket(u64::MAX));
        let tidied = if metadata.format.has(crate::Capability::TaskTable) { own } else { all };
        let is_over =
            |&(task, start): &_, _: &mut _| tasks.get(&task).is_none_or(|it| !it.closed.is_open(start));
        self.holds.extract_if(tidied, is_over).for_each(drop);
        *self.holds.entry((task, start)).or_insert(now)
    }

    fn holds(&self, ReadHolds(task): ReadHolds) -> BTreeMap<Bucket, Time> {
        let of_task = self.holds.range((task, Bucket(0))..=(task, Bucket(u64::MAX)));
        of_task.map(|(&(_, start), &since)| (start, since)).collect()
    }

    fn renewals(&self, ReadRenewals(ids): ReadRenewals) -> BTreeMap<(TaskKey, JobId), u64> {
        let of_task = |(&task, jobs)| {
            TaskJobs::waiting_among(jobs, ids.clone()).map(move |(job, renewal)| ((task, job), renewal))
        };
        self.batches.jobs.iter().flat_map(of_task).collect()
    }

    fn cancel_requests(&mut self, CancelRequests { task, intervals }: CancelRequests) {
        for interval in intervals {
            self.batches.cancel(task, interval);
        }
    }
}
