//! Which of a task's buckets take no more reports. Control decides, and lanes and shards hold copies.

use std::collections::BTreeMap;

use dap::{Bucket, Interval};
use serde::{Deserialize, Serialize};

use crate::{Capability, Format, ranges::Ranges};

/// How far a time bucket has come on its way to being collected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum BucketState {
    /// It takes reports.
    Open,
    /// It belongs to a batch and takes no more reports, but the batch has no result yet.
    Sealed,
    /// Its batch has a result, and its sums are deleted.
    Collected,
    /// It grew too old without a result, and its sums are deleted.
    Expired,
}

/// The bit of a revision that says that the task takes no more uploads. It is kept there, from format 5 on, so that
/// every format's lanes and commands share one layout. Setting it makes the revision grow, like any other change.
const ENDED: u64 = 1 << 63;
/// The seven bits below that count the task's [resets](Closed::resets), from format 6 on. No era reaches them.
const ONE_RESET: u64 = 1 << 56;

/// The buckets of one task that take no more reports.
///
/// A bucket only ever moves forward: from open to sealed to collected, or from either of the first two to
/// expired.
///
/// From format 9 on, buckets that were collected long ago are *forgotten*, and then look expired here. Only control's archive has
/// the releases before [`Self::remembers_from`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Closed {
    /// Its top bit is [`ENDED`].
    revision: u64,
    sealed: Ranges,
    collected: Ranges,
    expired_before: Bucket,
}

impl Closed {
    /// The [revision](Self::revision) of a task that has been deleted. None is later.
    pub const DELETED: u64 = u64::MAX;

    /// What a group is told of a task that has been deleted: it has ended, and every bucket has expired.
    pub fn of_deleted_task() -> Self {
        Self { revision: Self::DELETED, expired_before: Bucket(u64::MAX), ..Self::default() }
    }

    /// The state of one bucket. One that was collected stays so until it is forgotten.
    pub fn state(&self, bucket: Bucket) -> BucketState {
        if self.collected.overlaps(&Interval::of(bucket).range()) {
            BucketState::Collected
        } else if bucket.dated() < self.expired_before {
            BucketState::Expired
        } else if self.sealed.overlaps(&Interval::of(bucket).range()) {
            BucketState::Sealed
        } else {
            BucketState::Open
        }
    }

    /// Whether nothing but expiry has happened since `earlier`.
    pub fn has_only_aged_since(&self, earlier: &Self) -> bool {
        (&self.sealed, &self.collected, self.has_ended())
            == (&earlier.sealed, &earlier.collected, earlier.has_ended())
    }

    /// Whether `bucket` takes reports.
    pub fn is_open(&self, bucket: Bucket) -> bool {
        self.state(bucket) == BucketState::Open
    }

    /// Whether `bucket` is collected or expired.
    pub fn is_final(&self, bucket: Bucket) -> bool {
        matches!(self.state(bucket), BucketState::Collected | BucketState::Expired)
    }

    /// Whether the task has been ended with immediate effect, so that no bucket takes uploads, whatever the time.
    pub fn has_ended(&self) -> bool {
        Self::is_after_end(self.revision)
    }

    /// Whether a copy with this [`Self::revision`] [has ended](Self::has_ended).
    pub fn is_after_end(revision: u64) -> bool {
        revision & ENDED != 0
    }

    /// How often the task's sums have been dropped, because the other operator has been restored and has lost its own.
    pub fn resets(&self) -> u8 {
        (self.revision % ENDED / ONE_RESET) as u8
    }

    /// Counts one more, and returns whether there was room to.
    pub(crate) fn reset(&mut self) -> bool {
        let has_room = self.revision % ENDED + ONE_RESET < ENDED;
        self.revision += if has_room { ONE_RESET } else { 0 };
        has_room
    }

    pub(crate) fn end(&mut self) {
        self.revision |= ENDED;
    }

    /// A number that grows with every change, so that a copy is only ever replaced by a later one.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// Whether any bucket of `interval` belongs to a batch, collected or not.
    pub(crate) fn any_sealed(&self, interval: Interval) -> bool {
        self.sealed.overlaps(&interval.range())
    }

    /// Whether every bucket of `interval` is sealed.
    pub fn all_sealed(&self, interval: Interval) -> bool {
        self.sealed.first_out(interval.start) >= interval.end.max(interval.start.next())
    }

    /// Whether any bucket of `interval` belongs to a batch that has a result, and is not forgotten.
    pub fn any_collected(&self, interval: Interval) -> bool {
        self.collected.overlaps(&interval.range())
    }

    /// No bucket from this one on is forgotten. All earlier ones look expired.
    pub fn remembers_from(&self) -> Bucket {
        self.collected.first_in(Bucket(0)..Bucket(u64::MAX)).unwrap_or_default().min(self.expired_before)
    }

    /// Whether any bucket of `interval` is collected, or may have been and is forgotten.
    pub fn may_be_collected(&self, interval: Interval) -> bool {
        self.any_collected(interval) || interval.start < self.remembers_from()
    }

    /// The first bucket after the last that has a result.
    pub(crate) fn end_of_collected(&self) -> Option<Bucket> {
        self.collected.intervals().last().map(|it| it.end)
    }

    /// Whether any bucket of `interval` is collected or expired.
    pub(crate) fn any_final(&self, interval: Interval) -> bool {
        interval.start < self.expired_before || self.any_collected(interval)
    }

    /// The end of the expired buckets that follow one another from `first`, if that has expired.
    pub fn end_of_expired(&self, first: Bucket) -> Option<Bucket> {
        (self.state(first) == BucketState::Expired)
            .then(|| self.collected.first_in(first..self.expired_before).unwrap_or(self.expired_before))
    }

    pub(crate) fn expired_before(&self) -> Bucket {
        self.expired_before
    }

    /// Moves the revision on by `steps`, with no other change.
    pub(crate) fn skip_revisions(&mut self, steps: u64) {
        self.revision += steps;
    }

    /// Takes a later revision. That holds all that this one does, unless control has been recovered and has forgotten
    /// some of it. No bucket opens again even then, since its sums may be gone. From format 9 on, an old one may turn expired.
    pub(crate) fn advanced_to(&self, mut later: Self, format: Format) -> Self {
        later.expired_before = later.expired_before.max(self.expired_before);
        let edge = if format.has(Capability::Format9) { later.expired_before } else { Bucket(0) };
        later.sealed.add(self.sealed.intervals().filter(|it| it.end > edge));
        later.collected.add(self.collected.intervals().filter(|it| it.end > edge));
        later.share();
        later
    }

    /// Forgets the batches that had expired before `edge`, but for the last, and keeps many gaps as bits. It needs format 9.
    pub(crate) fn pack(&mut self, edge: Bucket) {
        let edge = edge.min(self.expired_before);
        self.sealed.pack(edge);
        self.collected.pack(edge);
        self.share();
    }

    /// Most of the time the two sets are the same, and then one copy of their bits serves.
    fn share(&mut self) {
        if matches!(self.collected, Ranges::Bits(_)) && self.sealed == self.collected {
            self.sealed = self.collected.clone();
        }
    }

    pub(crate) fn seal(&mut self, interval: Interval) {
        self.sealed.insert(interval.range());
        self.revision += 1;
    }

    pub(crate) fn collect(&mut self, interval: Interval) {
        self.seal(interval);
        self.collected.insert(interval.range());
    }

    pub(crate) fn expire_before(&mut self, bucket: Bucket) {
        if bucket > self.expired_before {
            self.expired_before = bucket;
            self.revision += 1;
        }
    }
}

/// The buckets that some of a task's [resets](Closed::resets) reach, by their numbers. Any other reaches every bucket.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PartialResets(pub(crate) BTreeMap<u8, Interval>);

impl PartialResets {
    /// The number of the last reset in `closed` that has reached `bucket`, or zero.
    pub fn last_to_reach(known: Option<&Self>, closed: &Closed, bucket: Bucket) -> u8 {
        let reaches = |reset: &u8| {
            known.and_then(|it| it.0.get(reset)).is_none_or(|reached| reached.contains(bucket.dated()))
        };
        (1..=closed.resets()).rfind(reaches).unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::{append, decode};

    #[test]
    fn a_later_revision_that_has_forgotten_a_collected_bucket_does_not_open_it() {
        let (mut held, mut recovered) = (Closed::default(), Closed::default());
        held.collect(Interval::of(Bucket(1)));
        recovered.skip_revisions(100);
        recovered.seal(Interval::of(Bucket(2)));
        let held = held.advanced_to(recovered, Format::V9);
        assert_eq!([1, 2].map(|at| held.state(Bucket(at))), [BucketState::Collected, BucketState::Sealed]);
    }

    #[test]
    fn expired_buckets_end_at_a_collected_one() {
        let mut closed = Closed::default();
        closed.collect(Interval::of(Bucket(3)));
        closed.expire_before(Bucket(6));
        let ends = [1, 3, 4, 6].map(|first| closed.end_of_expired(Bucket(first)));
        assert_eq!(ends, [Some(Bucket(3)), None, Some(Bucket(6)), None]);
    }

    #[test]
    fn sealed_buckets_are_stored_as_the_start_and_end_of_each_unbroken_interval() {
        let mut closed = Closed::default();
        for (start, end) in [(9, 10), (1, 3), (4, 6), (3, 4)] {
            closed.seal(Interval { start: Bucket(start), end: Bucket(end) });
        }
        let released = append(&BTreeMap::from([(Bucket(1), Bucket(6)), (Bucket(9), Bucket(10))]), Vec::new());
        assert_eq!(append(&closed.sealed, Vec::new()), released);
        assert_eq!(decode::<Ranges>(&released).unwrap(), closed.sealed);
    }
}
