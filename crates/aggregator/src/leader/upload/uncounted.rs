//! Tells a device which of its reports a collected batch has surely not counted, so that it may date them again.
//!
//! A report counts only after the Leader has claimed its ID. A wrong yes would count a value twice, so any doubt gives no.

use dap::{Interval, ReportId, Time};
use futures::future::try_join_all;
use state::{BucketState, Capability, TaskKey, control::TaskSettings, shard::ReadUnclaimed};

use super::handler::has_ended;
use crate::{batching::claims::places_by_shard, core::Core, error::TransientError, incomplete::may_lack};

/// For each of `ids`, whether a report of this `date` has not counted and never can, while one of a new date could.
pub async fn uncounted(
    core: &Core,
    task: TaskKey,
    date: Time,
    ids: &[ReportId],
) -> Result<Vec<bool>, TransientError> {
    let cache = core.refresh().await?;
    let task = cache.task_by_key(task).ok_or(TransientError::Starting)?;
    let (now, mut answers) = (core.time_bounds()?.likely, vec![false; ids.len()]);
    let is_wild = date > now.plus(TaskSettings::MAX_LEAD_SECS);
    if is_wild || !core.can(Capability::Format9) || task.dap().is_leader_selected() || has_ended(task, now) {
        return Ok(answers);
    }
    // A repair can change the task's ages. A bucket's IDs then expire at two times, and its marker may outlast some of them.
    if task.standing.repairs > 0 {
        return Ok(answers);
    }
    let bucket = task.dap().bucket_of(date);
    if matches!(task.closed.state(bucket), BucketState::Open | BucketState::Expired) {
        return Ok(answers);
    }
    let keys = cache.hasher.reports(task.key, ids.iter().copied());
    let by_shard = places_by_shard(&cache, &keys)?;
    let reads = by_shard.iter().map(|(shard, places)| {
        let query = ReadUnclaimed(task.key, bucket, places.iter().map(|&at| keys[at]).collect());
        async move { core.read(*shard, &query).await }
    });
    let replies = try_join_all(reads).await?;
    // A shard that has gone back in time lacks claims. This comes second, so that it covers the shards that have just answered.
    if may_lack(core, task, Interval::of(bucket), by_shard.keys().copied().collect()).await? {
        return Ok(answers);
    }
    for (places, reply) in by_shard.values().zip(replies) {
        // A result may never come, so the device ends this wait.
        let reply = reply.ok_or(TransientError::Busy("the report's batch has no result yet"))?;
        places.iter().zip(reply).for_each(|(&at, is_unclaimed)| answers[at] = is_unclaimed);
    }
    Ok(answers)
}
