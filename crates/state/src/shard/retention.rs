//! The IDs of collected batches, which a shard keeps for as long as it can afford to.
//!
//! A collected bucket refuses every claim, so no copy of a report can count again. But the report's own client can seal it
//! again under another time, and only the ID shows that. So a collected [cohort](super::cohorts) stays until its expiry,
//! within a limit that keeps a busy cluster's memory from growing with eight days of IDs.

use std::collections::{BTreeMap, VecDeque};

use replay::Minute;
use serde::{Deserialize, Serialize};

/// A collected cohort stays for this many seconds whatever its size, so that reports which were waiting in other buckets
/// still meet its IDs.
const GRACE_SECS: u64 = 3600;
/// The most IDs that a shard keeps after that. They take 10 MB of memory and 120 MB of disk.
const MAX_IDS: u64 = 1 << 22;
/// A cohort counts as at least this many IDs, since it has a row in every checkpoint.
const MIN_COHORT_IDS: u64 = 1 << 10;

/// The sizes of a shard's cohorts, and those that are collected and not yet forgotten. It is empty before format 5.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Retention {
    /// The cohorts before this number were begun before sizes were counted.
    first_counted: u32,
    /// How many IDs each uncollected cohort has, by its number.
    sizes: BTreeMap<u32, u64>,
    /// In the order of their collection.
    kept: VecDeque<Kept>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Kept {
    number: u32,
    ids: u64,
    expiry: Minute,
    /// The watermark at its collection.
    since: Minute,
}

impl Retention {
    /// One that counts the cohorts from this number on.
    pub(super) fn starting_at(first_counted: u32) -> Self {
        Self { first_counted, ..Self::default() }
    }

    /// Notes new IDs of a cohort.
    pub(super) fn count(&mut self, number: u32, ids: usize) {
        *self.sizes.entry(number).or_default() += ids as u64;
    }

    /// Notes that a cohort has expired uncollected.
    pub(super) fn expire(&mut self, number: u32) {
        self.sizes.remove(&number);
    }

    /// Takes over a cohort that has just been collected.
    pub(super) fn keep(&mut self, number: u32, expiry: Minute, watermark: Minute) {
        let counted = self.sizes.remove(&number).unwrap_or(0);
        let ids = if number < self.first_counted { MAX_IDS } else { counted.max(MIN_COHORT_IDS) };
        self.kept.push_back(Kept { number, ids, expiry, since: watermark });
    }

    /// Removes the cohorts that have expired, and the earliest of those that are too many. Returns their numbers.
    pub(super) fn take_due(&mut self, watermark: Minute) -> Vec<u32> {
        let (mut due, mut later_ids) = (Vec::new(), 0);
        for kept in self.kept.iter().rev() {
            let is_in_grace = (watermark.since_epoch() - kept.since.since_epoch()).as_secs() < GRACE_SECS;
            later_ids += if is_in_grace || kept.expiry <= watermark { 0 } else { kept.ids };
            if kept.expiry <= watermark || later_ids > MAX_IDS {
                due.push(kept.number);
            }
        }
        due.sort_unstable();
        self.kept.retain(|kept| due.binary_search(&kept.number).is_err());
        due
    }

    /// The numbers of the cohorts that it keeps.
    pub(super) fn numbers(&self) -> impl Iterator<Item = u32> {
        self.kept.iter().map(|kept| kept.number)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn hour(number: u64) -> Minute {
        Minute::floor(Duration::from_hours(number))
    }

    /// Collects a cohort of each size, an hour apart. Returns those that are kept an hour after the last.
    fn kept_of(mut retention: Retention, sizes: &[u64]) -> Vec<u32> {
        for (number, &ids) in (0..).zip(sizes) {
            retention.count(number, ids as usize);
            retention.keep(number, hour(1 << 20), hour(number.into()));
            assert!(!retention.take_due(hour(number.into())).contains(&number), "it has had no grace");
        }
        retention.take_due(hour(sizes.len() as u64));
        retention.numbers().collect()
    }

    #[test]
    fn the_latest_cohorts_stay_up_to_the_limit_and_any_stays_for_an_hour() {
        assert_eq!(kept_of(Retention::default(), &[MAX_IDS / 3; 5]), [2, 3, 4]);
        assert_eq!(kept_of(Retention::default(), &[1, MAX_IDS + 1, 1]), [2]);
        assert_eq!(kept_of(Retention::default(), &[1; 5000]).len(), 4096);
        assert_eq!(kept_of(Retention::starting_at(2), &[1, 1, 1]), [2], "a size that is not known is large");
    }
}
