//! Results whose Helper's share an operator has fetched again.
//!
//! Collectors get the second copy. The first is never deleted, since only a collector can tell which of them decrypts.

use bytes::Bytes;
use dap::{Bucket, Interval};
use serde::{Deserialize, Serialize};

use crate::control::{ClusterMetadata, Collection};
use crate::{TaskKey, message::requests};

requests! {
    V6 Command SetSecondCopy => ();
    V6 Query FindResult => Option<Interval>;
}

handlers! {
    commands: collection.set_second_copy(metadata);
    queries: collection.find_result;
}

/// Asks for the interval of the batch that holds a bucket, if that has a result.
#[derive(Debug, Serialize, Deserialize)]
pub struct FindResult {
    /// The batch's task.
    pub task: TaskKey,
    /// Any of its buckets.
    pub bucket: Bucket,
}

/// Sets or deletes a result's second copy. It does nothing to a batch that has no result.
#[derive(Debug, Serialize, Deserialize)]
pub struct SetSecondCopy {
    /// The batch's task.
    pub task: TaskKey,
    /// The batch's buckets.
    pub interval: Interval,
    /// The result's body, with another copy of the Helper's share.
    pub body: Option<Bytes>,
}

impl Collection {
    fn find_result(&self, FindResult { task, bucket }: FindResult) -> Option<Interval> {
        self.released_from(task, bucket).next().filter(|it| it.contains(bucket))
    }

    fn set_second_copy(
        &mut self,
        metadata: &ClusterMetadata,
        SetSecondCopy { task, interval, body }: SetSecondCopy,
    ) {
        let has_result = self.release(metadata, task, interval).is_some();
        match body.filter(|_| has_result) {
            Some(body) => self.second_copies.insert((task, interval), body),
            None => self.second_copies.remove(&(task, interval)),
        };
    }
}
