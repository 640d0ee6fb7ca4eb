//! Finding the edges of the result that an interval overlaps, and counting those that begin in one.

use dap::{Bucket, Interval};
use serde::{Deserialize, Serialize};

use super::{Batch, Founded};
use crate::{TaskKey, message::requests, usage::CountResults};

requests! {
    since V6;
    Query ReadFirstResult => Option<Interval>;
}

/// Asks for the earliest batch that has a result and overlaps an interval.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadFirstResult {
    /// The batch's task.
    pub task: TaskKey,
    /// The buckets that a collector has asked for.
    pub interval: Interval,
}

impl Founded {
    fn results_starting(
        &self,
        task: TaskKey,
        from: Bucket,
        to: Bucket,
    ) -> impl DoubleEndedIterator<Item = Interval> {
        let key = |start| (task, Interval { start, end: Bucket(0) });
        let batches = self.batches.batches.range(key(from)..key(from.max(to)));
        batches.filter(|(_, batch)| matches!(batch, Batch::Finished(_))).map(|(&(_, edges), _)| edges)
    }

    pub(super) fn count_results(&self, CountResults(tasks): CountResults) -> Vec<u64> {
        tasks
            .into_iter()
            .map(|(task, it)| {
                self.results_starting(task, it.start, it.end.min(dap::BatchNumber::BUCKETS.start)).count()
                    as u64
                    + self.count_selected_results(task, it)
            })
            .collect()
    }

    pub(super) fn first_result(
        &self,
        ReadFirstResult { task, interval }: ReadFirstResult,
    ) -> Option<Interval> {
        let starting_within = |from, to| self.results_starting(task, from, to);
        // Results never overlap, so only the last of those that start earlier can reach into the interval.
        let earlier = starting_within(Bucket(0), interval.start).next_back();
        earlier
            .filter(|it| it.overlaps(&interval))
            .or_else(|| starting_within(interval.start, interval.end).next())
    }
}
