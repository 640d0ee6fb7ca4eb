//! Carries control's decisions to the other groups, and their progress back.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use state::{
    Format, GroupId, Switch,
    aggregates::{Close, ReadFormat, ReadRevisions},
    control::{Settled, Stage, TakeOrder},
};

use super::{HURRIED, rest};
use crate::{MetadataCache, Node, TransientError, failure_watch::FailureWatch};

/// Founds the groups that control has ordered from this node.
pub(super) async fn found_ordered(node: &Node, cache: &MetadataCache) {
    let placement = &cache.metadata.placement;
    let ordered = placement.groups.iter().filter(|(_, group)| matches!(group.stage, Stage::Ordered(_)));
    let mine: Vec<_> = ordered.map(|(&id, _)| id).filter(|&id| placement.nodes(id)[0] == node.id).collect();
    join_all(mine.into_iter().map(|group| async move {
        // If the reply is lost, so is the order, and control scraps the group.
        if let Ok(true) = node.propose(GroupId::CONTROL, &TakeOrder { group, node: node.id }).await
            && let Err(error) = node.env.groups.found(group).await
        {
            tracing::warn!(%group, %error, "cannot found a group");
        }
    }))
    .await;
}

/// Runs on a group's leader.
pub(super) async fn follow(node: Arc<Node>, group: GroupId) {
    // A leader whose view is older than the group's move would move it back.
    if node.cache().is_some_and(|cache| !cache.metadata.placement.nodes(group).contains(&node.id)) {
        _ = node.refresh().await;
    }
    let mut followed = None;
    let mut watch = FailureWatch::new(&node, format!("bring control's decisions to {group}"));
    loop {
        if let Some(cache) = node.cache().filter(|cache| followed != Some(cache.metadata.version))
            && watch.note(step(&node, &cache, group).await) == Some(true)
        {
            followed = Some(cache.metadata.version);
        }
        rest(&node, if followed.is_some() { Duration::from_millis(500) } else { HURRIED }).await;
    }
}

/// Returns whether nothing is left to do for this version of the view.
async fn step(node: &Node, cache: &MetadataCache, group: GroupId) -> Result<bool, TransientError> {
    let placement = &cache.metadata.placement;
    let Some(placed) = placement.groups.get(&group) else { return Ok(true) };
    if placed.serves() && group != GroupId::CONTROL {
        close(node, cache, group).await?;
    }
    if placed.stage == Stage::Settled {
        return Ok(true);
    }
    let voters = node.env.groups.voters(group);
    if voters.len() == 3 && voters == placement.nodes(group).into_iter().collect() {
        node.propose(GroupId::CONTROL, &Settled { group, voters }).await?;
    }
    Ok(false)
}

/// A lane takes reports after its first whole copy. That comes from a view in which the lane serves,
/// so it holds every seal that does not wait for the lane.
async fn close(node: &Node, cache: &MetadataCache, group: GroupId) -> Result<(), TransientError> {
    if cache.metadata.format > Format::V1
        && node.read_stale(group, &ReadFormat).await? < cache.metadata.format
    {
        node.propose(group, &Switch).await?;
    }
    let known = node.read_stale(group, &ReadRevisions).await?;
    let tasks = cache.metadata.tasks.iter().map(|(&key, record)| (key, &record.closed));
    let news = tasks.filter(|(key, closed)| known.tasks.get(key).copied().unwrap_or(0) < closed.revision());
    let close = Close {
        tasks: news.map(|(key, closed)| (key, closed.clone())).collect(),
        watermark: cache.metadata.watermark,
    };
    if !close.tasks.is_empty() || known.watermark < close.watermark {
        node.propose(group, &close).await?;
    }
    Ok(())
}
