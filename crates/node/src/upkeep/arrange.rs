//! What control's leader does for the whole cluster: it places groups, and moves the watermark.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use state::{
    GroupId, NodeId,
    control::{Advance, Arrange, Placement},
};
use tokio::time::{Instant, sleep};

use super::{HURRIED, rest};
use crate::{Node, Trouble};

const ANSWER_WITHIN: Duration = Duration::from_secs(2);

pub(super) async fn arrange(node: Arc<Node>) {
    let mut silent_since = BTreeMap::new();
    loop {
        if let Err(trouble) = arrange_once(&node, &mut silent_since).await {
            tracing::debug!(%trouble, "cannot place groups");
        }
        rest(&node, Duration::from_secs(3)).await;
    }
}

async fn arrange_once(node: &Node, silent_since: &mut BTreeMap<NodeId, Instant>) -> Result<(), Trouble> {
    let (catalog, now) = node.bearings()?;
    let members: Vec<_> = catalog.view.members.keys().copied().collect();
    let answers =
        join_all(members.iter().map(|&member| node.world.groups.clock_of(member, ANSWER_WITHIN))).await;
    let silent = members.into_iter().zip(answers).filter(|(_, answer)| answer.is_none());
    *silent_since =
        silent.map(|(id, _)| (id, silent_since.get(&id).copied().unwrap_or_else(Instant::now))).collect();
    let patience = Duration::from_secs(node.settings.replace_after_secs.into());
    let lost =
        silent_since.iter().filter(|(_, since)| since.elapsed() >= patience).map(|(&id, _)| id).collect();
    let command = Arrange { now, silent: silent_since.keys().copied().collect(), lost };
    if Placement::arranged(&catalog.view, &command) != catalog.view.placement {
        node.propose(GroupId::CONTROL, &command).await?;
    }
    Ok(())
}

/// Each step is bounded and each wait is on the monotonic clock, which bounds how fast anything expires.
pub(super) async fn advance_watermark(node: Arc<Node>) {
    loop {
        let started = node.catalog().is_some_and(|catalog| catalog.view.watermark.is_some());
        sleep(if started { Duration::from_secs(Advance::EVERY_SECS) } else { HURRIED }).await;
        // Until control has three voters, cluster time is the founder's clock alone.
        if !node.refresh().await.is_ok_and(|catalog| catalog.view.placement.serves(GroupId::CONTROL)) {
            continue;
        }
        if let Some(now) = node.read_clocks().await
            && let Err(trouble) = node.propose(GroupId::CONTROL, &Advance { now }).await
        {
            tracing::debug!(%trouble, "cannot move the watermark");
        }
    }
}
