//! The ledger: what has become of a task's reports, bucket by bucket.
//!
//! The counts are spread over the Leader's lanes or the Helper's shards, and are added up when they are read.

use std::collections::BTreeMap;

use dap::{Bucket, Role, Time};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use state::{
    BucketState, TaskKey,
    aggregates::{Counts, ReadLedger},
    lane::ReadAccepted,
    refusals::ReadRefusals,
};

use crate::{core::Core, error::TransientError};

/// What became of one bucket's reports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerRow {
    /// When the bucket begins.
    pub start: Time,
    /// Whether it still takes reports.
    pub state: BucketState,
    /// Its stored reports, by their fate.
    #[serde(flatten)]
    pub counts: Counts,
    /// The uploads that the Leader turned away, by reason. They are no part of `stored`.
    #[serde(default)]
    pub refused: BTreeMap<String, u64>,
}

/// The task's ledger, in the order of its buckets.
pub(crate) async fn read(core: &Core, task: TaskKey) -> Result<Vec<LedgerRow>, TransientError> {
    let cache = core.refresh().await?;
    let groups = match cache.role() {
        Role::Leader => cache.metadata.placement.lanes().collect(),
        Role::Helper => cache.shards()?.to_vec(),
    };
    let query = ReadLedger { task };
    let mut buckets = BTreeMap::<Bucket, Counts>::new();
    for part in try_join_all(groups.iter().map(|&group| core.read(group, &query))).await? {
        part.iter().for_each(|(bucket, counts)| buckets.entry(*bucket).or_default().add(counts));
    }
    let mut refused = BTreeMap::<Bucket, BTreeMap<String, u64>>::new();
    if cache.role() == Role::Leader {
        let query = ReadRefusals(task);
        let parts = try_join_all(groups.iter().map(|&lane| core.read(lane, &query))).await?;
        for (bucket, reason, count) in parts.into_iter().flatten() {
            buckets.entry(bucket).or_default();
            *refused.entry(bucket).or_default().entry(reason.name().into()).or_default() += count;
        }
    }
    let task = core.task(task).await?;
    let row = |(bucket, mut counts): (Bucket, Counts)| {
        let state = task.closed.state(bucket);
        if state == BucketState::Expired {
            // A group may not have heard yet.
            counts.expire();
        }
        let refused = refused.remove(&bucket).unwrap_or_default();
        LedgerRow { start: task.dap().start_of(bucket), state, counts, refused }
    };
    Ok(buckets.into_iter().map(row).collect())
}

/// How many jobs of the task the Helper has answered, over all lanes.
pub(crate) async fn jobs_answered(core: &Core, task: TaskKey) -> Result<u64, TransientError> {
    let lanes = Vec::from_iter(core.refresh().await?.metadata.placement.lanes());
    let query = ReadAccepted(task);
    let counts = try_join_all(lanes.into_iter().map(|lane| core.read(lane, &query))).await?;
    Ok(counts.into_iter().sum())
}
