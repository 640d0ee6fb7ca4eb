//! Finding the edges of the result that an interval overlaps.

use dap::{Bucket, Interval};
use serde::{Deserialize, Serialize};

use super::{Batch, Founded};
use crate::{TaskKey, message::requests};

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
    pub(super) fn first_result(
        &self,
        ReadFirstResult { task, interval }: ReadFirstResult,
    ) -> Option<Interval> {
        let key = |start| (task, Interval { start, end: Bucket(0) });
        let starting_within = |from: Bucket, to| {
            let batches = self.batches.batches.range(key(from)..key(from.max(to)));
            batches.filter(|(_, batch)| matches!(batch, Batch::Finished(_))).map(|(&(_, edges), _)| edges)
        };
        // Results never overlap, so only the last of those that start earlier can reach into the interval.
        let earlier = starting_within(Bucket(0), interval.start).next_back();
        earlier
            .filter(|it| it.overlaps(&interval))
            .or_else(|| starting_within(interval.start, interval.end).next())
    }
}
