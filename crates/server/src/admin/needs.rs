//! Whether the cluster can do without a node that is in no triple.
//!
//! Placement says only what is wanted. While groups move, they may still count such a node as a voter, and a removed
//! node is shut out for good. A node that runs can simply wait for the moves to end. One that is gone may be the very
//! thing that they wait for, so each moving group is asked.

use std::{collections::BTreeSet, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use state::{GroupId, NodeId, control::Stage};

use super::Session;

/// How long a node has to answer before it is taken to be down.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);

impl Session<'_> {
    /// The groups that are not settled, if neither they nor any other need the node.
    pub(super) async fn groups_that_release(&self, id: NodeId) -> Option<BTreeSet<GroupId>> {
        let placement = &self.cache.metadata.placement;
        if placement.is_placed(id) {
            return None;
        }
        let unsettled = placement.groups.iter().filter(|(_, group)| group.stage != Stage::Settled);
        let unsettled = BTreeSet::from_iter(unsettled.map(|(&group, _)| group));
        if !unsettled.is_empty() && self.answers(id).await {
            return None;
        }
        // A group that does not serve yet holds nothing, and is scrapped if it stalls.
        let serving = unsettled.iter().filter(|&&group| placement.serves(group));
        let ask = |group: &GroupId| {
            self.endpoint.host.can_do_without(
                multiraft::GroupId(group.0),
                multiraft::NodeId(id.0),
                ANSWER_WITHIN / 2,
            )
        };
        join_all(serving.map(ask).collect::<Vec<_>>()).await.into_iter().all(|can| can).then_some(unsettled)
    }

    /// Whether a node is running, with a disk that works. Groups may wait for any other as for one that is gone.
    async fn answers(&self, id: NodeId) -> bool {
        is_answered(|| self.node.env.groups.clock_of(id, ANSWER_WITHIN).map(|time| time.is_some()).boxed())
            .await
    }

    /// Whether a node is running, whatever its disk does.
    pub(super) async fn runs(&self, id: NodeId) -> bool {
        is_answered(|| self.endpoint.host.replies(multiraft::NodeId(id.0), ANSWER_WITHIN).boxed()).await
    }
}

/// Asks repeatedly, because the first call to a node that was down fails at once, and only starts a new connection.
async fn is_answered<'a>(ask: impl Fn() -> BoxFuture<'a, bool>) -> bool {
    let ask = async {
        while !ask().await {
            tokio::time::sleep(ANSWER_WITHIN / 10).await;
        }
    };
    tokio::time::timeout(ANSWER_WITHIN, ask).await.is_ok()
}
