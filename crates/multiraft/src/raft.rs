//! The types and the configuration with which this crate instantiates `openraft`, and helpers for
//! memberships.

use std::collections::BTreeSet;
use std::fmt;

use bytes::Bytes;
use openraft::type_config::alias;
use openraft::{ChangeMembers, EntryPayload, SnapshotPolicy};
use serde::{Deserialize, Serialize};

use crate::api::{Entry, NodeId, Timing};

/// The leader's lease, as Raft itself enforces it. Raft takes no write over links whose round trip is longer, so it is as
/// long as it can be without delaying an election, which may begin just over five ticks after a leader's last word.
const LEASE_TICKS: f64 = 4.5;

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Entry,
        R = Bytes,
        NodeId = ReplicaId,
        Node = MemberInfo,
        LeaderId = openraft::impls::leader_id_std::LeaderId<u64, ReplicaId>,
);

/// An entry's term and index. A later term compares higher, whatever the index.
pub(crate) type LogId = alias::LogIdOf<Types>;
/// An entry as Raft sees it: a user's [`Entry`], a membership or a blank, with its [`LogId`].
pub(crate) type LogEntry = alias::EntryOf<Types>;
/// A term, the replica voted for in it, and whether that one is known to have won.
pub(crate) type Vote = alias::VoteOf<Types>;
/// A group's voters and learners. During a change it is *joint*, and has two sets of voters.
pub(crate) type Membership = alias::MembershipOf<Types>;
/// A membership, and the entry that introduced it.
pub(crate) type StoredMembership = alias::StoredMembershipOf<Types>;
/// A change of membership that a leader can propose.
pub(crate) type Change = ChangeMembers<ReplicaId, MemberInfo>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;

/// A replica's identity, which is what Raft knows a member by. A node whose disk comes back empty or damaged
/// gets a new one, so it can never be mistaken for the voter that it was.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct ReplicaId {
    pub node: NodeId,
    pub nonce: u64,
}

impl ReplicaId {
    /// An identity that no replica has. Voting for it uses up a term's vote without backing anyone.
    pub(crate) const NOBODY: Self = Self { node: NodeId(0), nonce: 0 };

    /// The bits of a nonce that tell which founding or forcing a replica stems from.
    const ORIGIN: u64 = (1 << 24) - 1;

    /// A random identity on `node`.
    pub(crate) fn fresh(node: NodeId) -> Self {
        Self { node, nonce: rand::random_range(1..=u64::MAX) }
    }

    /// A random identity on `node` for a learner that this replica adds.
    pub(crate) fn learner_on(self, node: NodeId) -> Self {
        Self { node, nonce: (Self::fresh(node).nonce & !Self::ORIGIN) | (self.nonce & Self::ORIGIN) }
    }

    /// Whether both stem from one founding or forcing. A learner that release 0.7.0 made has an origin of its own.
    pub(crate) fn shares_origin_with(self, other: Self) -> bool {
        (self.nonce ^ other.nonce) & Self::ORIGIN == 0
    }
}

impl fmt::Display for ReplicaId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{:04x}", self.node, self.nonce >> 48)
    }
}

/// What a membership stores with each member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "BTreeSet<NodeId>", into = "BTreeSet<NodeId>")]
pub(crate) struct MemberInfo {
    /// The nodes that have yet to confirm the group's last move. It is the same for all members.
    pub awaited: BTreeSet<NodeId>,
    pub presence: Presence,
}

/// Whether a group does without a member. See `replica::absence`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Presence {
    #[default]
    Present,
    /// It is sent none of Raft's messages.
    Absent,
    /// Nor need a recovery hear from it.
    Excused,
}

/// Logs have no room for another field in a [`MemberInfo`]. So from format version 6 on, a presence is stored among the awaited
/// nodes, as a number that no node has.
const STORED_PRESENCES: [(Presence, NodeId); 2] =
    [(Presence::Absent, NodeId(u32::MAX - 1)), (Presence::Excused, NodeId(u32::MAX))];

impl From<BTreeSet<NodeId>> for MemberInfo {
    fn from(mut awaited: BTreeSet<NodeId>) -> Self {
        let stored = STORED_PRESENCES.into_iter().find(|(_, number)| awaited.remove(number));
        Self { awaited, presence: stored.unwrap_or_default().0 }
    }
}

impl From<MemberInfo> for BTreeSet<NodeId> {
    fn from(MemberInfo { mut awaited, presence }: MemberInfo) -> Self {
        awaited.extend(STORED_PRESENCES.into_iter().filter(|it| it.0 == presence).map(|(_, number)| number));
        awaited
    }
}

/// One that is no member counts as present.
pub(crate) fn presence(membership: &Membership, id: ReplicaId) -> Presence {
    membership.get_node(&id).map(|info| info.presence).unwrap_or_default()
}

pub(crate) fn log_id(term: u64, index: u64) -> LogId {
    LogId::new(term.into(), index)
}

pub(crate) fn term_of(id: &LogId) -> u64 {
    id.leader_id.term
}

/// Whether those who `agree` are a majority, of both halves if the membership is joint.
pub(crate) fn is_quorum(membership: &Membership, agree: impl Fn(&ReplicaId) -> bool) -> bool {
    let halves = membership.get_joint_config();
    !halves.is_empty() && halves.iter().all(|half| is_majority(half, &agree))
}

/// Whether more than half of `voters` agree.
pub(crate) fn is_majority(voters: &BTreeSet<ReplicaId>, agree: impl Fn(&ReplicaId) -> bool) -> bool {
    2 * voters.iter().filter(|id| agree(id)).count() > voters.len()
}

/// Whether `id` is a quorum by itself.
pub(crate) fn is_alone(stored: &StoredMembership, id: ReplicaId) -> bool {
    is_quorum(stored.membership(), |voter| *voter == id)
}

/// Whether `id` votes, in either half if the membership is joint.
pub(crate) fn is_voter(membership: &Membership, id: ReplicaId) -> bool {
    membership.get_joint_config().iter().any(|half| half.contains(&id))
}

/// Voters and learners.
pub(crate) fn members(membership: &Membership) -> impl Iterator<Item = ReplicaId> {
    membership.nodes().map(|(id, _)| *id)
}

/// The nodes that have yet to confirm the last move.
pub(crate) fn awaited(stored: &StoredMembership) -> BTreeSet<NodeId> {
    stored.membership().nodes().flat_map(|(_, info)| &info.awaited).copied().collect()
}

/// Roughly what an entry costs in memory or on the wire.
pub(crate) fn weight(entry: &LogEntry) -> usize {
    const OVERHEAD_BYTES: usize = 256;
    match &entry.payload {
        EntryPayload::Normal(entry) => OVERHEAD_BYTES + entry.size_bytes(),
        _ => OVERHEAD_BYTES,
    }
}

/// The configuration of every group.
///
/// Raft's own timers are off: the node's ticker decides when to stand for election and when to send a
/// heartbeat. The election timeout still serves as the leader's lease, within which a follower backs no other
/// candidate.
pub(crate) fn config(timing: &Timing) -> openraft::Config {
    let lease_ms = (timing.tick.mul_f64(LEASE_TICKS).as_millis() as u64).max(3);
    openraft::Config {
        election_timeout_max: lease_ms,
        election_timeout_min: lease_ms - 1,
        heartbeat_interval: lease_ms - 2,
        enable_tick: false,
        enable_heartbeat: false,
        enable_elect: false,
        enable_pre_vote: Some(true),
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        api_channel_size: Some(1024),
        api_batch_capacity: Some(64),
        notification_channel_size: Some(1024),
        backoff: Some("20ms 40ms 80ms ...300ms".into()),
        ..Default::default()
    }
}

/// How far a forced replica raises its term. It is far more elections than the lost members can have held
/// unseen, so that the forced log outranks theirs.
pub(crate) const TERM_LEAP: u64 = 1 << 20;

/// How often a group had been forced by the time of this term.
pub(crate) fn times_forced(term: u64) -> u64 {
    term / TERM_LEAP
}
