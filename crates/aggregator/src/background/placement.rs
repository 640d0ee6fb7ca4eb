//! What control's leader does for the whole cluster: it places groups, and moves the watermark.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use state::{
    GroupId, NodeId,
    control::{Advance, Arrange, ClusterMetadata, Placement},
};
use tokio::time::{Instant, sleep};

use super::HURRIED;
use crate::{Node, TransientError, failure_watch::FailureWatch};

const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// How many of the members that last answered are asked again in a round, in turn.
const ASKED_A_ROUND: usize = 12;

/// What control's leader last heard from each member.
#[derive(Default)]
struct Roll {
    answered: BTreeMap<NodeId, Instant>,
    silent_since: BTreeMap<NodeId, Instant>,
}

impl Roll {
    /// Asks every member that is new or silent, and those that answered longest ago.
    async fn call(&mut self, node: &Node, metadata: &ClusterMetadata) {
        self.answered.retain(|id, _| metadata.members.contains_key(id));
        self.silent_since.retain(|id, _| metadata.members.contains_key(id));
        let mut due: Vec<_> = metadata.members.keys().copied().collect();
        due.sort_by_key(|id| self.answered.get(id));
        due.truncate(due.len() - self.answered.len() + ASKED_A_ROUND);
        let answers = join_all(due.iter().map(|&id| node.env.groups.clock_of(id, ANSWER_WITHIN))).await;
        for (id, answer) in due.into_iter().zip(answers) {
            if answer.is_some() {
                self.silent_since.remove(&id);
                self.answered.insert(id, Instant::now());
            } else {
                self.answered.remove(&id);
                self.silent_since.entry(id).or_insert_with(Instant::now);
            }
        }
    }

    fn silent_for(&self, span: Duration) -> BTreeSet<NodeId> {
        self.silent_since.iter().filter(|(_, since)| since.elapsed() >= span).map(|(&id, _)| id).collect()
    }
}

pub(super) async fn arrange(node: Arc<Node>) {
    let mut roll = Roll::default();
    let mut watch = FailureWatch::new(&node, "place groups");
    loop {
        let is_busy = watch.note(arrange_once(&node, &mut roll).await).unwrap_or(false);
        let usual = Duration::from_secs(if is_busy { 1 } else { 3 });
        sleep(if node.is_ready() { usual } else { node.settings.tick() }).await;
    }
}

/// Returns whether groups are being founded or moved.
async fn arrange_once(node: &Node, roll: &mut Roll) -> Result<bool, TransientError> {
    let cache = node.refresh().await?;
    let now = node.now().ok_or(TransientError::Starting)?;
    roll.call(node, &cache.metadata).await;
    let patience = Duration::from_secs(node.settings.replace_after_secs.into());
    let command = Arrange { now, silent: roll.silent_for(Duration::ZERO), lost: roll.silent_for(patience) };
    let next = Placement::arranged(&cache.metadata, &command);
    if next != cache.metadata.placement {
        node.propose(GroupId::CONTROL, &command).await?;
    }
    Ok(!next.is_steady())
}

/// Each step is bounded and each wait is on the monotonic clock, which bounds how fast anything expires.
pub(super) async fn advance_watermark(node: Arc<Node>) {
    let mut watch = FailureWatch::new(&node, "move the watermark");
    loop {
        let started = node.cache().is_some_and(|cache| cache.metadata.watermark.is_some());
        sleep(if started { Duration::from_secs(Advance::EVERY_SECS) } else { HURRIED }).await;
        // Until control has three voters, cluster time is the founder's clock alone.
        if !node.refresh().await.is_ok_and(|cache| cache.metadata.placement.serves(GroupId::CONTROL)) {
            continue;
        }
        if let Some(now) = node.read_clocks().await {
            watch.note(node.propose(GroupId::CONTROL, &Advance { now }).await);
        }
    }
}
