//! What the Leader tells a collector about a final refusal. A follower skips buckets on this word alone.

use std::time::Duration;

use dap::{Bucket, Interval, Obstacle};
use state::{
    Capability, GroupId, TaskKey,
    control::{BatchError, LoseBuckets, Phase, ReadFirstResult, ReadLostBuckets},
};
use tokio::time::timeout;

use super::census::{Censuses, last_report_of};
use crate::{
    core::{Core, metadata::KnownTask},
    error::{RequestError, TransientError},
};

/// How long the lanes have to show that an ended task has nothing left. Otherwise the collector just asks on.
const CENSUS_PATIENCE: Duration = Duration::from_secs(2);

/// The refusal of `interval` for this `cause`, which must be final, with its obstacle if one is known.
pub(super) async fn refusal(
    core: &Core,
    task: &KnownTask,
    interval: Interval,
    cause: BatchError,
) -> RequestError {
    match find(core, task, interval, cause).await {
        Ok(Some(obstacle)) => RequestError::Obstructed(cause, obstacle),
        Ok(None) => cause.into(),
        Err(error) => error.into(),
    }
}

/// The obstacle of `interval`, which control has refused for this `cause`, if one is known.
pub(super) async fn find(
    core: &Core,
    task: &KnownTask,
    interval: Interval,
    cause: BatchError,
) -> Result<Option<Obstacle>, TransientError> {
    let time = |edge| task.dap().start_of(edge);
    Ok(match cause {
        BatchError::Overlap => {
            let batch = core.read(GroupId::CONTROL, &ReadFirstResult { task: task.key, interval }).await?;
            batch.map(|batch| Obstacle::Collected { start: time(batch.start), end: time(batch.end) })
        }
        // Control says the same of a task that it withholds, which may yet give the batch.
        BatchError::Expired if task.dap().is_leader_selected() => {
            let latest = core.refresh().await?;
            let task = latest.task_by_key(task.key).filter(|it| it.standing.phase != Phase::Withdrawn);
            task.and_then(|it| it.closed.end_of_expired(Bucket(0)))
                .map(|end| Obstacle::Expired { until: time(end) })
        }
        BatchError::Expired => {
            let end = end_of_expired(core, task.key, interval.start).await?;
            let before_start =
                task.precedes_start(interval.start).then(|| first_bucket_expired(core, task, interval));
            end.map(|end| Obstacle::Expired { until: time(end) }).or(before_start)
        }
        BatchError::ExpiredAtHelper => Some(first_bucket_expired(core, task, interval)),
        BatchError::Forgotten => {
            Some(Obstacle::Lost { first: first_lost(core, task, interval).await?.map(time) })
        }
        BatchError::Deleted => {
            Some(Obstacle::Collected { start: time(interval.start), end: time(interval.end) })
        }
        _ => None,
    })
}

/// The end of the buckets that follow one another from `start`, and have expired without a result.
async fn end_of_expired(core: &Core, task: TaskKey, start: Bucket) -> Result<Option<Bucket>, TransientError> {
    let latest = core.refresh().await?;
    let Some(end) = latest.task_by_key(task).and_then(|it| it.closed.end_of_expired(start)) else {
        return Ok(None);
    };
    // Batches that are forgotten look expired too.
    let query = ReadFirstResult { task, interval: Interval { start, end } };
    let forgotten = core.read(GroupId::CONTROL, &query).await?;
    Ok(Some(forgotten.map_or(end, |batch| batch.start)).filter(|&end| end > start))
}

/// The first bucket of `interval` that is known to be lost, if it has several buckets.
async fn first_lost(
    core: &Core,
    task: &KnownTask,
    interval: Interval,
) -> Result<Option<Bucket>, TransientError> {
    if interval == Interval::of(interval.start)
        || task.dap().is_leader_selected()
        || !core.can(Capability::Format8)
    {
        return Ok(None);
    } else if task.handshake.restores.past.has_lost(interval.start) {
        return Ok(Some(interval.start));
    }
    let lost = core.read(GroupId::CONTROL, &ReadLostBuckets(task.key)).await?;
    Ok(lost.iter().find(|it| it.overlaps(&interval)).map(|it| it.start.max(interval.start)))
}

/// The obstacle of an interval that the Helper has refused for this `cause`, if the task has left this Leader within it.
pub(super) fn of_departure(
    core: &Core,
    task: &KnownTask,
    interval: Interval,
    cause: BatchError,
) -> Option<Obstacle> {
    let at = core.cache()?.metadata.departure(task.key)?.at;
    let edge = task.dap().bucket_of(at);
    let is_within = interval.start < edge && edge < interval.end;
    (is_within && matches!(cause, BatchError::Mismatch | BatchError::Overlap))
        .then_some(Obstacle::Moved { at })
}

/// The obstacle of an interval whose first bucket can be in no batch. Nor can any other before the edge from which the task was first
/// handed to this Leader, so a follower goes straight there.
pub(super) fn first_bucket_expired(core: &Core, task: &KnownTask, interval: Interval) -> Obstacle {
    let edge = core.cache().and_then(|cache| cache.metadata.earliest_start(task.key));
    // A Leader that has had the task before has an earlier start at the Helper.
    let edge = edge.filter(|_| edge == task.standing.helper_starts_at && !task.dap().is_leader_selected());
    Obstacle::Expired { until: task.dap().start_of(interval.start.next()).max(edge.unwrap_or_default()) }
}

/// The obstacle of an interval that is below the minimum for good, or its refusal if a restore has made it so.
pub(super) async fn of_short(
    core: &Core,
    censuses: &Censuses,
    task: &KnownTask,
    interval: Interval,
) -> Result<Obstacle, RequestError> {
    // Reports that came before the task's end may be dated after it, so all later buckets are counted.
    let rest = Interval { end: Bucket(u64::MAX), ..interval };
    let is_nothing_left = async {
        last_report_of(task).filter(|&last| core.clock.has_proven(last))?;
        let census = censuses.take(task.key, &[rest]).await.ok()?;
        census.check_complete(core).await.ok()?;
        let has_result = core.refresh().await.ok()?.task_by_key(task.key)?.closed.any_collected(rest);
        Some(census.is_short(task, rest) && !has_result)
    };
    if timeout(CENSUS_PATIENCE, is_nothing_left).await != Ok(Some(true)) {
        return Ok(Obstacle::Short);
    }
    match lose_emptied(core, task, interval.start).await? {
        None => Ok(Obstacle::Ended),
        Some(first) if interval.contains(first) => {
            let first = (interval != Interval::of(first)).then(|| task.dap().start_of(first));
            Err(RequestError::Obstructed(BatchError::Forgotten, Obstacle::Lost { first }))
        }
        Some(_) => Ok(Obstacle::Short),
    }
}

/// Calls lost the buckets from `start` on whose counted reports a restore may have dropped, and returns the first. The task has ended,
/// so no result will say that they are incomplete.
async fn lose_emptied(
    core: &Core,
    task: &KnownTask,
    start: Bucket,
) -> Result<Option<Bucket>, TransientError> {
    let was_restored = task.closed.resets() > 0 || task.handshake.restores.own.is_some();
    if !was_restored || !core.can(Capability::Format8) {
        return Ok(None);
    }
    let rows = crate::ledger::read(core, task.key).await?.into_iter();
    let emptied =
        rows.filter(|row| row.counts.expired > 0 || row.unknown).map(|row| task.dap().bucket_of(row.start));
    let buckets = Vec::from_iter(emptied.filter(|&bucket| bucket >= start && !task.closed.is_final(bucket)));
    let Some(&first) = buckets.first() else { return Ok(None) };
    core.propose_idempotent(GroupId::CONTROL, &LoseBuckets { task: task.key, buckets, asked_from: start })
        .await?;
    Ok(Some(first))
}
