//! Which node of a triple should give its place to which other, when none is lost.
//!
//! Each swap either takes a draining node out, spreads a triple over more zones, or leaves its zones as they are and
//! relieves a node that is in several triples. So the swaps come to an end.

use std::collections::{BTreeMap, BTreeSet};

use super::plan::Round;
use crate::{Capability, NodeId};

/// For each zone, a node that is in one triple, which has another of that zone.
pub(super) type Surplus = BTreeMap<String, NodeId>;

impl Round<'_> {
    /// The node that should leave `triple` next, and its successor. Zones count first, so that a spare is not used
    /// up on a swap that leaves two voters in one zone.
    pub(super) fn best_swap(&self, triple: usize, surplus: &Surplus) -> Option<(NodeId, NodeId)> {
        let nodes = &self.next.triples[triple];
        let shares = |node, old| self.shares_zone(node, nodes.iter().copied().filter(|&other| other != old));
        let gains_zone = |&(old, new): &(NodeId, NodeId)| shares(old, old) && !shares(new, old);
        let swaps =
            Vec::from_iter(nodes.iter().filter_map(|&old| Some((old, self.better_than(triple, old)?))));
        if self.is_leaving(triple) || !self.is_whole(triple) {
            return swaps.first().copied();
        }
        // Such a node is then in two triples, until the one whose place it took has taken its own.
        let borrowed = nodes.iter().flat_map(|&old| surplus.values().map(move |&new| (old, new)));
        let borrowed = borrowed.filter(|(_, new)| !nodes.contains(new));
        let is_busiest = |&(old, _): &(NodeId, NodeId)| self.usable.get(&old).copied();
        let by_spare = swaps.iter().copied().filter(gains_zone).max_by_key(is_busiest);
        let by_sharing = || {
            let crowded = nodes.iter().filter(|&&old| shares(old, old));
            let shared = crowded.flat_map(|&old| self.shareable().map(move |new| (old, new)));
            shared.filter(|(_, new)| !nodes.contains(new)).filter(gains_zone).max_by_key(is_busiest)
        };
        by_spare
            .or_else(|| borrowed.filter(gains_zone).max_by_key(is_busiest))
            .or(swaps.first().copied())
            .or_else(by_sharing)
    }

    /// The nodes that may join a second triple, if their zone has too few. Those of a zone with a silent node wait for that.
    fn shareable(&self) -> impl Iterator<Item = NodeId> {
        let may_share = self.spans_zones && self.metadata.format.has(Capability::MovedMembers);
        let zone = |node| self.metadata.members.get(node).map(|member| &member.zone);
        let single = self.usable.iter().filter(move |&(_, &triples)| may_share && triples == 1);
        single
            .filter(move |(node, _)| self.command.silent.iter().all(|silent| zone(silent) != zone(node)))
            .map(|(&node, _)| node)
    }

    /// The nodes that another triple may take, since their own has no use for their zone.
    pub(super) fn surplus(&self) -> Surplus {
        let triples = self.staying().filter(|&triple| self.spans_zones && self.is_whole(triple));
        let surplus = triples.flat_map(|triple| {
            let nodes = &self.next.triples[triple];
            nodes.iter().copied().filter(|&node| {
                self.usable.get(&node) == Some(&1)
                    && self.shares_zone(node, nodes.iter().copied().filter(|&other| other != node))
            })
        });
        surplus.map(|node| (self.metadata.members[&node].zone.clone(), node)).collect()
    }

    /// The spares that no swap will need, however long it has to wait for its turn. Only they may form new triples.
    pub(super) fn unclaimed_spares(&self) -> BTreeSet<NodeId> {
        let spares = self.spares();
        if spares.len() < self.copies {
            return BTreeSet::new();
        }
        let mut future = self.clone();
        while future.mend_triples(|_, _, _| true) {}
        &spares & &future.spares()
    }
}
