//! Which nodes hold which groups.
//!
//! Nodes form fixed *triples* that span zones, and each group lives on one triple. So a node has two
//! replication peers, and two failures stop a group only if they fall in one triple. Nodes that are
//! left over serve requests, and stand by to replace a lost one.
//!
//! A group is founded on a one-time order. It serves nothing until it has three voters, and until
//! then it can be scrapped for a new ID.

use std::collections::{BTreeMap, BTreeSet};

use dap::{Role, Time};
use serde::{Deserialize, Serialize};

use super::{Founded, Member, View};
use crate::{GroupId, GroupKind, NodeId, message::requests};

/// A group that does not have three voters by then is scrapped.
const FOUNDING_SECS: u64 = 120;
/// Shards move between triples only while fewer groups than this are changing their voters.
const MAX_MOVING: usize = 4;

requests! {
    60: Command Arrange => ();
    61: Command TakeOrder => bool;
    62: Command Settled => ();
}

/// Makes triples and groups, replaces lost nodes and spreads shards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Arrange {
    pub now: Time,
    /// Members that do not answer, and so get nothing new.
    pub silent: BTreeSet<NodeId>,
    /// Those that have been silent for long enough to be replaced.
    pub lost: BTreeSet<NodeId>,
}

/// Asks for the order to found a group. The reply is true once, ever.
#[derive(Debug, Serialize, Deserialize)]
pub struct TakeOrder {
    pub group: GroupId,
    pub node: NodeId,
}

/// A group's leader reports its committed voters.
#[derive(Debug, Serialize, Deserialize)]
pub struct Settled {
    pub group: GroupId,
    pub voters: BTreeSet<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    Ordered(Time),
    Founding(Time),
    /// It serves, and its voters are those of its triple.
    Settled,
    /// It serves, and is changing its voters.
    Moving,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    triple: usize,
    /// Which node of the triple should lead.
    turn: usize,
    pub stage: Stage,
}

impl Group {
    pub fn serves(&self) -> bool {
        matches!(self.stage, Stage::Settled | Stage::Moving)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The first holds control, and is the founder alone until there are three members.
    triples: Vec<Vec<NodeId>>,
    pub groups: BTreeMap<GroupId, Group>,
    /// The group of each hash range.
    pub shards: Vec<GroupId>,
    pub scrapped: BTreeSet<GroupId>,
    serial: u64,
}

impl Placement {
    pub(super) fn new(founder: NodeId) -> Self {
        let control = Group { triple: 0, turn: 0, stage: Stage::Founding(Time(0)) };
        let groups = [(GroupId::CONTROL, control)].into();
        Self {
            triples: vec![vec![founder]],
            groups,
            shards: Vec::new(),
            scrapped: BTreeSet::new(),
            serial: 0,
        }
    }

    /// The nodes that should hold a group, with the one that should lead it first.
    pub fn nodes(&self, group: GroupId) -> Vec<NodeId> {
        self.groups.get(&group).map_or_else(Vec::new, |group| {
            let mut nodes = self.triples[group.triple].clone();
            nodes.rotate_left(group.turn);
            nodes
        })
    }

    pub(super) fn is_placed(&self, node: NodeId) -> bool {
        self.triples_of(node) > 0
    }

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

    /// The placement that `command` leads to. A driver proposes it only if this differs.
    pub fn arranged(view: &View, command: &Arrange) -> Self {
        let mut next = view.placement.clone();
        let usable: BTreeMap<_, _> =
            view.members.iter().filter(|(id, _)| !command.silent.contains(id)).collect();
        next.replace_lost(&view.members, &usable, &command.lost);
        next.form_triples(view, &usable, command.now);
        if next.triples[0].len() == 3 {
            while next.shards.len() < usize::from(view.identity.shards) {
                let (triple, turn) = next.place_for_shard();
                let shard = next.order(GroupKind::Shard, triple, turn, command.now);
                next.shards.push(shard);
            }
            next.scrap_stalled(command);
            next.spread_shards(&command.silent);
        }
        next
    }

    fn order(&mut self, kind: GroupKind, triple: usize, turn: usize, now: Time) -> GroupId {
        let id = GroupId::new(kind, self.serial);
        self.serial += 1;
        self.groups.insert(id, Group { triple, turn, stage: Stage::Ordered(now) });
        id
    }

    fn triples_of(&self, node: NodeId) -> usize {
        self.triples.iter().filter(|triple| triple.contains(&node)).count()
    }

    fn replace_lost(
        &mut self,
        members: &BTreeMap<NodeId, Member>,
        usable: &BTreeMap<&NodeId, &Member>,
        lost: &BTreeSet<NodeId>,
    ) {
        for number in 0..self.triples.len() {
            let triple = &self.triples[number];
            let Some(slot) = triple.iter().position(|node| lost.contains(node)) else { continue };
            let stays = triple.iter().filter(|&&node| node != triple[slot]);
            let zones: Vec<_> =
                stays.filter_map(|node| members.get(node)).map(|member| &member.zone).collect();
            let candidates = usable.iter().filter(|(node, _)| !triple.contains(node));
            let best = candidates
                .min_by_key(|(node, member)| (zones.contains(&&member.zone), self.triples_of(***node)));
            if let Some((&&node, _)) = best {
                self.triples[number][slot] = node;
                let moved = self.groups.values_mut().filter(|group| group.triple == number && group.serves());
                moved.for_each(|group| group.stage = Stage::Moving);
            }
        }
    }

    fn form_triples(&mut self, view: &View, usable: &BTreeMap<&NodeId, &Member>, now: Time) {
        // A cluster with three zones waits for a node in each, so that losing a zone stops no group.
        let zones: BTreeSet<_> = view.members.values().map(|member| &member.zone).collect();
        let mut spare: Vec<_> =
            usable.keys().map(|&&node| node).filter(|&node| self.triples_of(node) == 0).collect();
        loop {
            let is_first = self.triples[0].len() < 3;
            let mut triple = if is_first { self.triples[0].clone() } else { Vec::new() };
            while triple.len() < 3 {
                let zone = |node: &NodeId| &view.members[node].zone;
                let repeats = |node: &NodeId| triple.iter().any(|other| zone(other) == zone(node));
                let best = spare.iter().position(|node| !repeats(node));
                match best.or((zones.len() < 3 && !spare.is_empty()).then_some(0)) {
                    Some(best) => triple.push(spare.remove(best)),
                    None => return,
                }
            }
            if is_first {
                self.triples.clear();
            }
            self.triples.push(triple);
            if view.identity.role == Role::Leader {
                (0..3).for_each(|turn| _ = self.order(GroupKind::Lane, self.triples.len() - 1, turn, now));
            }
        }
    }

    /// How many shards each node of each triple should lead.
    fn shard_counts(&self) -> Vec<[usize; 3]> {
        let mut counts = vec![[0; 3]; self.triples.len()];
        self.shards
            .iter()
            .map(|shard| self.groups[shard])
            .for_each(|group| counts[group.triple][group.turn] += 1);
        counts
    }

    fn place_for_shard(&self) -> (usize, usize) {
        let counts = self.shard_counts();
        let places = (0..counts.len()).flat_map(|triple| (0..3).map(move |turn| (triple, turn)));
        let load =
            |&(triple, turn): &(usize, usize)| (counts[triple].iter().sum::<usize>(), counts[triple][turn]);
        places.min_by_key(load).expect("there is always a triple")
    }

    fn scrap_stalled(&mut self, Arrange { now, silent, .. }: &Arrange) {
        for (id, group) in self.groups.clone() {
            let (Stage::Ordered(since) | Stage::Founding(since)) = group.stage else { continue };
            // A new ID helps only once the whole triple is there to take it.
            let whole = !self.triples[group.triple].iter().any(|node| silent.contains(node));
            if id != GroupId::CONTROL && whole && *now > since.plus(FOUNDING_SECS) {
                self.groups.remove(&id);
                self.scrapped.insert(id);
                let new = self.order(id.kind(), group.triple, group.turn, *now);
                self.shards.iter_mut().filter(|shard| **shard == id).for_each(|shard| *shard = new);
            }
        }
    }

    fn spread_shards(&mut self, silent: &BTreeSet<NodeId>) {
        while self.groups.values().filter(|group| group.stage == Stage::Moving).count() < MAX_MOVING {
            let (counts, (triple, turn)) = (self.shard_counts(), self.place_for_shard());
            let total = |triple: usize| counts[triple].iter().sum::<usize>();
            let whole = |triple: usize| !self.triples[triple].iter().any(|node| silent.contains(node));
            let movable = self.shards.iter().map(|id| (*id, self.groups[id])).filter(|(_, from)| {
                from.stage == Stage::Settled && total(from.triple) > total(triple) + 1 && whole(from.triple)
            });
            let busiest =
                movable.max_by_key(|(_, from)| (total(from.triple), counts[from.triple][from.turn]));
            let Some((id, _)) = busiest.filter(|_| whole(triple)) else { return };
            self.groups.insert(id, Group { triple, turn, stage: Stage::Moving });
        }
    }
}

impl Founded {
    pub(super) fn arrange(&mut self, command: Arrange) {
        let next = Placement::arranged(&self.view, &command);
        if next != self.view.placement {
            self.change_view().placement = next;
        }
    }

    pub(super) fn take_order(&mut self, TakeOrder { group, node }: TakeOrder) -> bool {
        let placement = &self.view.placement;
        match placement.groups.get(&group).map(|group| group.stage) {
            Some(Stage::Ordered(since)) if placement.nodes(group)[0] == node => {
                self.set_stage(group, Stage::Founding(since));
                true
            }
            _ => false,
        }
    }

    pub(super) fn settled(&mut self, Settled { group, voters }: Settled) {
        let placement = &self.view.placement;
        let changing = placement.groups.get(&group).is_some_and(|group| group.stage != Stage::Settled);
        if changing && voters.len() == 3 && voters == placement.nodes(group).into_iter().collect() {
            self.set_stage(group, Stage::Settled);
        }
    }

    fn set_stage(&mut self, group: GroupId, stage: Stage) {
        self.change_view().placement.groups.entry(group).and_modify(|group| group.stage = stage);
    }
}
