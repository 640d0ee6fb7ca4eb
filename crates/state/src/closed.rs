//! Which of a task's buckets take no more reports. Control decides, and lanes and shards hold copies.

use std::collections::BTreeMap;

use dap::{Bucket, Interval};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum BucketState {
    Open,
    Sealed,
    Collected,
    Expired,
}

/// A bucket only ever moves forward: open to sealed to collected, or from either of the first two to expired.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closed {
    revision: u64,
    sealed: Intervals,
    collected: Intervals,
    expired_before: Bucket,
}

impl Closed {
    pub fn state(&self, bucket: Bucket) -> BucketState {
        if self.collected.overlaps(Interval::of(bucket)) {
            BucketState::Collected
        } else if bucket < self.expired_before {
            BucketState::Expired
        } else if self.sealed.overlaps(Interval::of(bucket)) {
            BucketState::Sealed
        } else {
            BucketState::Open
        }
    }

    pub fn is_open(&self, bucket: Bucket) -> bool {
        self.state(bucket) == BucketState::Open
    }

    /// Grows with every change, so that a copy is only ever replaced by a later one.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// Whether any bucket of `interval` belongs to a batch, collected or not.
    pub(crate) fn any_sealed(&self, interval: Interval) -> bool {
        self.sealed.overlaps(interval)
    }

    pub(crate) fn all_sealed(&self, interval: Interval) -> bool {
        self.sealed.covers(interval)
    }

    /// Whether any bucket of `interval` is collected or expired.
    pub(crate) fn any_final(&self, interval: Interval) -> bool {
        interval.start < self.expired_before || self.collected.overlaps(interval)
    }

    pub(crate) fn expired_before(&self) -> Bucket {
        self.expired_before
    }

    pub(crate) fn seal(&mut self, interval: Interval) {
        self.sealed.insert(interval);
        self.revision += 1;
    }

    pub(crate) fn collect(&mut self, interval: Interval) {
        self.seal(interval);
        self.collected.insert(interval);
    }

    pub(crate) fn expire_before(&mut self, bucket: Bucket) {
        if bucket > self.expired_before {
            self.expired_before = bucket;
            self.revision += 1;
        }
    }
}

/// A set of buckets, as the starts and ends of intervals that neither overlap nor touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Intervals(BTreeMap<Bucket, Bucket>);

impl Intervals {
    fn overlaps(&self, interval: Interval) -> bool {
        self.0.range(..interval.end).next_back().is_some_and(|(_, &end)| end > interval.start)
    }

    fn covers(&self, interval: Interval) -> bool {
        self.0.range(..=interval.start).next_back().is_some_and(|(_, &end)| end >= interval.end)
    }

    fn insert(&mut self, mut interval: Interval) {
        while let Some((&start, &end)) = self.0.range(..=interval.end).next_back()
            && end >= interval.start
        {
            self.0.remove(&start);
            interval = interval.spanning(Interval { start, end });
        }
        self.0.insert(interval.start, interval.end);
    }
}
