//! What a lane or a shard keeps of the buckets that are collected or expired: their counts, in its [archive](crate::archive).
//!
//! Late reports still add to such a bucket's counts. So it may have several rows, which are added up when they are read.

use dap::Bucket;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    TaskKey,
    archive::{Archive, Key, Kind},
};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Past {
    pub archive: Archive,
    /// How many rows there have been.
    rows: u64,
}

impl Past {
    pub(crate) fn add(&mut self, task: TaskKey, kind: Kind, bucket: Bucket, counts: &impl Serialize) {
        self.archive.put(Key { task, kind, at: bucket.0, stamp: self.rows }, counts);
        self.rows += 1;
    }

    /// The task's rows from this bucket on, in order.
    pub(crate) fn read<T: DeserializeOwned>(
        &self,
        task: TaskKey,
        kind: Kind,
        from: Bucket,
    ) -> impl Iterator<Item = (Bucket, T)> {
        self.archive.read_from(task, kind, from.0).map(|(at, counts)| (Bucket(at), counts))
    }
}
