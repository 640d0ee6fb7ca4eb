//! Which report IDs can leave the index together, once their batches have been collected.
//!
//! A replay must carry its report's timestamp, since both ciphertexts are bound to it. A shard refuses every claim for
//! a collected bucket, so from then on that bucket's IDs stop no replay. This holds only because a timestamp fixes a
//! report's batch. It would not hold for batches that the Leader selects. They still [have a use](super::retention).
//!
//! A *cohort* is one task's IDs with one expiry. The index stores its number in place of that expiry, at no more cost.
//! It may be forgotten once every bucket that has claimed in it is collected, and is at its expiry. Buckets of under a minute
//! can share an expiry, and must then leave together: the Helper's chain of keys for a released report is named by its
//! expiry, so it can run through several of them.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use dap::Bucket;
use replay::Minute;
use serde::{Deserialize, Serialize};

use crate::TaskKey;

/// The most cohorts of one task. Further IDs are kept until they expire, so a task that nobody collects costs little
/// more than its IDs.
const MAX_COHORTS: usize = 512;
/// Late reports start a cohort only while their task has fewer than this, which is nearly a week of hours.
const MAX_LATE_COHORTS: usize = 160;

/// A shard's cohorts that are neither collected nor expired.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Cohorts {
    /// By task and expiry. A checkpoint shares each task's with the machine, until that changes them.
    live: BTreeMap<TaskKey, Arc<BTreeMap<Minute, Cohort>>>,
    /// How many there have been. No number is used twice.
    count: u32,
}

#[derive(Clone, Serialize, Deserialize)]
struct Cohort {
    number: u32,
    /// The buckets that have claimed in it, whether they won or lost.
    buckets: Vec<Bucket>,
    /// A claim that named no bucket may belong to it, so it lasts until its expiry.
    is_pinned: bool,
}

/// What the index holds as the expiries of the cohorts with these numbers.
pub(super) fn in_index(numbers: Range<u32>) -> Range<Minute> {
    let minute = |number| Minute::of_cohort(number).unwrap_or(Minute::MAX);
    minute(numbers.start)..minute(numbers.end)
}

impl Cohorts {
    /// Notes a claim for `bucket`, and returns the expiry to give the index.
    pub(super) fn join(&mut self, task: TaskKey, bucket: Bucket, expiry: Minute) -> Minute {
        let of_task = self.live.entry(task).or_default();
        let number = match of_task.get(&expiry) {
            Some(cohort) if cohort.buckets.contains(&bucket) => cohort.number,
            known => {
                let is_late = of_task.last_key_value().is_some_and(|(&newest, _)| expiry < newest);
                let has_room = of_task.len() < if is_late { MAX_LATE_COHORTS } else { MAX_COHORTS };
                if known.is_none() && !(has_room && Minute::of_cohort(self.count).is_some()) {
                    return expiry;
                }
                let cohort = Arc::make_mut(of_task).entry(expiry).or_insert_with(|| {
                    self.count += 1;
                    Cohort { number: self.count - 1, buckets: Vec::new(), is_pinned: false }
                });
                cohort.buckets.push(bucket);
                cohort.number
            }
        };
        Minute::of_cohort(number).expect("a cohort is made only while there are numbers")
    }

    /// Notes a claim that names no task or bucket.
    pub(super) fn pin(&mut self, expiry: Minute) {
        for of_task in self.live.values_mut().filter(|of_task| of_task.contains_key(&expiry)) {
            Arc::make_mut(of_task).entry(expiry).and_modify(|cohort| cohort.is_pinned = true);
        }
    }

    /// Removes those of `task` whose buckets are all collected, and returns their numbers and expiries.
    pub(super) fn take_collected(
        &mut self,
        task: TaskKey,
        is_collected: impl Fn(Bucket) -> bool,
    ) -> Vec<(u32, Minute)> {
        let Some(of_task) = self.live.get_mut(&task) else { return Vec::new() };
        let is_done =
            |cohort: &Cohort| !cohort.is_pinned && cohort.buckets.iter().all(|&it| is_collected(it));
        let done =
            Vec::from_iter(of_task.iter().filter(|(_, cohort)| is_done(cohort)).map(|(&expiry, _)| expiry));
        done.into_iter()
            .filter_map(|expiry| Some((Arc::make_mut(of_task).remove(&expiry)?.number, expiry)))
            .collect()
    }

    /// Removes those whose expiry has come, and returns their numbers.
    pub(super) fn take_expired(&mut self, watermark: Minute) -> Vec<u32> {
        let mut expired = Vec::new();
        for of_task in self.live.values_mut() {
            while of_task.first_key_value().is_some_and(|(&expiry, _)| expiry <= watermark) {
                let first = Arc::make_mut(of_task).pop_first();
                expired.extend(first.map(|(_, cohort)| cohort.number));
            }
        }
        self.live.retain(|_, of_task| !of_task.is_empty());
        expired
    }

    /// Everything that the index has been told to forget, if the collected cohorts with these numbers are `kept`.
    pub(super) fn forgotten(&self, kept: impl Iterator<Item = u32>) -> Vec<Range<Minute>> {
        let mut live = Vec::from_iter(
            self.live.values().flat_map(|of_task| of_task.values()).map(|it| it.number).chain(kept),
        );
        live.sort_unstable();
        let starts = [0].into_iter().chain(live.iter().map(|number| number + 1));
        starts
            .zip(live.iter().copied().chain([self.count]))
            .map(|(start, end)| in_index(start..end))
            .collect()
    }
}
