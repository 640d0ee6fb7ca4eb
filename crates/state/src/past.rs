//! What a lane or a shard keeps of the buckets that are collected or expired: their counts, in its [archive](crate::archive).
//!
//! Late reports still add to such a bucket's counts. So it may have several rows, which are added up when they are read.

use std::collections::VecDeque;

use crypto::BatchAggregation;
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

    /// Adds to a bucket's [cold sum](crate::cold).
    pub(crate) fn cool(&mut self, task: TaskKey, bucket: Bucket, sum: BatchAggregation) {
        self.archive.cool(task, bucket, self.rows, sum);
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

/// The layout of a [`Past`] from format 8 on. Its own is that of formats 6 and 7.
pub(crate) mod with_cold_sums {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::Past;

    pub(crate) fn serialize<S: Serializer>(past: &Past, to: S) -> Result<S::Ok, S::Error> {
        (past, &past.archive.cold).serialize(to)
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Past, D::Error> {
        let (mut past, cold) = <(Past, _)>::deserialize(from)?;
        past.archive.cold = cold;
        Ok(past)
    }
}
