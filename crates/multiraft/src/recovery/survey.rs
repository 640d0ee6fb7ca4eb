//! What a group's replicas say of its members. The directory only says where a group should be, so whoever must know
//! who votes asks the replicas.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;

use super::status_of;
use crate::api::{GroupId, NodeId};
use crate::message::{RecoveryStatus, Refusal};
use crate::raft::{LogId, Presence, ReplicaId, awaited, is_quorum, members, presence, term_of};
use crate::replica::Context;

/// The answers of those replicas of one group that could be reached. Its members are those of the furthest log.
#[derive(Default)]
pub struct Survey {
    pub(super) answers: Vec<RecoveryStatus>,
    /// The nodes that did not even say that they are empty.
    pub(super) silent: BTreeSet<NodeId>,
}

impl Survey {
    /// Asks this node and the `first`, and then each member that the answers name. Each of these rounds takes at most
    /// `timeout`.
    pub(crate) async fn take(context: &Context, group: GroupId, first: &[NodeId], timeout: Duration) -> Self {
        let ask = async |node| (node, tokio::time::timeout(timeout, status_of(context, node, group)).await);
        let mut survey = Self::default();
        let mut asked = BTreeSet::new();
        let mut next = BTreeSet::from_iter(first.iter().copied().chain([context.node]));
        while !next.is_empty() {
            for (node, answer) in join_all(next.iter().copied().map(&ask)).await {
                match answer {
                    Ok(Ok(status)) => survey.answers.push(status),
                    Ok(Err(Refusal::Empty)) => {}
                    _ => _ = survey.silent.insert(node),
                }
            }
            asked.append(&mut next);
            let named = survey.furthest().into_iter().flat_map(|it| members(it.membership.membership()));
            next.extend(named.map(|id| id.node).filter(|node| !asked.contains(node)));
        }
        survey
    }

    /// The answer of the replica whose log reaches furthest, of those that know a membership.
    fn furthest(&self) -> Option<&RecoveryStatus> {
        let informed = self.answers.iter().filter(|answer| answer.membership.log_id().is_some());
        informed.max_by_key(|answer| answer.last)
    }

    /// Whether the voters whose answers `count` make a quorum.
    fn has_quorum_of(&self, counts: impl Fn(&RecoveryStatus) -> bool) -> bool {
        let counts = |id: &ReplicaId| self.answers.iter().any(|answer| answer.id == *id && counts(answer));
        self.furthest().is_some_and(|furthest| is_quorum(furthest.membership.membership(), counts))
    }

    /// The nodes that vote, on either side of a change. There are none if no replica answered.
    pub fn voters(&self) -> BTreeSet<NodeId> {
        self.furthest().into_iter().flat_map(|it| it.membership.voter_ids()).map(|id| id.node).collect()
    }

    /// Whether a quorum of the voters is in service.
    pub fn is_up(&self) -> bool {
        self.has_quorum_of(|answer| self.is_in_service(answer))
    }

    /// Whether a replica can be part of a commit. An absent one cannot, until a quorum of the others has taken it back.
    fn is_in_service(&self, answer: &RecoveryStatus) -> bool {
        let is_present =
            |it: &RecoveryStatus| presence(it.membership.membership(), answer.id) == Presence::Present;
        !answer.recovering && self.furthest().is_some_and(is_present)
    }

    /// Whether a quorum of the voters has answered.
    pub(crate) fn is_conclusive(&self) -> bool {
        self.has_quorum_of(|_| true)
    }

    /// The furthest entry that a mark or a witness proves committed, if no answer's log reaches it.
    pub(super) fn missing(&self) -> Option<LogId> {
        let committed = self.answers.iter().filter_map(|answer| answer.loss?.committed).max();
        committed.filter(|_| self.answers.iter().all(|answer| answer.last < committed))
    }

    /// Whether every member has answered, but those that are excused or `removed` from the cluster.
    pub(super) fn is_complete(&self, removed: &BTreeSet<NodeId>) -> bool {
        self.furthest().map(|furthest| furthest.membership.membership()).is_some_and(|membership| {
            members(membership).all(|id| {
                !self.silent.contains(&id.node)
                    || removed.contains(&id.node)
                    || presence(membership, id) == Presence::Excused
            })
        })
    }

    /// Whether some log holds every committed entry that an old disk has lost. A silent member may know that more was committed
    /// of what that disk had synced.
    pub(super) fn covers_losses(&self, removed: &BTreeSet<NodeId>) -> bool {
        let synced = self.answers.iter().filter_map(|answer| answer.loss?.synced).max();
        let holds_all = self.answers.iter().any(|answer| answer.last >= synced);
        self.missing().is_none() && (holds_all || self.is_up() || self.is_complete(removed))
    }

    /// The term of the furthest log, if a quorum has answered.
    pub(crate) fn term(&self) -> Option<u64> {
        self.furthest().filter(|_| self.is_conclusive())?.last.as_ref().map(term_of)
    }

    /// Whether the group loses nothing if `node` is shut out for good: a quorum knows that it does not vote.
    ///
    /// A group that [awaits](crate::ReplicaStatus::awaited) a confirmation cannot take a vote away. It is enough then
    /// that a quorum is in service without it.
    pub(crate) fn releases(&self, node: NodeId) -> bool {
        let counts_it = |answer: &RecoveryStatus| answer.membership.voter_ids().any(|id| id.node == node);
        match self.furthest().filter(|furthest| counts_it(furthest)) {
            None => self.has_quorum_of(|answer| !counts_it(answer)),
            Some(furthest) => {
                !awaited(&furthest.membership).is_empty()
                    && self.has_quorum_of(|answer| self.is_in_service(answer) && answer.id.node != node)
            }
        }
    }
}
