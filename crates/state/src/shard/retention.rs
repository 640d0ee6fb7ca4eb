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
/// After that it stays until the shard holds this many IDs that were collected later. They take 10 MB of memory and 120 MB
/// of disk.
const LATER_IDS: u64 = 1 << 22;

/// The sizes of a shard's cohorts, and those that are collected and not yet forgotten. It is empty before format 5.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Retention {
    /// How many IDs each uncollected cohort has gained at format 5, by its number.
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
        let ids = self.sizes.remove(&number).unwrap_or(0);
        self.kept.push_back(Kept { number, ids, expiry, since: watermark });
    }

    /// Removes the cohorts that have expired, and those that enough later IDs have followed. Returns their numbers.
    pub(super) fn take_due(&mut self, watermark: Minute) -> Vec<u32> {
        let (mut due, mut later_ids) = (Vec::new(), 0);
        for kept in self.kept.iter().rev() {
            let is_in_grace = (watermark.since_epoch() - kept.since.since_epoch()).as_secs() < GRACE_SECS;
            if kept.expiry <= watermark || !is_in_grace && later_ids >= LATER_IDS {
                due.push(kept.number);
            } else {
                later_ids += kept.ids;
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
    fn kept_of(sizes: &[u64]) -> Vec<u32> {
        let mut retention = Retention::default();
        for (number, &ids) in (0..).zip(sizes) {
            retention.count(number, ids as usize);
            retention.keep(number, hour(1 << 20), hour(number.into()));
            assert!(!retention.take_due(hour(number.into())).contains(&number), "it has had no grace");
        }
        retention.take_due(hour(sizes.len() as u64));
        retention.numbers().collect()
    }

    #[test]
    fn a_cohort_stays_until_enough_ids_have_been_collected_after_it() {
        assert_eq!(kept_of(&[LATER_IDS / 3; 6]), [2, 3, 4, 5]);
        assert_eq!(kept_of(&[1, 2 * LATER_IDS, LATER_IDS - 1]), [1, 2]);
        assert_eq!(kept_of(&[1, 2 * LATER_IDS, LATER_IDS]), [2]);
        assert_eq!(kept_of(&[1; 5000]).len(), 5000);
    }

    #[test]
    fn beyond_its_oldest_cohort_a_shard_keeps_fewer_ids_than_the_limit_and_no_row_outlasts_its_expiry() {
        const KEPT_HOURS: u64 = 8 * 24;
        for sizes in [&[1][..], &[LATER_IDS / 7], &[1, 2 * LATER_IDS, 1, LATER_IDS / 3, LATER_IDS - 1, 0]] {
            let mut retention = Retention::default();
            for (number, &ids) in (0..5000).zip(sizes.iter().cycle()) {
                retention.count(number, ids as usize);
                retention.keep(number, hour(u64::from(number) + KEPT_HOURS), hour(number.into()));
                retention.take_due(hour(u64::from(number) + 1));
                assert!(retention.kept.iter().skip(1).map(|kept| kept.ids).sum::<u64>() < LATER_IDS);
                assert!(retention.kept.len() < KEPT_HOURS as usize && retention.sizes.is_empty());
            }
            retention.take_due(hour(5000 + KEPT_HOURS));
            assert!(retention.kept.is_empty());
        }
    }

    #[test]
    fn it_stays_for_an_hour_however_many_follow() {
        let mut retention = Retention::default();
        for number in [0, 1] {
            retention.count(number, LATER_IDS as usize);
            retention.keep(number, hour(100), hour(1));
        }
        assert!(retention.take_due(Minute::floor(Duration::from_mins(119))).is_empty());
        assert_eq!(retention.take_due(hour(2)), [0]);
    }
}
