//! The ledger: what has become of a task's reports, bucket by bucket.
//!
//! The counts are spread over the Leader's lanes or the Helper's shards, and are added up when they are read. A group expires
//! only what is in an expired bucket. So the younger reports of a selected batch that has ended are called expired here.

use std::collections::{BTreeMap, BTreeSet};

use dap::{BatchNumber, Bucket, Role, Time};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use state::{
    BucketState, Capability, GroupId, TaskKey,
    aggregates::{Counts, Outcomes, ReadLedger, ReadOutcomes},
    control::{Blank, ListEndedBatches, ListReleasesOf, ReadLostBuckets, TaskRestores},
    lane::ReadAccepted,
    refusals::ReadRefusals,
};

use crate::{
    core::{Core, metadata::KnownTask},
    error::TransientError,
};

/// How many buckets since its backup a restored cluster lists although it has no counts for them.
const MOST_UNKNOWN_ROWS: usize = 10_000;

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
    /// The bucket can give no result, because either cluster has been restored or recovered, or has forgotten the task.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lost: bool,
    /// This cluster has been restored, and the counts lack whatever the lost one had stored or refused.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unknown: bool,
    /// The batches that its aggregated reports are in, if the Leader selects them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub batches: Vec<BatchPart>,
}

/// One bucket's reports in one selected batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchPart {
    /// This operator's number for the batch.
    pub batch: BatchNumber,
    /// How far the batch has come.
    pub state: BucketState,
    /// How many reports.
    pub aggregated: u64,
}

/// The task's ledger, in the order of its buckets.
pub(crate) async fn read(core: &Core, task: TaskKey) -> Result<Vec<LedgerRow>, TransientError> {
    let cache = core.refresh().await?;
    let groups = cache.groups_with_sums()?;
    // A bucket's counts are final only once it is collected, so its state is read before them.
    let before = core.task(task).await?;
    let query = ReadLedger { task };
    let mut buckets = BTreeMap::<Bucket, Counts>::new();
    for part in try_join_all(groups.iter().map(|&group| core.read(group, &query))).await? {
        part.iter().for_each(|(bucket, counts)| buckets.entry(*bucket).or_default().add(counts));
    }
    let mut parts = BTreeMap::<Bucket, Vec<_>>::new();
    for (part, counts) in buckets.split_off(&BatchNumber::BUCKETS.start) {
        buckets.entry(part.dated()).or_default();
        parts.entry(part.dated()).or_default().push((part, counts));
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
    let differing = match core.can(Capability::Format8) {
        true => core.read(GroupId::CONTROL, &ReadLostBuckets(task)).await?,
        false => Vec::new(),
    };
    for bucket in differing.iter().flat_map(|it| it.start.0..it.end.0) {
        buckets.entry(Bucket(bucket)).or_default();
    }
    let task = core.task(task).await?;
    let ended = ended_batches(core, &task, parts.values().flatten()).await?;
    let restored = cache.metadata.losses.restored;
    let TaskRestores { lost, past, .. } = task.handshake.restores;
    let lost_at = restored.and_then(|it| it.lost_at.or(it.at));
    let blank = past.forgotten.map(|(blank, _)| blank);
    let last_unknown = lost_at.max(blank.map(|it| it.to)).map(|time| task.dap().bucket_of(time));
    let listed_from = match blank {
        // It is not known how far back control has forgotten.
        Some(Blank { from: Time(0), to }) => Some(to.minus(task.settings.max_report_age_secs)),
        Some(blank) => Some(blank.from),
        None => lost.and(restored).map(|it| it.backed_up_at),
    };
    if let Some((from, last)) = listed_from.zip(last_unknown) {
        let listed = task.dap().bucket_of(from).0..=last.0;
        listed.rev().take(MOST_UNKNOWN_ROWS).for_each(|at| _ = buckets.entry(Bucket(at)).or_default());
    }
    let forgotten = forgotten_batches(core, &task, buckets.keys().next().copied()).await?;
    let state_of = |bucket: Bucket, counts: &mut Counts| {
        if forgotten.range(..=bucket).next_back().is_some_and(|(_, &end)| bucket < end) {
            return BucketState::Collected;
        }
        let has_ended = bucket.batch().is_some_and(|batch| ended.contains(&batch));
        if task.closed.state(bucket) != BucketState::Expired && !has_ended {
            return before.closed.state(bucket);
        }
        // A group may not have heard yet.
        counts.expire();
        BucketState::Expired
    };
    let row = |(bucket, mut counts): (Bucket, Counts)| {
        let state = state_of(bucket, &mut counts);
        let mut batches = Vec::new();
        for (part, mut own) in parts.remove(&bucket).unwrap_or_default() {
            let state = state_of(part, &mut own);
            counts.add(&own);
            let batch = part.batch().filter(|_| own.aggregated > 0);
            batches.extend(batch.map(|batch| BatchPart { batch, state, aggregated: own.aggregated }));
        }
        let refused = refused.remove(&bucket).unwrap_or_default();
        let lost = state == BucketState::Expired && lost.is_some_and(|it| it.contains(bucket))
            || state != BucketState::Collected
                && (past.has_lost(bucket) || differing.iter().any(|it| it.contains(bucket)));
        LedgerRow {
            start: task.dap().start_of(bucket),
            state,
            counts,
            refused,
            lost,
            batches,
            unknown: Some(bucket) <= last_unknown,
        }
    };
    Ok(buckets.into_iter().map(row).collect())
}

/// The start and end of the batches from the `first` bucket on that were collected too long ago for the task's record to name them.
async fn forgotten_batches(
    core: &Core,
    task: &KnownTask,
    first: Option<Bucket>,
) -> Result<BTreeMap<Bucket, Bucket>, TransientError> {
    let (mut batches, mut next) = (BTreeMap::new(), first.filter(|_| core.can(Capability::Format9)));
    while let Some(from) = next.filter(|&from| from < task.closed.remembers_from()) {
        let page = core.read(GroupId::CONTROL, &ListReleasesOf { task: task.key, from }).await?;
        next = page.last().map(|last| last.0.batch.end);
        let old = page.iter().map(|it| it.0.batch).filter(|it| it.start < task.closed.remembers_from());
        batches.extend(old.map(|it| (it.start, it.end)));
    }
    Ok(batches)
}

/// The selected batches that will never have a result, given the counts of all their `parts`.
async fn ended_batches(
    core: &Core,
    task: &KnownTask,
    parts: impl Iterator<Item = &(Bucket, Counts)>,
) -> Result<BTreeSet<BatchNumber>, TransientError> {
    // A Helper's control dates a batch by its first job alone, so only the counts show older reports of a later one.
    let has_lost_reports = |(part, counts): &&(Bucket, Counts)| {
        task.closed.state(*part) == BucketState::Expired && counts.aggregated + counts.expired > 0
    };
    let mut ended = BTreeSet::from_iter(parts.filter(has_lost_reports).filter_map(|(part, _)| part.batch()));
    if task.dap().is_leader_selected() && core.can(Capability::Format8) {
        ended.extend(core.read(GroupId::CONTROL, &ListEndedBatches(task.key)).await?);
    }
    Ok(ended)
}

/// What has become of a Leader's reports of the task, over all lanes. It is read a part at a time, so that no group stops
/// for long, and a lane is read only as far as its first report that has counted.
pub(crate) async fn outcomes(core: &Core, task: TaskKey) -> Result<Outcomes, TransientError> {
    let of_lane = async |lane| {
        let mut sum = Outcomes { next: Some(Bucket(0)), ..Outcomes::default() };
        while let Some(from) = sum.next.filter(|_| sum.aggregated == 0) {
            sum = sum.plus(core.read(lane, &ReadOutcomes { task, from }).await?);
        }
        Ok::<_, TransientError>(sum)
    };
    let lanes = Vec::from_iter(core.refresh().await?.metadata.placement.lanes());
    Ok(try_join_all(lanes.into_iter().map(of_lane))
        .await?
        .into_iter()
        .fold(Outcomes::default(), Outcomes::plus))
}

/// How many jobs of the task the Helper has answered, over all lanes.
pub(crate) async fn jobs_answered(core: &Core, task: TaskKey) -> Result<u64, TransientError> {
    let lanes = Vec::from_iter(core.refresh().await?.metadata.placement.lanes());
    let query = ReadAccepted(task);
    let counts = try_join_all(lanes.into_iter().map(|lane| core.read(lane, &query))).await?;
    Ok(counts.into_iter().sum())
}
