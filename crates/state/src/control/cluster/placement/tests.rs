use dap::{Bucket, Interval, Secret};

use super::{plan::MAX_MOVING, *};
use crate::control::{
    Authority, Batch, BeginEra, Control, Drain, Found, Identity, KeepMembers, KeyPin, Member, Remove,
    RemoveReleased, Roster, TokenHash,
};
use crate::{Machine, Request, TaskKey};

/// A Leader's control group, with node `n` in zone `n % 3`.
struct Cluster {
    state: Founded,
    down: BTreeSet<NodeId>,
    /// The most groups that have been moving at once.
    most_moving: usize,
}

fn member(number: u32) -> Member {
    let name = format!("node-{number}");
    let zone = format!("zone-{}", number % 3);
    Member { zone, address: name.clone(), url: String::new(), admin_url: String::new(), name }
}

fn ids(numbers: impl IntoIterator<Item = u32>) -> BTreeSet<NodeId> {
    numbers.into_iter().map(NodeId).collect()
}

impl Cluster {
    fn of(size: u32) -> Self {
        Self::with(Copies::Three, size)
    }

    fn with(copies: Copies, size: u32) -> Self {
        let (mut control, secret) = (Control::default(), || Secret::new([7; 32]));
        let found = Found {
            identity: Identity { role: Role::Leader, url: String::new(), secret: secret(), shards: 16 },
            admin_token: TokenHash([0; 32]),
            authority: Authority { cert_pem: String::new(), key_pem: secret() },
            member: member(1),
            hpke_key: secret(),
        };
        control.found(1, found);
        let mut cluster = Self { state: control.0.unwrap(), down: BTreeSet::new(), most_moving: 0 };
        cluster.state.metadata.format = crate::Format::LATEST;
        assert!(cluster.state.set_copies(SetCopies(copies)));
        cluster.join(2..=size);
        cluster
    }

    fn placement(&self) -> &Placement {
        &self.state.metadata.placement
    }

    fn join(&mut self, numbers: impl IntoIterator<Item = u32>) {
        self.state
            .metadata
            .members
            .extend(numbers.into_iter().map(|number| (NodeId(number), member(number))));
        self.settle();
    }

    fn drain(&mut self, numbers: impl IntoIterator<Item = u32>, undo: bool) {
        self.state.drain(Drain { nodes: ids(numbers), undo }).unwrap();
    }

    fn arrange(&mut self) {
        self.state.arrange(Arrange { now: Time(1), silent: self.down.clone(), lost: self.down.clone() });
        let moving = self.placement().groups.values().filter(|group| group.stage == Stage::Moving).count();
        self.most_moving = self.most_moving.max(moving);
    }

    /// Arranges, and lets every group do as it is told, until nothing changes.
    fn settle(&mut self) {
        for _ in 0..1000 {
            let before = self.placement().clone();
            self.arrange();
            for group in self.placement().groups.clone().into_keys() {
                let voters = self.placement().nodes(group).into_iter().collect();
                self.state.settled(Settled { group, voters });
            }
            if *self.placement() == before {
                return;
            }
        }
        panic!("the placement never comes to rest");
    }

    /// Exactly these nodes hold groups. Each leads one open lane and its part of the shards, and each group
    /// spans three zones.
    fn assert_even_over(&self, numbers: impl IntoIterator<Item = u32>) {
        let (placement, nodes) = (self.placement(), ids(numbers));
        let mut leads: BTreeMap<_, _> = nodes.iter().map(|&node| (node, (0, 0))).collect();
        for (&id, group) in &placement.groups {
            let voters = placement.nodes(id);
            assert!(voters.iter().all(|node| nodes.contains(node)), "{id} is on {voters:?}");
            assert_eq!(voters.iter().map(|node| node.0 % 3).collect::<BTreeSet<_>>().len(), 3, "{voters:?}");
            let copies = self.state.metadata.copies;
            let in_zone = |zone| voters.iter().filter(|node| node.0 % 3 == zone).count();
            assert!(voters.len() == copies.count() && (0..3).all(|zone| in_zone(zone) <= copies.minority()));
            let (lanes, shards) = leads.get_mut(&voters[0]).unwrap();
            *lanes += usize::from(id.kind() == GroupKind::Lane && !group.dormant);
            *shards += usize::from(id.kind() == GroupKind::Shard);
        }
        let fair = 16 / nodes.len()..=16_usize.div_ceil(nodes.len());
        assert!(leads.values().all(|(lanes, shards)| *lanes == 1 && fair.contains(shards)), "{leads:?}");
    }
}

#[test]
fn doubling_and_halving_spread_groups_evenly_a_few_at_a_time_and_keep_every_lane() {
    let mut cluster = Cluster::of(6);
    cluster.join(7..=12);
    cluster.assert_even_over(1..=12);
    let lanes: Vec<_> = cluster.placement().lanes().collect();

    cluster.drain(1..=6, false);
    cluster.settle();
    cluster.assert_even_over(7..=12);
    assert_eq!(cluster.placement().lanes_near(NodeId(1)).len(), 6);
    (1..=6).for_each(|node| cluster.state.remove(Remove(NodeId(node))).unwrap());

    cluster.join(13..=18);
    cluster.assert_even_over(7..=18);
    assert_eq!(cluster.placement().lanes().collect::<Vec<_>>(), lanes);
    assert_eq!(cluster.most_moving, MAX_MOVING);
}

#[test]
fn five_copies_wait_for_five_nodes_and_grow_and_shrink_with_at_most_two_in_a_zone() {
    let mut cluster = Cluster::with(Copies::Five, 4);
    assert!(!cluster.placement().serves(GroupId::CONTROL));
    cluster.join([5]);
    cluster.assert_even_over(1..=5);
    cluster.join(6..=15);
    cluster.assert_even_over(1..=15);
    cluster.drain(1..=10, false);
    cluster.settle();
    cluster.assert_even_over(11..=15);
    (1..=10).for_each(|node| cluster.state.remove(Remove(NodeId(node))).unwrap());
    let declined = cluster.state.drain(Drain { nodes: ids([11]), undo: false }).unwrap_err();
    assert!(declined.0.starts_with("fewer than five nodes"));
}

#[test]
fn five_copies_leave_a_lost_zone_and_span_it_again_when_it_returns() {
    let mut cluster = Cluster::with(Copies::Five, 10);
    cluster.down = ids([1, 4, 7, 10]);
    cluster.settle();
    assert!(cluster.down.iter().all(|&node| !cluster.placement().is_placed(node)));
    cluster.down.clear();
    cluster.settle();
    cluster.assert_even_over(1..=10);
}

#[test]
fn five_copies_form_in_uneven_zones_and_even_out_when_they_can() {
    let mut cluster = Cluster::with(Copies::Five, 4);
    cluster.join([7]);
    assert!(cluster.placement().is_ready(Role::Leader));
    cluster.join([5]);
    let voters = cluster.placement().nodes(GroupId::CONTROL);
    cluster.assert_even_over(voters.iter().map(|node| node.0));
}

#[test]
fn any_three_of_nine_nodes_in_three_zones_can_be_kept() {
    for choice in 0..27 {
        let kept = [1 + choice % 3 * 3, 2 + choice / 3 % 3 * 3, 3 + choice / 9 * 3];
        let mut cluster = Cluster::of(9);
        cluster.drain((1..=9).filter(|node| !kept.contains(node)), false);
        cluster.settle();
        cluster.assert_even_over(kept);
    }
}

#[test]
fn a_spare_in_the_same_zone_takes_a_drained_nodes_place() {
    let mut cluster = Cluster::of(8);
    cluster.drain([2], false);
    cluster.settle();
    cluster.assert_even_over([1, 8, 3, 4, 5, 6]);
}

#[test]
fn a_drain_that_is_undone_halfway_leaves_the_cluster_even() {
    let mut cluster = Cluster::of(6);
    cluster.drain([4], false);
    cluster.arrange();
    assert!(!cluster.placement().is_steady());
    cluster.drain([4], true);
    cluster.settle();
    cluster.assert_even_over(1..=6);
}

#[test]
fn a_lost_zone_is_replaced_and_takes_its_share_again_when_it_returns() {
    let mut cluster = Cluster::of(12);
    cluster.down = ids([1, 4, 7, 10]);
    cluster.settle();
    assert!(!cluster.down.iter().any(|&node| cluster.placement().is_placed(node)));
    cluster.down.clear();
    cluster.settle();
    cluster.assert_even_over(1..=12);
}

#[test]
fn the_last_three_nodes_and_those_that_hold_groups_must_stay() {
    let mut cluster = Cluster::of(6);
    assert!(cluster.state.drain(Drain { nodes: ids(1..=4), undo: false }).is_err());
    assert!(cluster.state.drain(Drain { nodes: ids([99]), undo: false }).is_err());
    cluster.drain(4..=6, false);
    assert!(cluster.state.remove(Remove(NodeId(4))).is_err());
}

#[test]
fn a_node_offers_uploads_to_few_lanes_among_which_is_its_own() {
    let cluster = Cluster::of(150);
    let placement = cluster.placement();
    for node in ids(1..=150) {
        let leaders: Vec<_> =
            placement.lanes_near(node).into_iter().map(|lane| placement.nodes(lane)).collect();
        assert!(leaders.len() <= 3 * NEIGHBOURHOOD_TRIPLES && leaders.iter().any(|nodes| nodes[0] == node));
        assert!(leaders.windows(2).all(|pair| !pair[0].contains(&pair[1][0])));
    }
}

#[test]
fn an_order_that_a_wrong_clock_dated_in_the_future_does_not_wait_for_that_time() {
    let mut cluster = Cluster::of(3);
    cluster.state.metadata.format = crate::Format::V2;
    let shard = cluster.placement().shards[0];
    cluster.state.metadata.placement.groups.get_mut(&shard).unwrap().stage =
        Stage::Founding(Time(900_000_000));
    cluster.arrange();
    assert!(cluster.placement().scrapped.contains(&shard));
}

/// Every order in which the nodes of two triples can have joined.
fn pairs_of_triples() -> impl Iterator<Item = Cluster> {
    let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
    orders.into_iter().map(|order| {
        let mut cluster = Cluster::of(6);
        cluster.state.metadata.placement.triples[1] = order.map(|at| NodeId(4 + at)).into();
        cluster
    })
}

#[test]
fn nodes_that_were_lost_together_take_their_share_again_and_add_no_lane() {
    for lost in [&[3, 6][..], &[1, 4], &[2, 5], &[4, 5, 6], &[1, 5, 6]] {
        // They return either before or after the moves that their loss began have ended.
        for have_ended in [false, true] {
            for mut cluster in pairs_of_triples() {
                cluster.down = ids(lost.iter().copied());
                (0..3).for_each(|_| cluster.arrange());
                if have_ended {
                    cluster.settle();
                }
                cluster.down.clear();
                cluster.settle();
                cluster.assert_even_over(1..=6);
                assert_eq!(cluster.placement().lanes().count(), 6, "{lost:?}");
            }
        }
    }
}

#[test]
fn triples_that_each_have_two_nodes_in_one_zone_exchange_them() {
    let mut cluster = Cluster::of(6);
    cluster.state.metadata.placement.triples = [[3, 2, 5], [1, 4, 6]].map(|it| it.map(NodeId).into()).into();
    cluster.settle();
    cluster.assert_even_over(1..=6);
}

#[test]
fn triples_share_a_zones_last_node_until_it_has_another() {
    for (moved, to) in (1..=6).flat_map(|moved| [(moved, moved + 1), (moved, moved + 2)]) {
        for mut cluster in pairs_of_triples() {
            cluster.state.metadata.members.get_mut(&NodeId(moved)).unwrap().zone = member(to).zone;
            cluster.settle();
            for triple in &cluster.placement().triples {
                let zones = triple.iter().map(|node| &cluster.state.metadata.members[node].zone);
                assert_eq!(BTreeSet::from_iter(zones).len(), 3, "{triple:?}");
            }
            cluster.join([moved + 6]);
            let placed = (1..=12).filter(|&node| cluster.placement().is_placed(NodeId(node)));
            assert_eq!((placed.count(), cluster.placement().lanes().count()), (6, 6));
        }
    }
}

#[test]
fn a_drain_calls_off_a_move_toward_the_drained_node() {
    // In the first a spare takes its place, and in the second its triple is dissolved.
    for (size, leaving, stuck) in [(5, 3, 4), (7, 4, 7)] {
        let mut cluster = Cluster::of(size);
        cluster.drain([leaving], false);
        cluster.arrange();
        assert!(cluster.placement().is_placed(NodeId(stuck)));
        cluster.drain([stuck], false);
        cluster.arrange();
        assert!(!cluster.placement().is_placed(NodeId(stuck)));
    }
}

#[test]
fn a_removal_waits_only_for_the_moving_groups_that_have_not_released_the_node() {
    let mut cluster = Cluster::of(8);
    cluster.drain([4], false);
    cluster.arrange();
    let mut by: BTreeSet<_> = cluster.placement().groups.keys().copied().collect();
    by.retain(|id| cluster.placement().groups[id].stage == Stage::Moving);
    let mut remove = |by| cluster.state.remove_released(RemoveReleased { node: NodeId(8), by });
    assert!(remove(by.iter().copied().skip(1).collect()).is_err());
    remove(by).unwrap();
}

#[test]
fn a_control_that_was_recovered_uses_no_number_of_the_entries_that_it_lost() {
    let numbers = |cluster: &mut Cluster, index| {
        cluster.state.index = index;
        cluster.join(4..=6);
        let metadata = &cluster.state.metadata;
        let new_lanes = metadata.placement.lanes().skip(3);
        (metadata.version, metadata.next_task_key().unwrap().0, new_lanes.collect::<Vec<_>>())
    };
    let lost = numbers(&mut Cluster::of(3), 1000);
    let mut recovered = Cluster::of(3);
    recovered.state.begin_era(BeginEra(1));
    let later = numbers(&mut recovered, 10);
    assert!(later.0 > lost.0 && later.1 > lost.1 && later.2.first() > lost.2.last());
}

#[test]
fn a_control_that_was_recovered_keeps_the_members_that_it_had_forgotten_and_no_others() {
    let mut cluster = Cluster::of(5);
    let (old, new) = (KeyPin([1; 32]), KeyPin([2; 32]));
    let metadata = &mut cluster.state.metadata;
    (metadata.last_node, metadata.pins) = (NodeId(5), (1..=5).map(|id| (NodeId(id), old)).collect());
    cluster.state.remove(Remove(NodeId(4))).unwrap();
    // Nodes 1 and 2 joined again, 5 is another node than control knows, 6 has come and gone, and 7 is new.
    let entry = |(id, number)| (NodeId(id), (member(number), new));
    let members = [(1, 1), (2, 2), (4, 4), (5, 50), (7, 7)].map(entry).into();
    let roster = Roster { members, ..Roster::default() };
    cluster.state.keep_members(KeepMembers { roster, running: ids([1, 4, 5]) });
    let expected = [(1, new), (2, old), (3, old), (5, old), (7, new)];
    let expected = expected.map(|(id, key)| (NodeId(id), (member(id), key)));
    assert_eq!(cluster.state.metadata.roster().members, expected.into());
    assert_eq!(BTreeSet::from_iter(cluster.state.metadata.removed()), ids([4, 6]));
}

/// What `recover` finds if every member of `cluster` runs.
fn found_running(cluster: &mut Cluster) -> KeepMembers {
    let metadata = &mut cluster.state.metadata;
    metadata.pins = metadata.members.keys().map(|&id| (id, KeyPin([1; 32]))).collect();
    KeepMembers { roster: metadata.roster(), running: metadata.members.keys().copied().collect() }
}

#[test]
fn a_control_that_was_recovered_keeps_the_lanes_that_it_had_forgotten() {
    // It knew nothing of the second triple, had only ordered its lanes, or cannot make that triple.
    for (has_ordered, drained) in [(false, None), (true, None), (false, Some(4))] {
        let mut later = Cluster::of(3);
        later.join(4..=6);
        if let Some(node) = drained {
            later.down = ids([node]);
            later.settle();
        }
        let mut recovered = Cluster::of(3);
        if has_ordered {
            recovered.state.metadata.members.extend((4..=6).map(|number| (NodeId(number), member(number))));
            recovered.arrange();
        }
        recovered.state.metadata.last_node = NodeId(3);
        recovered.state.keep_members(found_running(&mut later));
        let lanes = |cluster: &Cluster| Vec::from_iter(cluster.placement().lanes());
        assert_eq!(lanes(&recovered), lanes(&later), "lanes are forgotten");
        recovered.state.begin_era(BeginEra(1));
        recovered.settle();
        recovered.assert_even_over(1..=6);
        assert_eq!(lanes(&recovered), lanes(&later));
    }
}

#[test]
fn a_control_that_was_recovered_keeps_the_shards_that_it_last_saw_being_founded() {
    for (has_ordered, was_scrapped) in [(false, false), (true, false), (true, true)] {
        let [mut recovered, mut later] = [true, false].map(|is_recovered| {
            let mut cluster = Cluster::of(1);
            cluster.state.metadata.members.extend((2..=3).map(|number| (NodeId(number), member(number))));
            if has_ordered || !is_recovered {
                cluster.arrange();
            }
            cluster
        });
        let much_later = Arrange { now: Time(1000), silent: ids([]), lost: ids([]) };
        if was_scrapped {
            later.state.arrange(much_later.clone());
        }
        later.settle();
        recovered.state.keep_members(found_running(&mut later));
        recovered.state.begin_era(BeginEra(1));
        recovered.state.arrange(much_later);
        assert_eq!(recovered.placement().shards, later.placement().shards, "their report IDs are given up");
        recovered.settle();
        assert!(recovered.placement().is_ready(Role::Leader));
        let shards = recovered.placement().groups.keys().filter(|id| id.kind() == GroupKind::Shard);
        assert_eq!(shards.count(), 16);
    }
}

#[test]
fn a_control_that_was_recovered_removes_no_node_that_a_shard_had_moved_to() {
    let [mut recovered, mut later] = [3, 3].map(|size| {
        let mut cluster = Cluster::of(size);
        cluster.state.metadata.identity.role = Role::Helper;
        cluster
    });
    later.join(4..=6);
    recovered.state.metadata.last_node = NodeId(3);
    recovered.state.keep_members(found_running(&mut later));
    assert!(recovered.state.remove(Remove(NodeId(4))).is_err());
    recovered.settle();
    assert!(recovered.placement().is_steady());
}

#[test]
fn a_control_that_was_recovered_from_before_format_5_keeps_the_lanes_and_uses_none_of_their_ids() {
    let (mut recovered, mut later) = (Cluster::of(3), Cluster::of(3));
    later.join(4..=6);
    (recovered.state.metadata.format, recovered.state.metadata.last_node) = (crate::Format::V4, NodeId(3));
    let mut found = found_running(&mut later);
    let (unfounded, _) = found.roster.groups.pop_last().unwrap();
    let lanes = Vec::from_iter(later.placement().lanes().filter(|&lane| lane != unfounded));
    let mut control = Control(Some(recovered.state));
    control.apply(2, &found.encode()).unwrap();
    recovered.state = control.0.unwrap();
    recovered.arrange();
    assert_eq!(Vec::from_iter(recovered.placement().lanes()), lanes);
}

#[test]
fn a_control_that_was_recovered_from_before_format_5_takes_commands_of_that_format_at_once() {
    for format in crate::Format::ALL {
        let mut recovered = Cluster::of(3);
        recovered.state.metadata.format = format;
        let mut control = Control(Some(recovered.state));
        control.apply(2, &found_running(&mut Cluster::of(3)).encode()).unwrap();
        control.apply(3, &BeginEra(1).encode()).unwrap();
    }
}

#[test]
fn a_control_that_was_recovered_reads_the_lanes_that_it_keeps_for_a_batch_that_it_has_sealed() {
    let (mut recovered, mut later) = (Cluster::of(3), Cluster::of(3));
    later.join(4..=6);
    let sealed =
        |cluster: &Cluster| Batch::Sealed { lanes: cluster.placement().lanes().collect(), failure: None };
    let (key, batch) = ((TaskKey(1), Interval::of(Bucket(1))), sealed(&recovered));
    let mut stored = recovered.state.stored();
    stored.batches.to_mut().batches.insert(key, batch);
    recovered.state = Founded::new(recovered.state.metadata.clone(), stored);
    // `recover` may be run twice.
    (0..2).for_each(|_| recovered.state.keep_members(found_running(&mut later)));
    assert_eq!(recovered.state.stored().batches.batches[&key], sealed(&later));
}

#[test]
fn a_control_that_was_recovered_gives_no_two_members_one_name() {
    // Nodes 3 and 4 were removed, and 5 and 6 took their names.
    let (mut recovered, mut later) = (Cluster::of(4), Cluster::of(2));
    recovered.state.metadata.last_node = NodeId(4);
    later.state.metadata.members.extend([(NodeId(5), member(3)), (NodeId(6), member(4))]);
    recovered.state.keep_members(found_running(&mut later));
    let names = Vec::from_iter(recovered.state.metadata.members.values().map(|it| &*it.name));
    assert_eq!(names, ["node-1", "node-2", "node-3-was-3", "node-3", "node-4"]);
}

#[test]
fn a_group_whose_order_is_returned_is_scrapped_at_once_unless_it_serves() {
    let mut cluster = Cluster::of(3);
    cluster.state.metadata.members.extend((4..=6).map(|number| (NodeId(number), member(number))));
    let arrange = Arrange { now: Time(1000), silent: ids([]), lost: ids([]) };
    cluster.state.arrange(arrange.clone());
    let placement = cluster.placement().clone();
    let group = *placement.groups.keys().find(|&&id| !placement.serves(id)).unwrap();
    assert!(cluster.state.take_order(TakeOrder { group, node: placement.nodes(group)[0] }));
    placement.groups.keys().for_each(|&id| cluster.state.return_order(ReturnOrder(id)));
    cluster.state.arrange(arrange);
    assert_eq!(cluster.placement().scrapped, [group].into());
}

#[test]
fn a_triple_is_dissolved_although_its_groups_can_never_be_founded() {
    let mut cluster = Cluster::of(3);
    cluster.state.metadata.identity.shards += 1;
    cluster.state.metadata.members.extend((4..=6).map(|number| (NodeId(number), member(number))));
    cluster.arrange();
    let placement = cluster.placement();
    let unfounded = BTreeSet::from_iter(placement.groups.keys().copied().filter(|&id| !placement.serves(id)));
    assert_eq!(unfounded.len(), 4, "three lanes and a shard");
    // The shards that were on their way there never arrive.
    cluster.drain([6], false);
    cluster.state.arrange(Arrange { now: Time(1), silent: ids([6]), lost: ids([]) });
    assert!(!cluster.placement().is_placed(NodeId(6)), "the drain waits");
    assert_eq!(cluster.placement().scrapped, unfounded);
    cluster.settle();
    assert!(cluster.placement().is_ready(Role::Leader));
    assert_eq!((cluster.placement().lanes().count(), cluster.placement().shards.len()), (3, 17));
}

#[test]
fn control_stays_for_a_drain_while_it_cannot_move_but_not_for_a_loss() {
    for size in [4, 6] {
        let mut cluster = Cluster::of(size);
        cluster.drain([2], false);
        let mut voters_after = |down: BTreeSet<_>| {
            let command = Arrange { now: Time(1), silent: down.clone(), lost: down };
            cluster.state.arrange_around_control(ArrangeAroundControl(command));
            BTreeSet::from_iter(cluster.placement().nodes(GroupId::CONTROL))
        };
        assert_eq!(voters_after(ids([])), ids([1, 2, 3]));
        assert!(!voters_after(ids([3])).contains(&NodeId(3)));
    }
}

#[test]
fn control_is_told_to_move_only_one_vote_while_its_former_voter_is_silent() {
    let mut cluster = Cluster::of(6);
    let voters = |cluster: &Cluster| BTreeSet::from_iter(cluster.placement().nodes(GroupId::CONTROL));
    cluster.drain([1], false);
    cluster.state.arrange(Arrange { now: Time(1), silent: ids([1]), lost: ids([]) });
    assert_eq!(voters(&cluster), ids([2, 3, 4]));
    cluster.down = ids([1]);
    cluster.join([7]);
    assert_eq!(voters(&cluster), ids([2, 3, 4]));
    assert!(cluster.placement().is_placed(NodeId(7)));
}

#[test]
fn a_move_lists_every_node_that_its_group_has_been_placed_on_until_it_settles() {
    let mut cluster = Cluster::of(5);
    let mut placed = BTreeSet::from_iter(cluster.placement().nodes(GroupId::CONTROL));
    let mut lost = NodeId(3);
    for count in [4, 5] {
        cluster.down.insert(lost);
        cluster.arrange();
        lost = cluster
            .placement()
            .nodes(GroupId::CONTROL)
            .into_iter()
            .find(|&node| placed.insert(node))
            .unwrap();
        assert_eq!((&cluster.state.metadata.moves()[&GroupId::CONTROL], count), (&placed, placed.len()));
    }
    cluster.settle();
    assert!(cluster.state.metadata.moves().is_empty());
}
