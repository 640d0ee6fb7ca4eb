//! Times and batch buckets, in the same units under both drafts.

use serde::{Deserialize, Deserializer, Serialize, de::Error};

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

/// A batch bucket: the number of a task's time precisions since the Unix epoch. Numbers far beyond any date are those of
/// [selected batches](BatchNumber).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Bucket(pub u64);

impl Bucket {
    /// The bucket that starts when this one ends.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// The selected batch that this is a [part](BatchNumber::part) of, if any.
    #[inline]
    pub fn batch(self) -> Option<BatchNumber> {
        Some(BatchNumber((self.0.checked_sub(BatchNumber::BUCKETS.start.0)? >> u32::BITS) as u32))
    }

    /// The bucket of its reports' timestamps. That is itself, unless it is a [part](BatchNumber::part) of a selected batch.
    #[inline]
    pub fn dated(self) -> Self {
        match self.0 as u32 {
            date @ 1.. if self.batch().is_some() => Self(date.into()),
            _ => self,
        }
    }
}

/// An operator's own number for a batch that the Leader has selected. It never goes on the wire.
///
/// Each number stands for an interval of buckets that no timestamp has. So such a batch is added up, sealed and stored
/// like any other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchNumber(pub u32);

impl BatchNumber {
    /// The last that has an interval.
    pub const MAX: Self = Self((1 << 31) - 2);
    /// The buckets of all selected batches.
    pub const BUCKETS: Interval = Interval { start: Bucket(1 << 63), end: Bucket(u64::MAX) };

    /// The batch's buckets.
    pub fn interval(self) -> Interval {
        Interval { start: self.part(Bucket(0)), end: Self(self.0 + 1).part(Bucket(0)) }
    }

    /// The bucket for those of the batch's reports whose timestamps are in `dated`, which must be before the year 2106.
    pub fn part(self, dated: Bucket) -> Bucket {
        Bucket(Self::BUCKETS.start.0 | u64::from(self.0) << u32::BITS | dated.0.min(u32::MAX.into()))
    }
}

/// The buckets from `start` up to, but without, `end`. None can be decoded that ends before it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct Interval {
    /// The first bucket.
    pub start: Bucket,
    /// The bucket after the last.
    pub end: Bucket,
}

/// The layout of an [`Interval`] with its edges in any order, for a field that is never [looked up](Interval::range).
#[derive(Serialize, Deserialize)]
#[serde(remote = "Interval", rename = "Interval")]
pub struct AnyEdges {
    start: Bucket,
    end: Bucket,
}

impl<'de> Deserialize<'de> for Interval {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let sound = Some(AnyEdges::deserialize(from)?).filter(|it| it.start <= it.end);
        sound.ok_or_else(|| D::Error::custom("an interval ends before it starts"))
    }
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
        self.start.max(other.start) < self.end.min(other.end)
    }

    /// The smallest interval that holds both.
    pub fn spanning(self, other: Self) -> Self {
        Self { start: self.start.min(other.start), end: self.end.max(other.end) }
    }

    /// The [dates](Bucket::dated) of its first and last buckets, and those between.
    pub fn dated(self) -> Self {
        Self { start: self.start.dated(), end: self.end.dated() }
    }

    /// The interval as bounds, for a look-up in a sorted map.
    pub fn range(&self) -> std::ops::Range<Bucket> {
        self.start..self.end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_interval_that_ends_before_it_starts_cannot_be_decoded() {
        let decodes =
            |end| serde_json::from_str::<Interval>(&format!(r#"{{"start":2,"end":{end}}}"#)).is_ok();
        assert_eq!([1, 2, 3].map(decodes), [false, true, true]);
    }
}
