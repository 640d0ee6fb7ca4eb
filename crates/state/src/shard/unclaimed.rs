//! Proof that a report ID was not claimed before its bucket was collected, so that its client may give it another date.
//!
//! That an ID is not in the index proves nothing, since the shard may have forgotten it. So when a bucket is collected, a
//! *marker* joins its IDs' [cohort](super::cohorts), and is forgotten together with them. A shard that has had no claim for the
//! bucket has no such cohort, and so gives no proof. Nor does one that has the bucket's IDs in several cohorts, which may leave at
//! different times, or one that learnt of the collection before format 9.

use std::io;

use dap::Bucket;
use itertools::Itertools;
use replay::{Minute, Record, Store};
use serde::{Deserialize, Serialize};

use super::Shard;
use crate::{BucketState, Capability, TaskKey};

/// Asks which of these keys in the ID index have surely not been claimed for a bucket. The answer is `None` until the bucket is
/// collected, since a claim could still win.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadUnclaimed(pub TaskKey, pub Bucket, pub Vec<u128>);

fn marker(task: TaskKey, bucket: Bucket) -> u128 {
    let name = [&b"collected"[..], &task.0.to_le_bytes(), &bucket.0.to_le_bytes()].concat();
    u128::from_le_bytes(*blake3::hash(&name).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

impl<S: Store> Shard<S> {
    /// The uncollected buckets of these tasks that have their IDs in one cohort, each with that cohort's expiry in the index.
    pub(super) fn markable(&self, tasks: &[TaskKey]) -> Vec<(TaskKey, Bucket, Minute)> {
        let sums = &self.accounts.0;
        if !sums.format.has(Capability::Format9) {
            return Vec::new();
        }
        let of_task = |&task: &TaskKey| {
            let buckets = sums.cohorts.buckets(task).sorted_unstable_by_key(|&(bucket, _)| bucket);
            (buckets.dedup_by_with_count(|a, b| a.0 == b.0))
                .filter(move |&(cohorts, (bucket, _))| {
                    cohorts == 1 && sums.state(task, bucket) != BucketState::Collected
                })
                .map(move |(_, (bucket, expires))| (task, bucket, expires))
        };
        tasks.iter().flat_map(of_task).collect()
    }

    /// Marks those of the `markable` buckets that have been collected since.
    pub(super) fn mark_collected(&mut self, mut markable: Vec<(TaskKey, Bucket, Minute)>) -> io::Result<()> {
        markable.retain(|&(task, bucket, _)| self.accounts.0.state(task, bucket) == BucketState::Collected);
        let record = |(task, bucket, expires)| Record { key: marker(task, bucket), value: 0, expires };
        let markers = Vec::from_iter(markable.into_iter().map(record));
        if markers.is_empty() { Ok(()) } else { self.ids.insert(&markers).map(drop) }
    }

    pub(super) fn unclaimed(
        &self,
        ReadUnclaimed(task, bucket, keys): ReadUnclaimed,
    ) -> io::Result<Option<Vec<bool>>> {
        if self.accounts.0.state(task, bucket) != BucketState::Collected {
            return Ok(None);
        }
        let remembers = self.ids.get(marker(task, bucket))?.is_some();
        keys.into_iter()
            .map(|key| Ok(remembers && self.ids.get(key)?.is_none()))
            .collect::<Result<_, _>>()
            .map(Some)
    }
}
