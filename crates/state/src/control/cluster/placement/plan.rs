//! One round of placement. It keeps no memory of its own: each step follows from the metadata alone.
//!
//! A lost node is replaced at once, since its groups are one fault from stopping. Every other move waits
//! until few groups are moving.

use std::collections::{BTreeMap, BTreeSet};

use dap::Role;

use super::{Arrange, Group, Placement, Stage};
use crate::{Capability, Format, GroupId, GroupKind, NodeId, control::ClusterMetadata};

/// How long a new group has to get all its voters, before it is scrapped.
const FOUNDING_SECS: u64 = 120;
/// How many groups may be changing their voters before further moves wait, in a small cluster.
pub(super) const MAX_MOVING: usize = 4;
/// A larger cluster may move one more group at a time for each this many triples.
const TRIPLES_PER_MOVE: usize = 16;

/// The next placement, while it is being worked out.
#[derive(Clone)]
pub(super) struct Round<'a> {
    pub next: Placement,
    pub metadata: &'a ClusterMetadata,
    pub command: &'a Arrange,
    may_move_control: bool,
    /// The members that answer and are not draining, with how many triples each is in.
    pub usable: BTreeMap<NodeId, usize>,
    /// A cluster with enough zones waits for nodes in each, so that losing a zone stops no group.
    pub spans_zones: bool,
    /// The number of nodes in a triple.
    pub copies: usize,
}

impl Placement {
    /// The placement that `command` leads to. A driver proposes it only if this differs.
    pub fn arranged(metadata: &ClusterMetadata, command: &Arrange, may_move_control: bool) -> Self {
        let staying = metadata.members.iter().filter(|(id, _)| !metadata.placement.draining.contains(id));
        let mut zones = BTreeMap::<_, usize>::new();
        staying.clone().for_each(|(_, member)| *zones.entry(&member.zone).or_default() += 1);
        let places: usize = zones.values().map(|&nodes| nodes.min(metadata.copies.minority())).sum();
        let usable = staying.filter(|(id, _)| !command.silent.contains(id)).map(|(&id, _)| (id, 0)).collect();
        let mut round = Round {
            next: metadata.placement.clone(),
            metadata,
            command,
            may_move_control,
            usable,
            spans_zones: places >= metadata.copies.count(),
            copies: metadata.copies.count(),
        };
        metadata.placement.triples.iter().flatten().for_each(|&node| round.count(node, 1));
        round.replace_lost();
        if round.is_founded() {
            round.mend_triples(Round::may_swap);
        }
        round.form_triples();
        if round.is_founded() {
            round.open_lanes();
            round.order_shards();
            round.scrap_stalled();
            round.dissolve_triples();
            round.spread_shards();
        }
        round.next
    }
}

impl Round<'_> {
    fn is_founded(&self) -> bool {
        self.next.nodes(GroupId::CONTROL).len() == self.copies
    }

    fn count(&mut self, node: NodeId, triples: isize) {
        self.usable.entry(node).and_modify(|count| *count = count.saturating_add_signed(triples));
    }

    pub(super) fn is_whole(&self, triple: usize) -> bool {
        !self.next.triples[triple].iter().any(|node| self.command.silent.contains(node))
    }

    pub(super) fn is_leaving(&self, triple: usize) -> bool {
        self.next.triples[triple].iter().any(|node| self.next.draining.contains(node))
    }

    pub(super) fn staying(&self) -> impl Iterator<Item = usize> {
        let triples = 0..self.next.triples.len();
        triples.filter(|&triple| self.next.triples[triple].len() == self.copies && !self.is_leaving(triple))
    }

    /// A move toward a silent node may never end, so it holds up no other.
    fn may_move(&self) -> bool {
        let groups = self.next.groups.values();
        let moving = groups.filter(|group| group.stage == Stage::Moving && self.is_whole(group.triple));
        moving.count() < MAX_MOVING + self.next.triples.len() / TRIPLES_PER_MOVE
    }

    /// Whether the loss of the zone of `node` would stop a group on it and the `others`.
    pub(super) fn shares_zone(&self, node: NodeId, others: impl IntoIterator<Item = NodeId>) -> bool {
        self.crowding(node, others) == self.metadata.copies.minority()
    }

    /// How many `others` are in the zone of `node`, up to the most that a group can lose.
    fn crowding(&self, node: NodeId, others: impl IntoIterator<Item = NodeId>) -> usize {
        let zone = |node| &self.metadata.members[&node].zone;
        others
            .into_iter()
            .filter(|&other| zone(other) == zone(node))
            .take(self.metadata.copies.minority())
            .count()
    }

    /// The best node to take `old`'s place: whether it shares a zone with too many others, in how many triples it
    /// already is, and which it is.
    fn successor(&self, triple: usize, old: NodeId, most_triples: usize) -> Option<(bool, usize, NodeId)> {
        let triple = &self.next.triples[triple];
        let others = || triple.iter().copied().filter(|&node| node != old);
        let free =
            self.usable.iter().filter(|&(node, &count)| count <= most_triples && !triple.contains(node));
        let rated = free.map(|(&node, &count)| (self.shares_zone(node, others()), count, node));
        rated.min_by_key(|&(shares, count, node)| (shares, count, self.crowding(node, others())))
    }

    fn replace(&mut self, triple: usize, old: NodeId, new: NodeId) {
        self.next.triples[triple].iter_mut().filter(|node| **node == old).for_each(|node| *node = new);
        self.count(old, -1);
        self.count(new, 1);
        let moved = self.next.groups.values_mut().filter(|group| group.triple == triple && group.serves());
        moved.for_each(|group| group.stage = Stage::Moving);
    }

    fn replace_lost(&mut self) {
        for triple in 0..self.next.triples.len() {
            if let Some(&old) = self.next.triples[triple].iter().find(|node| self.command.lost.contains(node))
                && let Some((_, _, new)) = self.successor(triple, old, usize::MAX)
            {
                self.replace(triple, old, new);
            }
        }
    }

    fn mends(&self) -> bool {
        self.metadata.format.has(Capability::Mending)
    }

    /// Whether it is the turn of `old` to leave its triple. A move toward a draining node may never end, as when its
    /// disk is full, so that one is not waited for.
    fn may_swap(&self, triple: usize, old: NodeId) -> bool {
        if self.is_paced(triple) && !self.may_move_control {
            false
        } else if self.next.groups.values().all(|it| it.triple != triple || it.stage == Stage::Settled) {
            self.may_move()
        } else {
            self.mends() && self.next.draining.contains(&old)
        }
    }

    /// Gives another the place of a node that is draining, shares its zone with another, or is in two triples, at
    /// most once in each triple. Returns whether it did.
    pub(super) fn mend_triples(&mut self, may_swap: fn(&Self, usize, NodeId) -> bool) -> bool {
        let mut surplus = self.surplus();
        let mut has_swapped = false;
        for triple in 0..self.next.triples.len() {
            let swap = if self.mends() {
                self.best_swap(triple, &surplus)
            } else {
                self.next.triples[triple].iter().find_map(|&old| Some((old, self.better_than(triple, old)?)))
            };
            if let Some((old, new)) = swap.filter(|&(old, _)| may_swap(self, triple, old)) {
                self.replace(triple, old, new);
                (surplus, has_swapped) = (self.surplus(), true);
            }
        }
        has_swapped
    }

    /// Whether `triple` is control's. After one vote has left a silent node, control moves no other until that is removed.
    /// It should not be told to: while it is not settled, it needs every member's answer after a power cut.
    fn is_paced(&self, triple: usize) -> bool {
        self.mends() && self.next.groups[&GroupId::CONTROL].triple == triple
    }

    pub(super) fn better_than(&self, triple: usize, old: NodeId) -> Option<NodeId> {
        let silent = &self.command.silent;
        if self.next.draining.contains(&old) {
            // With no triple to dissolve into, one is made whole from the nodes that stay. So is control's, in one move.
            let is_last_resort =
                self.staying().next().is_none() || self.is_paced(triple) && silent.contains(&old);
            let (shares, _, new) =
                self.successor(triple, old, if is_last_resort { usize::MAX } else { 0 })?;
            return (is_last_resort || !(shares && self.spans_zones)).then_some(new);
        }
        let others = self.next.triples[triple].iter().copied().filter(|&node| node != old);
        let flaws = (self.shares_zone(old, others), *self.usable.get(&old)? - 1);
        // The node's other triple can relieve it instead.
        let may_be_stuck = self.is_paced(triple) && silent.iter().any(|&node| !self.next.is_placed(node));
        if flaws == (false, 0)
            || !flaws.0 && may_be_stuck
            || self.is_leaving(triple)
            || !self.is_whole(triple)
        {
            return None;
        }
        self.successor(triple, old, 0)
            .filter(|&(shares, count, _)| (shares, count) < flaws)
            .map(|(.., new)| new)
    }

    /// The members that answer, are not draining, and are in no triple.
    pub(super) fn spares(&self) -> BTreeSet<NodeId> {
        self.usable.iter().filter(|(_, count)| **count == 0).map(|(&node, _)| node).collect()
    }

    fn form_triples(&mut self) {
        let spare = if self.mends() && self.is_founded() { self.unclaimed_spares() } else { self.spares() };
        let mut spare = Vec::from_iter(spare);
        loop {
            let triples = &self.next.triples;
            let slot = triples.iter().position(|triple| triple.len() < self.copies).unwrap_or(triples.len());
            let mut triple = triples.get(slot).cloned().unwrap_or_default();
            while triple.len() < self.copies {
                let best =
                    (0..spare.len()).min_by_key(|&at| self.crowding(spare[at], triple.iter().copied()));
                match best
                    .filter(|&at| !self.spans_zones || !self.shares_zone(spare[at], triple.iter().copied()))
                {
                    Some(best) => triple.push(spare.remove(best)),
                    None => return,
                }
            }
            self.next.triples.resize(self.next.triples.len().max(slot + 1), Vec::new());
            self.next.triples[slot] = triple;
        }
    }

    fn order(&mut self, kind: GroupKind, (triple, seat): (usize, usize)) -> GroupId {
        let id = GroupId::new(kind, self.next.serial);
        self.next.serial += 1;
        self.next
            .groups
            .insert(id, Group { triple, seat, stage: Stage::Ordered(self.command.now), dormant: false });
        id
    }

    fn send(&mut self, id: GroupId, (triple, seat): (usize, usize), dormant: bool) {
        self.next.groups.insert(id, Group { triple, seat, stage: Stage::Moving, dormant });
    }

    fn of_kind(&self, kind: GroupKind) -> impl Iterator<Item = (GroupId, Group)> {
        self.next.groups.iter().filter(move |(id, _)| id.kind() == kind).map(|(&id, &group)| (id, group))
    }

    /// Gives each node of each triple a lane to lead. Dormant lanes go first, so there are never more lanes than
    /// the cluster needed at its largest.
    fn open_lanes(&mut self) {
        if self.metadata.identity.role != Role::Leader {
            return;
        }
        let (mut dormant, open): (Vec<_>, Vec<_>) =
            self.of_kind(GroupKind::Lane).partition(|(_, lane)| lane.dormant);
        let taken: BTreeSet<_> = open.iter().map(|(_, lane)| (lane.triple, lane.seat)).collect();
        let places = self.staying().flat_map(|triple| (0..self.copies).map(move |seat| (triple, seat)));
        for place in places.filter(|place| !taken.contains(place)).collect::<Vec<_>>() {
            match dormant.pop() {
                None => _ = self.order(GroupKind::Lane, place),
                Some((id, lane)) if lane.stage == Stage::Settled && self.may_move() => {
                    self.send(id, place, false)
                }
                Some(_) => {}
            }
        }
    }

    /// How many groups of a kind each node of each triple should lead.
    fn counts(&self, kind: GroupKind) -> Vec<Vec<usize>> {
        let mut counts = vec![vec![0; self.copies]; self.next.triples.len()];
        self.of_kind(kind).for_each(|(_, group)| counts[group.triple][group.seat] += 1);
        counts
    }

    /// The triple, and the seat in it, with the fewest groups of a kind.
    fn place_for(&self, kind: GroupKind) -> Option<(usize, usize)> {
        let counts = self.counts(kind);
        let triples = self.staying().filter(|&triple| self.is_whole(triple));
        let places = triples.flat_map(|triple| (0..self.copies).map(move |seat| (triple, seat)));
        places.min_by_key(|&(triple, seat)| (counts[triple].iter().sum::<usize>(), counts[triple][seat]))
    }

    fn order_shards(&mut self) {
        while self.next.shards.len() < usize::from(self.metadata.identity.shards)
            && let Some(place) = self.place_for(GroupKind::Shard)
        {
            let shard = self.order(GroupKind::Shard, place);
            self.next.shards.push(shard);
        }
    }

    fn scrap_stalled(&mut self) {
        for (id, group) in self.next.groups.clone() {
            let (Stage::Ordered(since) | Stage::Founding(since)) = group.stage else { continue };
            let now = self.command.now;
            // The first groups are ordered by the founder's clock alone, which may have been far ahead.
            let is_misdated = self.metadata.format > Format::V1 && since > now.plus(FOUNDING_SECS);
            let has_stalled = now > since.plus(FOUNDING_SECS) || is_misdated;
            // A new ID helps only once the whole triple is there to take it.
            if id != GroupId::CONTROL && self.is_whole(group.triple) && has_stalled {
                self.scrap(id, Some((group.triple, group.seat)));
            }
        }
    }

    /// Gives up a group that has never served, and orders another instead if there is a `place` for that.
    fn scrap(&mut self, id: GroupId, place: Option<(usize, usize)>) {
        self.next.groups.remove(&id);
        self.next.scrapped.insert(id);
        if let Some(place) = place {
            let new = self.order(id.kind(), place);
            self.next.shards.iter_mut().filter(|shard| **shard == id).for_each(|shard| *shard = new);
        }
    }

    /// Empties each triple with a draining node that no spare can replace. Its other nodes become spares.
    fn dissolve_triples(&mut self) {
        for triple in 0..self.next.triples.len() {
            let mut draining =
                self.next.triples[triple].iter().filter(|node| self.next.draining.contains(node));
            if !draining.any(|&node| self.better_than(triple, node).is_none()) {
                continue;
            }
            let groups = self.next.groups.iter().filter(|(_, group)| group.triple == triple);
            for (id, stage) in groups.map(|(&id, group)| (id, group.stage)).collect::<Vec<_>>() {
                let may_go =
                    stage == Stage::Settled && self.may_move() || stage == Stage::Moving && self.mends();
                let is_held = id == GroupId::CONTROL && !self.may_move_control;
                // It might never be founded, and holds nothing. Other triples have their own lanes.
                let is_unfounded = self.mends() && id != GroupId::CONTROL && !self.next.serves(id);
                if (may_go && !is_held || is_unfounded)
                    && let Some(place) = self.place_for(id.kind())
                {
                    match is_unfounded {
                        true => self.scrap(id, (id.kind() == GroupKind::Shard).then_some(place)),
                        false => self.send(id, place, id.kind() == GroupKind::Lane),
                    }
                }
            }
            if self.next.groups.values().all(|group| group.triple != triple) {
                self.next.triples[triple].clear();
            }
        }
    }

    /// Evens out the shards between triples, and then their leaders within each.
    fn spread_shards(&mut self) {
        while self.may_move()
            && let Some((triple, seat)) = self.place_for(GroupKind::Shard)
        {
            let counts = self.counts(GroupKind::Shard);
            let total = |triple: usize| counts[triple].iter().sum::<usize>();
            let movable = self.of_kind(GroupKind::Shard).filter(|(_, from)| {
                from.stage == Stage::Settled
                    && total(from.triple) > total(triple) + 1
                    && self.is_whole(from.triple)
            });
            let busiest =
                movable.max_by_key(|(_, from)| (total(from.triple), counts[from.triple][from.seat]));
            let Some((id, _)) = busiest else { break };
            self.send(id, (triple, seat), false);
        }
        let mut counts = self.counts(GroupKind::Shard);
        let shards = self.next.groups.iter_mut().filter(|(id, _)| id.kind() == GroupKind::Shard);
        for (_, shard) in shards.filter(|(_, shard)| shard.stage == Stage::Settled) {
            let leads = &mut counts[shard.triple];
            if let Some(seat) = (0..self.copies).find(|&seat| leads[seat] + 1 < leads[shard.seat]) {
                leads[shard.seat] -= 1;
                leads[seat] += 1;
                shard.seat = seat;
            }
        }
    }
}
