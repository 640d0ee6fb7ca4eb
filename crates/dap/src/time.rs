//! Times and batch buckets, in the same units under both drafts.

use serde::{Deserialize, Serialize};

/// Seconds since the Unix epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Time(pub u64);

impl Time {
    /// The time `secs` later, or the last that can be held.
    pub fn plus(self, secs: u64) -> Self {
        Self(self.0.saturating_add(secs))
    }

    /// The time `secs` earlier, or the epoch.
    pub fn minus(self, secs: u64) -> Self {
        Self(self.0.saturating_sub(secs))
    }
}

/// A batch bucket: the number of a task's time precisions since the Unix epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Bucket(pub u64);

impl Bucket {
    /// The bucket that starts when this one ends.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// The buckets from `start` up to, but without, `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Interval {
    /// The first bucket.
    pub start: Bucket,
    /// The bucket after the last.
    pub end: Bucket,
}

impl Interval {
    /// The interval of one bucket.
    pub fn of(bucket: Bucket) -> Self {
        Self { start: bucket, end: bucket.next() }
    }

    /// Whether `bucket` is one of the interval's.
    pub fn contains(&self, bucket: Bucket) -> bool {
        self.range().contains(&bucket)
    }

    /// Whether the two have a bucket in common.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.start < other.end && other.start < self.end
    }

    /// The smallest interval that holds both.
    pub fn spanning(self, other: Self) -> Self {
        Self { start: self.start.min(other.start), end: self.end.max(other.end) }
    }

    /// The interval as bounds, for a look-up in a sorted map.
    pub fn range(&self) -> std::ops::Range<Bucket> {
        self.start..self.end
    }
}
