//! Which nodes hold which groups.
//!
//! Nodes form fixed *triples* that span zones, and each group lives on one triple. So a node has two
//! replication peers, and two failures stop a group only if they fall in one triple. Nodes that are
//! left over serve requests, and stand by to replace a lost one. With five [`Copies`], a triple has five nodes.
//!
//! A group is founded on a one-time order. It serves nothing until it has all its voters, and until
//! then it can be scrapped for a new ID.

mod copies;
mod kept;
mod plan;
mod swaps;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use dap::{Role, Time};
use serde::{Deserialize, Serialize};

pub use self::copies::{Copies, SetCopies};
use crate::control::{ClusterMetadata, Founded};
use crate::{Capability, GroupId, GroupKind, NodeId, message::requests};

/// The most triples that one node offers uploads to, so that its peers are few however large the cluster is.
const NEIGHBOURHOOD_TRIPLES: usize = 16;

requests! {
    V1 Command Arrange => ();
    V1 Command TakeOrder => bool;
    V1 Command Settled => ();
    V5 Command ArrangeAroundControl => ();
    V5 Command ReturnOrder => ();
}

handlers! { commands: arrange_around_control, arrange, take_order, return_order, settled, set_copies; }

/// Makes triples and groups, replaces lost nodes, empties draining ones and spreads shards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Arrange {
    /// Cluster time when the request was made.
    pub now: Time,
    /// Members that do not answer, and so get nothing new.
    pub silent: BTreeSet<NodeId>,
    /// Those that have been silent for long enough to be replaced.
    pub lost: BTreeSet<NodeId>,
}

/// As [`Arrange`], but control's voters stay as they are unless one is lost.
///
/// After one vote has left a silent node, control moves no other until that node is back or removed. It should not be told
/// to: while it is not settled, it may need every member's answer after a power cut, the silent one's included.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArrangeAroundControl(pub Arrange);

/// Asks for the order to found a group. The reply is true once, ever.
#[derive(Debug, Serialize, Deserialize)]
pub struct TakeOrder {
    /// The group to found.
    pub group: GroupId,
    /// The node that asks. Only the one that should lead the group gets the order.
    pub node: NodeId,
}

/// Says that a group cannot be founded, since its founder has lost its replica. Unless it serves by now, it becomes
/// [`Stage::GIVEN_UP`].
#[derive(Debug, Serialize, Deserialize)]
pub struct ReturnOrder(pub GroupId);

/// Reports a group's committed voters. If they are its triple, its stage becomes [`Stage::Settled`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Settled {
    /// The group whose leader reports.
    pub group: GroupId,
    /// The voters in its last committed membership.
    pub voters: BTreeSet<NodeId>,
}

/// How far a group has come toward having the voters that it should.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// Control decided at this time that it should exist, and no node has taken the order yet.
    Ordered(Time),
    /// A node has taken the order of this time, and the group does not have all its voters yet.
    Founding(Time),
    /// It serves, and its voters are those of its triple.
    Settled,
    /// It serves, and is changing its voters.
    Moving,
}

impl Stage {
    /// An order that is long overdue, so that the next [`Arrange`] scraps the group for a new one.
    pub const GIVEN_UP: Self = Self::Founding(Time(0));
}

/// Where one group belongs, and whether it has got there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    triple: usize,
    /// Which node of the triple should lead.
    seat: usize,
    /// How far it has come toward its triple.
    pub stage: Stage,
    /// A lane whose triple was dissolved. It is offered no uploads, but still finishes its reports, applies
    /// seals and answers for its sums. The next new triple takes it over.
    pub dormant: bool,
}

impl Group {
    /// Whether it has had all its voters, and so takes requests.
    pub fn serves(&self) -> bool {
        matches!(self.stage, Stage::Settled | Stage::Moving)
    }
}

/// The cluster's triples, and the groups on each.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The first is the founder alone until there are three members. A dissolved one is empty.
    triples: Vec<Vec<NodeId>>,
    /// The members that are to hold nothing.
    pub draining: BTreeSet<NodeId>,
    /// Every group that exists or has been ordered.
    pub groups: BTreeMap<GroupId, Group>,
    /// The group of each hash range.
    pub shards: Vec<GroupId>,
    /// The groups that were given up before they served. Their IDs are never used again.
    pub scrapped: BTreeSet<GroupId>,
    serial: u64,
}

impl Placement {
    pub(in crate::control) fn new(founder: NodeId) -> Self {
        let control = Group { triple: 0, seat: 0, stage: Stage::Founding(Time(0)), dormant: false };
        let groups = [(GroupId::CONTROL, control)].into();
        Self {
            triples: vec![vec![founder]],
            draining: BTreeSet::new(),
            groups,
            shards: Vec::new(),
            scrapped: BTreeSet::new(),
            serial: 0,
        }
    }

    /// Gives no further group a serial number below `first`.
    pub(in crate::control) fn skip_serials_below(&mut self, first: u64) {
        self.serial = self.serial.max(first);
    }

    /// Whether no further group will get the serial number of `group`.
    pub(in crate::control) fn has_numbered(&self, group: GroupId) -> bool {
        group == GroupId::CONTROL || group.next_serial() <= self.serial
    }

    /// The settled groups that `node` votes in.
    pub fn settled_on(&self, node: NodeId) -> impl Iterator<Item = GroupId> {
        let is_on =
            move |group: &Group| group.stage == Stage::Settled && self.triples[group.triple].contains(&node);
        self.groups.iter().filter(move |(_, group)| is_on(group)).map(|(&id, _)| id)
    }

    /// The nodes that should hold a group, with the one that should lead it first.
    pub fn nodes(&self, group: GroupId) -> Vec<NodeId> {
        self.groups.get(&group).map_or_else(Vec::new, |group| {
            let mut nodes = self.triples[group.triple].clone();
            nodes.rotate_left(group.seat);
            nodes
        })
    }

    /// Whether `node` is in a triple.
    pub fn is_placed(&self, node: NodeId) -> bool {
        self.triples.iter().any(|triple| triple.contains(&node))
    }

    /// The nodes that share a triple with `node`.
    pub fn partners(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        let triples = self.triples.iter().filter(move |triple| triple.contains(&node));
        triples.flatten().copied().filter(move |&other| other != node)
    }

    /// Whether every group has the voters that it should.
    pub fn is_steady(&self) -> bool {
        self.groups.values().all(|group| group.stage == Stage::Settled)
    }

    /// Whether a group that belongs on `node` is being founded or moved.
    pub fn is_changing(&self, node: NodeId) -> bool {
        let mut changing = self.groups.values().filter(|group| group.stage != Stage::Settled);
        changing.any(|group| self.triples[group.triple].contains(&node))
    }

    /// Whether `group` exists and takes requests.
    pub fn serves(&self, group: GroupId) -> bool {
        self.groups.get(&group).is_some_and(Group::serves)
    }

    /// The lanes that serve.
    pub fn lanes(&self) -> impl Iterator<Item = GroupId> {
        self.groups
            .iter()
            .filter(|(id, group)| id.kind() == GroupKind::Lane && group.serves())
            .map(|(&id, _)| id)
    }

    /// Whether control, every shard and, on the Leader, a lane serve.
    pub fn is_ready(&self, role: Role) -> bool {
        self.serves(GroupId::CONTROL)
            && !self.shards.is_empty()
            && self.shards.iter().all(|&shard| self.serves(shard))
            && (role == Role::Helper || self.lanes().next().is_some())
    }

    /// The lanes that `node` offers uploads to. Each is on another triple than the one before, if it can be.
    pub fn lanes_near(&self, node: NodeId) -> Vec<GroupId> {
        self.neighbourhood(node).1
    }

    /// The number of the neighbourhood of `node`, counted from zero, and the lanes that all of its nodes are near.
    pub fn neighbourhood(&self, node: NodeId) -> (usize, Vec<GroupId>) {
        let open = || self.lanes().map(|id| (id, self.groups[&id])).filter(|(_, lane)| !lane.dormant);
        let triples = Vec::from_iter(open().map(|(_, lane)| lane.triple).collect::<BTreeSet<_>>());
        if triples.is_empty() {
            return (0, self.lanes().collect());
        }
        let own = triples.iter().position(|&triple| self.triples[triple].contains(&node));
        let parts = triples.len().div_ceil(NEIGHBOURHOOD_TRIPLES);
        let part = own.unwrap_or(node.0 as usize) % parts;
        let near: Vec<_> = triples.into_iter().skip(part).step_by(parts).collect();
        let mut lanes: Vec<_> = open().filter(|(_, lane)| near.contains(&lane.triple)).collect();
        lanes.sort_by_key(|(_, lane)| (lane.seat, lane.triple));
        (part, lanes.into_iter().map(|(id, _)| id).collect())
    }
}

impl ClusterMetadata {
    /// The nodes that each moving group may be on. A move that is not listed may involve any member.
    pub fn moves(&self) -> &BTreeMap<GroupId, BTreeSet<NodeId>> {
        &self.moves
    }

    fn moves_after(&self, next: &Placement) -> BTreeMap<GroupId, BTreeSet<NodeId>> {
        let so_far = |id| match self.placement.groups.get(&id)?.stage {
            Stage::Settled => Some(BTreeSet::from_iter(self.placement.nodes(id))),
            _ => self.moves().get(&id).cloned(),
        };
        let moving = next.groups.iter().filter(|(_, group)| group.stage == Stage::Moving);
        moving
            .filter(|_| self.format.has(Capability::KnownMoves))
            .filter_map(|(&id, _)| Some((id, so_far(id)?.into_iter().chain(next.nodes(id)).collect())))
            .collect()
    }
}

impl Founded {
    fn arrange(&mut self, command: Arrange) {
        self.place(Placement::arranged(&self.metadata, &command, true));
    }

    fn arrange_around_control(&mut self, ArrangeAroundControl(command): ArrangeAroundControl) {
        self.place(Placement::arranged(&self.metadata, &command, false));
    }

    fn place(&mut self, next: Placement) {
        if next != self.metadata.placement {
            let moves = self.metadata.moves_after(&next);
            let metadata = self.change_metadata();
            (metadata.placement, metadata.moves) = (next, moves);
        }
    }

    fn take_order(&mut self, TakeOrder { group, node }: TakeOrder) -> bool {
        let placement = &self.metadata.placement;
        match placement.groups.get(&group).map(|group| group.stage) {
            Some(Stage::Ordered(since)) if placement.nodes(group)[0] == node => {
                self.set_stage(group, Stage::Founding(since));
                true
            }
            _ => false,
        }
    }

    fn return_order(&mut self, ReturnOrder(group): ReturnOrder) {
        if self.metadata.placement.groups.get(&group).is_some_and(|it| matches!(it.stage, Stage::Founding(_)))
        {
            self.set_stage(group, Stage::GIVEN_UP);
        }
    }

    fn settled(&mut self, Settled { group, voters }: Settled) {
        let placement = &self.metadata.placement;
        let changing = placement.groups.get(&group).is_some_and(|group| group.stage != Stage::Settled);
        if changing
            && voters.len() == self.metadata.copies.count()
            && voters == placement.nodes(group).into_iter().collect()
        {
            self.set_stage(group, Stage::Settled);
        }
    }

    fn set_stage(&mut self, group: GroupId, stage: Stage) {
        self.change_metadata().placement.groups.entry(group).and_modify(|group| group.stage = stage);
        self.metadata.moves.remove(&group);
    }
}
