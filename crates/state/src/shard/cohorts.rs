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
use smallvec::SmallVec;

use crate::TaskKey;

/// The most cohorts of one task. Further IDs are kept until they expire, so a task that nobody collects costs little
/// more than its IDs.
const MAX_COHORTS: usize = 512;
/// Late reports start a cohort only while their task has fewer than this, which is nearly a week of hours.
const MAX_LATE_COHORTS: usize = 160;

/// A shard's cohorts that are neither collected nor expired.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Cohorts {
    /// By task, and in the order of their expiries. A checkpoint shares each task's with the machine, until that changes them.
    live: BTreeMap<TaskKey, Arc<[(Minute, Cohort)]>>,
    /// How many there have been. No number is used twice.
    count: u32,
}

#[derive(Clone, Serialize, Deserialize)]
struct Cohort {
    number: u32,
    /// The buckets that have claimed in it, whether they won or lost.
    #[serde(with = "serde_with::As::<AsBuckets>")]
    buckets: SmallVec<[Bucket; 1]>,
    /// A claim that named no bucket may belong to it, so it lasts until its expiry.
    is_pinned: bool,
}

serde_with::serde_conv!(
    AsBuckets,
    SmallVec<[Bucket; 1]>,
    |buckets: &[Bucket]| buckets.to_vec(),
    |buckets: Vec<Bucket>| Ok::<_, std::convert::Infallible>(SmallVec::from_slice(&buckets))
);

/// What the index holds as the expiries of the cohorts with these numbers.
pub(super) fn in_index(numbers: Range<u32>) -> Range<Minute> {
    let minute = |number| Minute::of_cohort(number).unwrap_or(Minute::MAX);
    minute(numbers.start)..minute(numbers.end)
}

/// Removes some of a task's cohorts, and returns their numbers and expiries.
fn take_if(
    cohorts: &mut Arc<[(Minute, Cohort)]>,
    goes: impl Fn(&(Minute, Cohort)) -> bool,
) -> Vec<(u32, Minute)> {
    let gone = Vec::from_iter(cohorts.iter().filter(|it| goes(it)).map(|(expiry, it)| (it.number, *expiry)));
    if !gone.is_empty() {
        *cohorts = cohorts.iter().filter(|it| !goes(it)).cloned().collect();
    }
    gone
}

impl Cohorts {
    /// Notes a claim for `bucket`, and returns the expiry to give the index.
    pub(super) fn join(&mut self, task: TaskKey, bucket: Bucket, expiry: Minute) -> Minute {
        let of_task = self.live.entry(task).or_default();
        let number = match of_task.binary_search_by_key(&expiry, |(expiry, _)| *expiry) {
            Ok(at) => {
                if !of_task[at].1.buckets.contains(&bucket) {
                    Arc::make_mut(of_task)[at].1.buckets.push(bucket);
                }
                of_task[at].1.number
            }
            Err(at) => {
                let has_room =
                    of_task.len() < if at < of_task.len() { MAX_LATE_COHORTS } else { MAX_COHORTS };
                if !has_room || Minute::of_cohort(self.count).is_none() {
                    return expiry;
                }
                let new =
                    [(expiry, Cohort { number: self.count, buckets: [bucket].into(), is_pinned: false })];
                *of_task = of_task[..at].iter().chain(&new).chain(&of_task[at..]).cloned().collect();
                self.count += 1;
                self.count - 1
            }
        };
        Minute::of_cohort(number).expect("a cohort is made only while there are numbers")
    }

    /// Notes a claim that names no task or bucket.
    pub(super) fn pin(&mut self, expiry: Minute) {
        for of_task in self.live.values_mut() {
            if let Ok(at) = of_task.binary_search_by_key(&expiry, |(expiry, _)| *expiry) {
                Arc::make_mut(of_task)[at].1.is_pinned = true;
            }
        }
    }

    /// Each bucket that has claimed in a cohort of `task`, with the expiry that the index has for that cohort.
    pub(super) fn buckets(&self, task: TaskKey) -> impl Iterator<Item = (Bucket, Minute)> {
        let cohorts = self.live.get(&task).into_iter().flat_map(|of_task| of_task.iter());
        cohorts.flat_map(|(_, it)| {
            it.buckets.iter().filter_map(|&bucket| Some((bucket, Minute::of_cohort(it.number)?)))
        })
    }

    /// Removes those of `task` whose buckets are all collected, and returns their numbers and expiries.
    pub(super) fn take_collected(
        &mut self,
        task: TaskKey,
        is_collected: impl Fn(Bucket) -> bool,
    ) -> Vec<(u32, Minute)> {
        let Some(of_task) = self.live.get_mut(&task) else { return Vec::new() };
        take_if(of_task, |(_, cohort)| !cohort.is_pinned && cohort.buckets.iter().all(|&it| is_collected(it)))
    }

    /// Removes those whose expiry has come, and returns their numbers.
    pub(super) fn take_expired(&mut self, watermark: Minute) -> Vec<u32> {
        let mut expired = Vec::new();
        for of_task in self.live.values_mut() {
            expired.extend(take_if(of_task, |&(expiry, _)| expiry <= watermark).into_iter().map(|it| it.0));
        }
        self.live.retain(|_, of_task| !of_task.is_empty());
        expired
    }

    /// Everything that the index has been told to forget, if the collected cohorts with these numbers are `kept`.
    pub(super) fn forgotten(&self, kept: impl Iterator<Item = u32>) -> Vec<Range<Minute>> {
        let mut live = Vec::from_iter(
            self.live.values().flat_map(|of_task| of_task.iter()).map(|(_, it)| it.number).chain(kept),
        );
        live.sort_unstable();
        let starts = [0].into_iter().chain(live.iter().map(|number| number + 1));
        starts
            .zip(live.iter().copied().chain([self.count]))
            .map(|(start, end)| in_index(start..end))
            .collect()
    }
}
