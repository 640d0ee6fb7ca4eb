//! The directory's own source leaves a node only once every voter from before its last move has confirmed that move.
//!
//! Other groups check a doubtful membership against a fresh directory, and this one cannot. A replica that never
//! heard of its replacement trusts its two old peers. If both had been replaced too, they could be wiped or
//! restored without counting as faults, and one of them would elect a leader with it.
//!
//! The entry that moves a vote to another node names the earlier voters' nodes in each member's [`MemberInfo`]. The leader
//! strikes them off as they confirm.

use std::collections::BTreeSet;

use futures::future::join_all;
use openraft::ChangeMembers;

use super::Replica;
use super::liveness::Follower;
use crate::NodeId;
use crate::message::{self, Request};
use crate::node::Node;
use crate::raft::{Change, MemberInfo, StoredMembership, members};

/// A node that takes longer to answer is asked again at a later step.
const ANSWER_TICKS: u32 = 2;

/// The nodes that have yet to confirm the last move.
pub fn awaited(stored: &StoredMembership) -> BTreeSet<NodeId> {
    stored.membership().nodes().flat_map(|(_, info)| &info.awaited).copied().collect()
}

pub fn record(stored: &StoredMembership, awaited: BTreeSet<NodeId>) -> Change {
    let info = MemberInfo { awaited };
    ChangeMembers::SetNodes(members(stored.membership()).map(|id| (id, info.clone())).collect())
}

/// The change that strikes off those who have confirmed, if any has. A node confirms by syncing the present
/// membership, or by having deleted its replica. The operator does it for one that is gone, by removing it from the cluster.
pub async fn record_confirmations(
    node: &Node,
    leader: &Replica,
    stored: &StoredMembership,
    followers: &[Follower],
) -> Option<Change> {
    let has_synced = |other: NodeId| {
        let own = (other == node.id).then(|| leader.log.position().synced);
        let theirs = followers.iter().filter(|one| one.id.node == other).map(|one| one.matched);
        theirs.chain(own).any(|synced| synced >= *stored.log_id())
    };
    let is_removed = |other| node.directory().removed.contains(&other);
    // A damaged replica answers "empty" too, but its files may open again at the next start.
    let is_empty = async |other| {
        let ask = Request::HasFiles(leader.group);
        let keeps = message::call::<bool>(&node.net, other, &ask);
        matches!(tokio::time::timeout(ANSWER_TICKS * node.timing.tick, keeps).await, Ok(Ok(false)))
    };
    let unless_confirmed = async |other| {
        let is_confirmed =
            has_synced(other) || is_removed(other) || other != node.id && is_empty(other).await;
        (!is_confirmed).then_some(other)
    };
    let before = awaited(stored);
    let rest = join_all(before.iter().copied().map(&unless_confirmed)).await.into_iter().flatten().collect();
    (rest != before).then(|| record(stored, rest))
}
