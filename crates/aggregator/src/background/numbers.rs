//! Keeps control from giving a task or a group a number that is in use.
//!
//! If control's disks are older copies than the other nodes', it has forgotten its latest numbers. A start from copies looks like
//! any other. So the other groups and nodes are asked, and nothing new is numbered while they cannot answer.
//!
//! Tasks come by the hundred, so a node remembers that the groups have answered. Control cannot go back while a majority of its
//! replicas stay open, and the groups are asked again once that is not so.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, FuturesUnordered},
};
use state::{
    Capability, GroupId, NodeId, TaskKey,
    aggregates::ReadLastTask,
    control::{ClusterMetadata, SkipNumbers},
    format,
};

use crate::{
    core::{AskedForKeys, Core},
    era,
    error::TransientError,
};

/// The first byte of a call that asks a node for its last group.
pub(crate) const CALL_TAG: u8 = b'n';
/// What follows that in a call that asks instead for the [opening](crate::env::Groups::opening) of its replica of control.
const OPENING: u8 = b'o';
/// How long a member has to answer.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// How many groups or members are asked at once.
const ASKED_AT_ONCE: usize = 64;

/// Returns once control's next key for a task is in use nowhere. Call it before proposing a new task.
pub(crate) async fn free_next_task_key(core: &Core) -> Result<(), TransientError> {
    era::check(core).await?;
    // Admin calls take turns, so a pause here would hold up every other.
    let cache = core.refresh_at_once().await?;
    let metadata = &cache.metadata;
    if !metadata.format.has(Capability::Format8) {
        return Ok(());
    }
    let others = metadata.placement.groups.iter().filter(|&(&id, it)| id != GroupId::CONTROL && it.serves());
    let (era, groups) = (metadata.era(), Vec::from_iter(others.map(|(&id, _)| id)));
    let known = core.asked_for_keys.lock().clone().filter(|it| it.era == era && it.groups == groups);

    let voters = metadata.placement.nodes(GroupId::CONTROL);
    let majority = voters.len() / 2 + 1;
    let ask = |&voter| async move { (voter, opening_at(core, voter).await) };
    let mut answers = FuturesUnordered::from_iter(voters.iter().map(ask));
    let (mut openings, mut unchanged) = (BTreeMap::new(), 0);
    while let Some((voter, opening)) = answers.next().await {
        let Some(opening) = opening else { continue };
        openings.insert(voter, opening);
        unchanged += usize::from(known.as_ref().is_some_and(|it| it.openings.get(&voter) == Some(&opening)));
        if unchanged == majority {
            return Ok(());
        }
    }

    // Control may have gone back before its replicas answered.
    let cache = core.refresh_at_once().await?;
    skip(core, &cache.metadata, last_task(core, metadata, &groups).await?, None).await?;
    *core.asked_for_keys.lock() = Some(AskedForKeys { era, groups, openings });
    Ok(())
}

async fn opening_at(core: &Core, node: NodeId) -> Option<u64> {
    if node == core.id {
        return core.env.groups.opening(GroupId::CONTROL);
    }
    let answer = core.env.groups.call(node, Bytes::from_static(&[CALL_TAG, OPENING]), ANSWER_WITHIN).await?;
    format::decode::<Option<u64>>(&answer).ok()?
}

/// The last task of this era that one of the `groups` holds anything of.
async fn last_task(
    core: &Core,
    metadata: &ClusterMetadata,
    groups: &[GroupId],
) -> Result<Option<TaskKey>, TransientError> {
    let query = &ReadLastTask(metadata.last_task_key_of_era());
    stream::iter(groups.to_vec())
        .map(|group| core.read(group, query))
        .buffer_unordered(ASKED_AT_ONCE)
        .try_fold(None, async |last: Option<TaskKey>, held| Ok(last.max(held)))
        .await
        .map_err(|_: TransientError| {
            TransientError::Busy("a new task waits until every lane and shard answers")
        })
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
    skip(core, metadata, None, answers.iter().copied().flatten().flatten().max()).await?;
    match answers.iter().filter(|answer| answer.is_none()).count() < metadata.copies.count() {
        true => Ok(()),
        false => Err(TransientError::Busy("new groups wait until more members answer")),
    }
}

/// Returns once the members have shown any lane that control has forgotten, which would be missing from each total. Control can
/// have gone back only between two leaders, so each new one calls this.
pub(crate) async fn seek_forgotten_lanes(core: &Core) {
    let seek = async || {
        era::check(core).await?;
        free_next_group_ids(core, &core.refresh().await?.metadata).await
    };
    while seek().await.is_err() {
        tokio::time::sleep(ANSWER_WITHIN).await;
    }
}

/// Answers either call, given what follows its tag.
pub(crate) fn answer(core: &Core, call: &[u8]) -> Option<Bytes> {
    match call {
        [] => Some(format::append(&last_group(core), Vec::new()).into()),
        [OPENING] => Some(format::append(&core.env.groups.opening(GroupId::CONTROL), Vec::new()).into()),
        _ => None,
    }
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
    let in_use = SkipNumbers { task, group, now: core.time_bounds()?.trusted.0 };
    if metadata.may_reuse(in_use) {
        core.propose_idempotent(GroupId::CONTROL, &in_use).await?;
        core.refresh().await?;
    }
    Ok(())
}
