//! What a lane or a shard keeps of the buckets that are collected or expired: their counts, in its [archive](crate::archive).
//!
//! Late reports still add to such a bucket's counts. So it may have several rows, which are added up when they are read.

use std::collections::VecDeque;

use dap::{Bucket, Time};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    TaskKey,
    archive::{Archive, Key, Kind},
};

/// A deleted task's counts stay for this long, so that a quarter can still be billed.
const BILLED_SECS: u64 = 120 * 86_400;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Past {
    pub archive: Archive,
    /// How many rows there have been.
    rows: u64,
    /// The tasks that have been deleted.
    pub deleted: RangeSet<TaskKey>,
    /// Those whose counts are still kept, each with the watermark at which they go.
    billed: VecDeque<(Time, TaskKey)>,
}

impl Past {
    pub(crate) fn delete(&mut self, task: TaskKey, watermark: Time) {
        self.deleted.insert(task..TaskKey(task.0 + 1));
        self.billed.push_back((watermark.plus(BILLED_SECS), task));
    }

    pub(crate) fn advance(&mut self, watermark: Time) {
        while let Some((_, task)) = self.billed.pop_front_if(|(until, _)| *until <= watermark) {
            self.archive.erase(task);
        }
    }

    pub(crate) fn add(&mut self, task: TaskKey, kind: Kind, bucket: Bucket, counts: &impl Serialize) {
        self.archive.put(Key { task, kind, at: bucket.0, stamp: self.rows }, counts);
        self.rows += 1;
    }

    /// The task's rows from this bucket on, in order.
    pub(crate) fn read<T: DeserializeOwned>(
        &self,
        task: TaskKey,
        kind: Kind,
        from: Bucket,
    ) -> impl Iterator<Item = (Bucket, T)> {
        self.archive.read_from(task, kind, from.0).map(|(at, counts)| (Bucket(at), counts))
    }
}
