//! How a control that has been recovered takes in the groups that it has forgotten.

use std::collections::{BTreeMap, BTreeSet};

use super::{Group, Placement, Stage};
use crate::{
    GroupId, GroupKind, NodeId,
    control::{ClusterMetadata, Founded},
};

impl Founded {
    /// Takes in the groups that were `serving`, and where. That may be older news than control's own.
    pub(in crate::control) fn keep_groups(
        &mut self,
        serving: BTreeMap<GroupId, Vec<NodeId>>,
        shards: Vec<GroupId>,
    ) {
        // No shard holds anything until all serve. From then on each keeps its hash range for good.
        let own = &self.metadata.placement;
        let are_used = !shards.is_empty() && shards.iter().all(|shard| serving.contains_key(shard));
        let are_known = !own.shards.is_empty() && own.shards.iter().all(|&shard| own.serves(shard));
        if are_used && !are_known {
            let placement = &mut self.change_metadata().placement;
            for given_up in placement.shards.iter().filter(|id| !shards.contains(id)) {
                placement.groups.remove(given_up);
                placement.scrapped.insert(*given_up);
            }
            placement.shards = shards;
        }
        for (id, nodes) in serving {
            let own = &self.metadata.placement;
            if own.serves(id) {
                // Its leader says when it is where control wants it. Until then it may need the nodes that it had moved to.
                if BTreeSet::from_iter(own.nodes(id)) != BTreeSet::from_iter(nodes) {
                    self.set_stage(id, Stage::Moving);
                }
            } else if own.shards.contains(&id) {
                self.keep_group(id, nodes);
            } else if id.kind() == GroupKind::Lane && !own.scrapped.contains(&id) {
                self.keep_group(id, nodes);
                // The recovered log may hold a seal that was never committed, and that this lane therefore never heard of.
                self.collection.add_lane(id);
            }
        }
    }

    /// Takes in a group that has served on `nodes`. If they cannot be a triple, it moves to control's.
    fn keep_group(&mut self, id: GroupId, nodes: Vec<NodeId>) {
        let ClusterMetadata { members, placement, .. } = &self.metadata;
        let are_free = nodes.iter().all(|&node| members.contains_key(&node) && !placement.is_placed(node));
        let placement = &mut self.change_metadata().placement;
        placement.skip_serials_below(id.next_serial());
        let Placement { triples, groups, .. } = placement;
        if are_free {
            triples.push(nodes.clone());
        }
        let own = triples.iter().position(|triple| nodes.iter().all(|node| triple.contains(node)));
        let triple = own.unwrap_or(groups[&GroupId::CONTROL].triple);
        let seat = triples[triple].iter().position(|node| Some(node) == nodes.first()).unwrap_or(0);
        groups.remove(&id);
        let is_there = |(id, it): (&GroupId, &Group)| {
            id.kind() == GroupKind::Lane && !it.dormant && (it.triple, it.seat) == (triple, seat)
        };
        let dormant = id.kind() == GroupKind::Lane && groups.iter().any(is_there);
        groups.insert(id, Group { triple, seat, stage: Stage::Moving, dormant });
    }
}
