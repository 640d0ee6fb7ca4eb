//! Adds up the books that are spread over the Leader's lanes or the Helper's shards.

use std::collections::BTreeMap;

use dap::{Bucket, Interval, Role, Time};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use state::{
    BucketState, GroupId, Request, TaskKey,
    aggregates::{Close, Counts, Gone, ReadLedger, ReadSums, Sums},
    refusals::ReadRefusals,
};

use crate::{core::Core, error::TransientError};

/// What became of one bucket's reports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerRow {
    pub start: Time,
    pub state: BucketState,
    #[serde(flatten)]
    pub counts: Counts,
    /// The uploads that the Leader turned away, by reason. They are no part of `stored`.
    #[serde(default)]
    pub refused: BTreeMap<String, u64>,
}

pub(crate) async fn read(core: &Core, task: TaskKey) -> Result<Vec<LedgerRow>, TransientError> {
    let cache = core.refresh().await?;
    let groups = match cache.role() {
        Role::Leader => cache.metadata.placement.lanes().collect(),
        Role::Helper => cache.shards()?.to_vec(),
    };
    let (query, mut buckets) = (ReadLedger { task }, BTreeMap::<Bucket, Counts>::new());
    for part in try_join_all(groups.iter().map(|&group| core.read(group, &query))).await? {
        part.iter().for_each(|(bucket, counts)| buckets.entry(*bucket).or_default().add(counts));
    }
    let mut refused = BTreeMap::<Bucket, BTreeMap<String, u64>>::new();
    if cache.role() == Role::Leader && cache.metadata.format >= ReadRefusals::FORMAT {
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

/// The sums of an interval over all of `groups`.
pub(crate) async fn read_sums(
    core: &Core,
    groups: &[GroupId],
    task: TaskKey,
    interval: Interval,
) -> Result<Result<Sums, Gone>, TransientError> {
    let (query, mut total) = (ReadSums { task, interval }, Sums::default());
    for part in try_join_all(groups.iter().map(|&group| core.read(group, &query))).await? {
        let Ok(part) = part else { return Ok(part) };
        total.add(&part);
    }
    Ok(Ok(total))
}

/// Returns once each of `groups` has closed every bucket of `task` that control had closed before the call.
pub(crate) async fn spread_seals(
    core: &Core,
    groups: &[GroupId],
    task: TaskKey,
) -> Result<(), TransientError> {
    core.refresh().await?;
    let close = Close { tasks: vec![(task, core.task(task).await?.closed.clone())], watermark: None };
    try_join_all(groups.iter().map(|&group| core.propose_idempotent(group, &close))).await.map(drop)
}
