//! The cluster's nodes, and how one joins and leaves.

use std::collections::{BTreeMap, BTreeSet};

use dap::{Secret, Time};
use serde::{Deserialize, Serialize};

use crate::control::{ClusterMetadata, Declined, Founded, Group, Stage, TokenHash};
use crate::{Capability, Format, GroupId, NodeId, Request, message::requests};

/// Why a [`Remove`] is declined while groups are changing their voters. Waiting is enough.
pub const STILL_MOVING: &str = "some groups are still moving, and may need it";
/// Why a [`Remove`] is declined while the node is in a triple.
pub const STILL_PLACED: &str = "groups are placed on it: drain it first";
/// Requests can be late, so cluster time has stepped back only if it is this much before a time that control has seen.
const STEP_BACK_SECS: u64 = 60;

requests! {
    V1 Command Invite => ();
    V1 Command Join => Result<NodeId, Declined>;
    V1 Query IsInvited => bool;
    V1 Command Remove => Result<(), Declined>;
    V1 Command Drain => Result<(), Declined>;
    V2 Command JoinWithKey => Result<NodeId, Declined>;
    V5 Command RemoveReleased => Result<(), Declined>;
    V5 Command KeepMembers => ();
    V6 Command DateInvitations => ();
    V6 Query AreInvitationsDated => bool;
}

handlers! {
    commands: date_invitations, invite, join, join_with_key, drain, remove, remove_released, keep_members;
    queries: is_invited, are_invitations_dated;
}

/// The operator's certificate authority, which signs each node's certificates.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Authority {
    /// Its certificate, which every node trusts.
    pub cert_pem: String,
    /// Its private key.
    pub key_pem: Secret,
}

/// The SHA-256 hash of the public key with which a member opens its connections to other nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyPin(pub [u8; 32]);

/// A node, as it described itself when it joined.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The operator's name for it, which no other member has.
    pub name: String,
    /// Its failure domain. Nodes in one zone may fail together.
    pub zone: String,
    /// Where other nodes reach it, as `host:port`.
    pub address: String,
    /// Where it serves DAP.
    pub url: String,
    /// Where it serves the admin API.
    pub admin_url: String,
}

impl Member {
    /// Whether a node that joins as `new` takes this member's place. It may have come up in another zone.
    pub fn is_replaced_by(&self, new: &Self, format: Format) -> bool {
        self == new
            || format.has(Capability::MovedMembers) && self.name == new.name && self.address == new.address
    }
}

/// Lets nodes join with a token, until a time.
#[derive(Debug, Serialize, Deserialize)]
pub struct Invite {
    /// The token that a joining node must present.
    pub token: TokenHash,
    /// When the invitation runs out.
    pub until: Time,
}

/// Tells control the time, which ends every invitation if that has stepped back. They would last so much longer otherwise.
#[derive(Debug, Serialize, Deserialize)]
pub struct DateInvitations {
    /// Cluster time when the request was made.
    pub now: Time,
    /// One that is made at that time.
    pub new: Option<Invite>,
}

/// Asks whether there are invitations that [`DateInvitations`] could end.
#[derive(Debug, Serialize, Deserialize)]
pub struct AreInvitationsDated;

/// Asks whether a token lets a node join.
#[derive(Debug, Serialize, Deserialize)]
pub struct IsInvited {
    /// The token that the node presented.
    pub token: TokenHash,
    /// Cluster time when the request was made.
    pub now: Time,
}

/// Adds a node. One that [replaces](Member::is_replaced_by) a member gets its ID.
#[derive(Debug, Serialize, Deserialize)]
pub struct Join {
    /// The token of an [`Invite`].
    pub token: TokenHash,
    /// Cluster time when the request was made.
    pub now: Time,
    /// The node that joins.
    pub member: Member,
}

/// [`Join`], which also pins the node's key. A member that joins again, as on a new machine, replaces its key.
#[derive(Debug, Serialize, Deserialize)]
pub struct JoinWithKey(pub Join, pub KeyPin);

/// Forgets a node on which no group depends any longer. Its ID is never used again.
#[derive(Debug, Serialize, Deserialize)]
pub struct Remove(pub NodeId);

/// [`Remove`], which does not wait for the groups that have said that they no longer need the node.
#[derive(Debug, Serialize, Deserialize)]
pub struct RemoveReleased {
    /// The member to forget.
    pub node: NodeId,
    /// Those groups.
    pub by: BTreeSet<GroupId>,
}

/// What every node stores of the metadata outside control's log too.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Roster {
    /// Each member with its key.
    pub members: BTreeMap<NodeId, (Member, KeyPin)>,
    /// The [nodes](crate::control::Placement::nodes) of each lane and shard that serves.
    pub groups: BTreeMap<GroupId, Vec<NodeId>>,
    /// The [shard](crate::control::Placement::shards) of each hash range.
    pub shards: Vec<GroupId>,
}

impl Roster {
    /// Reads what a node has stored. The first builds of format 5 ended it before `shards`, or before `groups`. An empty list is a zero.
    pub fn decode(bytes: &[u8]) -> std::io::Result<Self> {
        let with = |missing: &[u8]| crate::format::decode(&[bytes, missing].concat());
        with(&[]).or_else(|error| with(&[0]).or_else(|_| with(&[0, 0])).map_err(|_| error))
    }
}

/// Tells a control that has been recovered of the members and groups that it has forgotten. Groups may have moved onto those
/// nodes, and would lose their majority if the nodes were shut out. The groups hold acknowledged reports and their IDs.
///
/// `recover` writes it into the log, so nothing is sealed before it. A roster proves that the cluster has reached format 5,
/// so it also makes that raise if this log has lost it. Nodes that ran throughout go on sending commands of that format.
#[derive(Debug, Serialize, Deserialize)]
pub struct KeepMembers {
    /// The newest that `recover` found. It may be older than control's own.
    pub roster: Roster,
    /// The members that answered `recover`, and so still hold the keys that the roster gives them.
    pub running: BTreeSet<NodeId>,
}

/// Moves every group off some nodes, or with `undo` lets them hold groups again.
#[derive(Debug, Serialize, Deserialize)]
pub struct Drain {
    /// The members to empty.
    pub nodes: BTreeSet<NodeId>,
    /// Ends their draining instead.
    pub undo: bool,
}

impl ClusterMetadata {
    /// It has the members that have a key, as all do from format 2 on.
    pub fn roster(&self) -> Roster {
        let entry = |(&id, member): (&NodeId, &Member)| Some((id, (member.clone(), *self.pins.get(&id)?)));
        let placement = &self.placement;
        let serving = placement.groups.keys().filter(|&&id| id != GroupId::CONTROL && placement.serves(id));
        Roster {
            members: self.members.iter().filter_map(entry).collect(),
            groups: serving.map(|&id| (id, placement.nodes(id))).collect(),
            shards: placement.shards.clone(),
        }
    }

    /// The nodes that were members once, and whose certificates are therefore refused.
    pub fn removed(&self) -> impl Iterator<Item = NodeId> {
        (1..=self.last_node.0).map(NodeId).filter(|node| !self.members.contains_key(node))
    }
}

impl Founded {
    fn too_few(&self) -> Declined {
        Declined(format!("fewer than {} nodes would be left: join others first", self.metadata.copies))
    }

    pub(super) fn drain(&mut self, Drain { nodes, undo }: Drain) -> Result<(), Declined> {
        let members = &self.metadata.members;
        let before = &self.metadata.placement.draining;
        if let Some(stranger) = nodes.iter().find(|node| !members.contains_key(node)) {
            return Err(Declined(format!("node {} is not a member", stranger.0)));
        }
        let draining = if undo { before - &nodes } else { before | &nodes };
        if !undo && members.len() - draining.len() < self.metadata.copies.count() {
            return Err(self.too_few());
        }
        self.change_metadata().placement.draining = draining;
        Ok(())
    }

    pub(in crate::control) fn remove(&mut self, Remove(node): Remove) -> Result<(), Declined> {
        // Control may be waiting for this very removal before it moves on.
        self.remove_released(RemoveReleased { node, by: [GroupId::CONTROL].into() })
    }

    pub(super) fn remove_released(
        &mut self,
        RemoveReleased { node, by }: RemoveReleased,
    ) -> Result<(), Declined> {
        let ClusterMetadata { members, placement, .. } = &self.metadata;
        let stays = |other: &&NodeId| **other != node && !placement.draining.contains(other);
        let is_done = |(id, group): (&GroupId, &Group)| by.contains(id) || group.stage == Stage::Settled;
        if placement.is_placed(node) {
            Err(Declined(STILL_PLACED.into()))
        } else if !placement.groups.iter().all(is_done) {
            Err(Declined(STILL_MOVING.into()))
        } else if members.keys().filter(stays).count() < self.metadata.copies.count() {
            Err(self.too_few())
        } else {
            let metadata = self.change_metadata();
            metadata.members.remove(&node);
            metadata.pins.remove(&node);
            metadata.placement.draining.remove(&node);
            Ok(())
        }
    }

    /// A node that control knows to have been removed stays so, and one whose ID it gave to another stays out.
    pub(super) fn keep_members(&mut self, KeepMembers { roster, running }: KeepMembers) {
        while let Some(next) = self.metadata.format.next().filter(|&next| next <= KeepMembers::FORMAT) {
            let known = roster.members.iter().filter(|(id, _)| self.metadata.members.contains_key(id));
            self.enter(next, known.map(|(&id, &(_, key))| (id, key)).collect());
        }
        // IDs count up, so a node was removed if the roster has a later one and not it.
        let last = roster.members.keys().last().copied();
        let is_removed =
            |id: &NodeId| Some(*id) < last && !roster.members.contains_key(id) && !running.contains(id);
        for id in Vec::from_iter(self.metadata.members.keys().copied().filter(is_removed)) {
            let ClusterMetadata { members, pins, placement, .. } = self.change_metadata();
            if !placement.is_placed(id) {
                members.remove(&id);
                pins.remove(&id);
                placement.draining.remove(&id);
            } else if let Some(old) = members.get_mut(&id)
                && roster.members.values().any(|(new, _)| new.name == old.name)
            {
                // It must be drained again first, and commands go by name.
                old.name = format!("{}-was-{}", old.name, id.0);
            }
        }
        for (id, (member, key)) in roster.members {
            let known = &self.metadata;
            let has_joined_again = running.contains(&id)
                && known.members.get(&id).is_some_and(|old| old.is_replaced_by(&member, known.format))
                && known.pins.get(&id) != Some(&key);
            if id > known.last_node || has_joined_again {
                let metadata = self.change_metadata();
                metadata.last_node = metadata.last_node.max(id);
                metadata.members.insert(id, member);
                metadata.pins.insert(id, key);
            }
        }
        self.keep_groups(roster.groups, roster.shards);
    }

    fn invite(&mut self, Invite { token, until }: Invite) {
        self.cluster.invitations.insert(token, until);
    }

    fn is_invited(&self, IsInvited { token, now }: IsInvited) -> bool {
        self.cluster.invitations.get(&token).is_some_and(|&until| until > now) && !self.has_stepped_back(now)
    }

    fn are_invitations_dated(&self, _: AreInvitationsDated) -> bool {
        self.cluster.invitations_dated.is_some()
    }

    fn has_stepped_back(&self, now: Time) -> bool {
        Some(now.plus(STEP_BACK_SECS)) < self.cluster.invitations_dated
    }

    fn date_invitations(&mut self, DateInvitations { now, new }: DateInvitations) {
        let has_stepped_back = self.has_stepped_back(now);
        self.cluster.invitations.retain(|_, until| *until > now && !has_stepped_back);
        new.into_iter().for_each(|new| self.invite(new));
        self.cluster.invitations_dated = (!self.cluster.invitations.is_empty()).then_some(now);
    }

    pub(super) fn join(&mut self, command: Join) -> Result<NodeId, Declined> {
        if self.metadata.format > Format::V1 {
            return Err(Declined("the cluster's format version has just been raised: try again".into()));
        }
        self.admit(command)
    }

    fn join_with_key(&mut self, JoinWithKey(command, key): JoinWithKey) -> Result<NodeId, Declined> {
        let id = self.admit(command)?;
        self.change_metadata().pins.insert(id, key);
        Ok(id)
    }

    fn admit(&mut self, Join { token, now, member }: Join) -> Result<NodeId, Declined> {
        self.cluster.invitations.retain(|_, until| *until > now);
        if !self.is_invited(IsInvited { token, now }) {
            return Err(Declined("the invitation is unknown or has run out".into()));
        }
        let clashes = |other: &Member| other.name == member.name || other.address == member.address;
        match self.metadata.members.iter().find(|(_, other)| clashes(other)) {
            Some((&id, other)) if *other == member => Ok(id),
            Some((&id, other)) if other.is_replaced_by(&member, self.metadata.format) => {
                self.change_metadata().members.insert(id, member);
                Ok(id)
            }
            Some((_, other)) => Err(Declined(format!("{:?} already has that name or address", other.name))),
            None => {
                let id = NodeId(self.metadata.last_node.0 + 1);
                self.metadata.last_node = id;
                self.change_metadata().members.insert(id, member);
                Ok(id)
            }
        }
    }
}
