//! Keeps control from giving a task or a group a number that is in use.
//!
//! If control's disks are older copies than the other nodes', it has forgotten its latest numbers. A start from copies looks like
//! any other. So the other groups and nodes are asked each time, and nothing new is numbered while they cannot answer.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use state::{
    Capability, GroupId, TaskKey,
    aggregates::ReadLastTask,
    control::{ClusterMetadata, SkipNumbers},
    format,
};

use super::era;
use crate::{core::Core, error::TransientError};

/// The first byte of a call that asks a node for its last group.
pub(crate) const CALL_TAG: u8 = b'n';
/// How long a member has to answer.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// How many groups or members are asked at once.
const ASKED_AT_ONCE: usize = 64;

/// Returns once control's next key for a task is in use nowhere. Call it before proposing a new task.
pub(crate) async fn free_next_task_key(core: &Core) -> Result<(), TransientError> {
    era::check(core).await?;
    let cache = core.refresh().await?;
    let metadata = &cache.metadata;
    if !metadata.format.has(Capability::Format8) {
        return Ok(());
    }
    let query = &ReadLastTask(metadata.last_task_key_of_era());
    let others = metadata.placement.groups.iter().filter(|&(&id, it)| id != GroupId::CONTROL && it.serves());
    let task = stream::iter(Vec::from_iter(others.map(|(&id, _)| id)))
        .map(|group| core.read(group, query))
        .buffer_unordered(ASKED_AT_ONCE)
        .try_fold(None, async |last: Option<TaskKey>, held| Ok(last.max(held)))
        .await
        .map_err(|_: TransientError| {
            TransientError::Busy("a new task waits until every lane and shard answers")
        })?;
    skip(core, metadata, task, None).await
}

/// Returns once no member holds a replica under one of control's next numbers for groups.
///
/// A group that has served was on as many nodes as there are copies. So fewer silent members than that cannot hide one.
pub(super) async fn free_next_group_ids(
    core: &Core,
    metadata: &ClusterMetadata,
) -> Result<(), TransientError> {
    if !metadata.format.has(Capability::Format8) {
        return Ok(());
    }
    let ask = |member| async move {
        if member == core.id {
            return Some(last_group(core));
        }
        let answer = core.env.groups.call(member, Bytes::from_static(&[CALL_TAG]), ANSWER_WITHIN).await?;
        format::decode::<Option<GroupId>>(&answer).ok()
    };
    let members = stream::iter(Vec::from_iter(metadata.members.keys().copied()));
    let answers: Vec<_> = members.map(ask).buffer_unordered(ASKED_AT_ONCE).collect().await;
    if answers.iter().filter(|answer| answer.is_none()).count() >= metadata.copies.count() {
        return Err(TransientError::Busy("new groups wait until more members answer"));
    }
    skip(core, metadata, None, answers.into_iter().flatten().flatten().max()).await
}

/// Answers a call of control's leader.
pub(crate) fn answer(core: &Core) -> Option<Bytes> {
    Some(format::append(&last_group(core), Vec::new()).into())
}

fn last_group(core: &Core) -> Option<GroupId> {
    core.env.groups.replicas().pop_last()
}

async fn skip(
    core: &Core,
    metadata: &ClusterMetadata,
    task: Option<TaskKey>,
    group: Option<GroupId>,
) -> Result<(), TransientError> {
    let in_use = SkipNumbers { task, group, now: core.time_bounds()?.trusted };
    if metadata.may_reuse(in_use) {
        core.propose_idempotent(GroupId::CONTROL, &in_use).await?;
        core.refresh().await?;
    }
    Ok(())
}
