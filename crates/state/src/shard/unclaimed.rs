//! Proof that a report ID was not claimed before its bucket was collected, so that its client may give it another date.
//!
//! That an ID is not in the index proves nothing, since the shard may have forgotten it. So when a bucket is collected, a
//! *marker* joins its IDs' [cohort](super::cohorts), and is forgotten together with them. A shard that has had no claim for the
//! bucket has no such cohort, and so gives no proof.

use std::io;

use dap::Bucket;
use replay::{Record, Store};
use serde::{Deserialize, Serialize};

use super::Shard;
use crate::{BucketState, TaskKey};

/// Asks which of these keys in the ID index have surely not been claimed for a bucket. The answer is `None` until the bucket is
/// collected, since a claim could still win.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadUnclaimed(pub TaskKey, pub Bucket, pub Vec<u128>);

fn marker(task: TaskKey, bucket: Bucket) -> u128 {
    let name = [&b"collected"[..], &task.0.to_le_bytes(), &bucket.0.to_le_bytes()].concat();
    u128::from_le_bytes(*blake3::hash(&name).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

impl<S: Store> Shard<S> {
    /// Marks the collected buckets of these tasks, while their cohorts are still live.
    pub(super) fn mark_collected(&mut self, tasks: &[TaskKey]) -> io::Result<()> {
        let sums = &self.accounts.0;
        let markers = Vec::from_iter(tasks.iter().flat_map(|&task| {
            (sums.cohorts.buckets(task))
                .filter(move |&(bucket, _)| sums.state(task, bucket) == BucketState::Collected)
                .map(move |(bucket, expires)| Record { key: marker(task, bucket), value: 0, expires })
        }));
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
