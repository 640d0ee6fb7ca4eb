//! A node that was called lost comes back to a group that was forced without it.

use multiraft::Traces;

use crate::machine::Diaries;
use crate::rig::*;

/// Nodes 1 and 2 hold an entry that node 3 lacks. All three are stopped, and node 3 is forced without the other two.
fn overruled(nodes: u32) -> Rig {
    let mut rig = Rig::grown(nodes, timing());
    rig.propose(1, "shared");
    rig.await_state(3, "shared");
    rig.stop(3);
    rig.propose(1, "missed");
    (1..=2).for_each(|node| rig.kill(node));
    force(&rig, 3, &[1, 2]);
    rig
}

pub fn force(rig: &Rig, node: u32, lost: &[u32]) {
    let lost = &lost.iter().copied().map(NodeId).collect();
    multiraft::force_beyond(&rig.configs[&node], GROUP, Traces::default(), lost).unwrap();
}

#[track_caller]
fn await_halt(rig: &Rig, node: u32) {
    let names_node_2 = |cause: String| cause.contains("took node 2 for lost");
    let has_halted = |it: ReplicaStatus| it.recovering && it.halted.is_some_and(names_node_2);
    until("the replica halts", || rig.status(node).is_some_and(has_halted));
}

#[test]
fn the_group_halts_for_one_that_holds_more_and_can_go_on_from_that_one() {
    let mut rig = overruled(3);
    rig.start(3);
    assert_eq!(rig.read(3), "shared");
    rig.start(2);
    await_halt(&rig, 3);
    rig.stop(2);
    rig.stop(3);
    rig.start(3);
    assert!(rig.try_read(3, A_WHILE).is_err(), "it forgets once that node is away again");

    let lost = [NodeId(1)].into();
    let ask = multiraft::ask_survivors(&rig.configs[&2], &Diaries, &[GROUP], &lost);
    let survivors = rig.runtime.block_on(ask).unwrap();
    assert!(survivors.objections.is_empty(), "{survivors:?}");
    let traces = Traces { times_forced: survivors.times_forced[&GROUP], ..Traces::default() };
    multiraft::force_beyond(&rig.configs[&2], GROUP, traces, &lost).unwrap();
    rig.start(2);
    rig.await_state(3, "shared missed");
}

#[test]
fn it_halts_even_after_it_has_moved_to_other_nodes_until_that_one_is_emptied() {
    let mut rig = overruled(6);
    rig.start(3);
    rig.directory.source = None;
    rig.place(&[4, 5, 6]);
    rig.await_voters(&[4, 5, 6]);
    until("the forced replica is gone", || rig.status(3).is_none());
    rig.start(2);
    rig.publish();
    (4..=6).for_each(|node| await_halt(&rig, node));
    assert!(rig.try_read(4, A_WHILE).is_err());
    assert!(rig.group_dir(2).exists());

    rig.kill(2);
    std::fs::remove_dir_all(&rig.configs[&2].data_dir).unwrap();
    rig.start(2);
    assert_eq!(rig.read(4), "shared");
}

#[test]
fn two_that_were_each_forced_without_the_other_both_halt_until_one_is_given_up() {
    let mut rig = overruled(3);
    force(&rig, 2, &[1, 3]);
    (2..=3).for_each(|node| rig.start(node));
    await_halt(&rig, 3);
    until("the other halts too", || rig.status(2).is_some_and(|it| it.recovering && it.halted.is_some()));

    rig.stop(2);
    force(&rig, 2, &[1, 3]);
    rig.start(2);
    rig.await_state(3, "shared missed");
}

#[test]
fn those_that_the_operator_names_again_after_the_halt_are_rebuilt() {
    let mut rig = overruled(3);
    (2..=3).for_each(|node| rig.start(node));
    await_halt(&rig, 3);
    rig.stop(3);
    force(&rig, 3, &[1, 2]);
    rig.start(3);
    rig.propose(3, "next");
    rig.await_state(2, "shared next");
}

#[test]
fn those_that_hold_no_more_are_rebuilt() {
    let mut rig = Rig::grown(3, timing());
    (2..=3).for_each(|node| rig.kill(node));
    rig.stop(1);
    force(&rig, 1, &[2, 3]);
    rig.start(1);
    rig.propose(1, "next");
    // Two old replicas that ran at once could elect a leader, and would then hold more.
    for node in 2..=3 {
        rig.start(node);
        rig.await_state(node, "next");
    }
}

#[test]
fn it_halts_if_two_that_held_no_more_go_on_together_before_they_are_rebuilt() {
    let mut rig = Rig::grown(4, timing());
    rig.propose(1, "shared");
    (2..=3).for_each(|node| rig.await_state(node, "shared"));
    rig.cut(&[(1, 2), (1, 3), (2, 3)]);
    (1..=3).for_each(|node| rig.kill(node));
    force(&rig, 3, &[1, 2]);
    // The directory wants neither back, and neither can call a member to learn that it was removed.
    let unheard = [(1, 3), (1, 4), (2, 3), (2, 4)];
    rig.cut_calls(&[&unheard[..], &[(1, 2), (2, 1)]].concat());
    rig.start(3);
    rig.place(&[3, 4]);
    (1..=2).for_each(|node| rig.start(node));
    rig.propose(3, "new");
    std::thread::sleep(A_WHILE);
    assert!(rig.status(3).unwrap().halted.is_none(), "neither holds more yet");

    rig.cut_calls(&unheard);
    // The first entry of their leader is enough, and they may be halted before they can take another.
    until("the forced replica halts", || {
        rig.status(3).is_some_and(|it| it.recovering && it.halted.is_some())
    });
}

#[test]
fn it_halts_for_one_that_went_on_alone_and_has_rebooted() {
    let mut rig = overruled(3);
    force(&rig, 2, &[]);
    rig.clear_marks(2);
    (2..=3).for_each(|node| rig.start(node));
    await_halt(&rig, 3);
    assert!(rig.host(2).is_stranded(GROUP));
}

#[test]
fn naming_one_twice_before_it_is_back_does_not_give_it_up() {
    let mut rig = overruled(3);
    force(&rig, 3, &[1, 2]);
    (2..=3).for_each(|node| rig.start(node));
    await_halt(&rig, 3);
}

#[test]
fn two_that_come_back_stop_serving_the_old_history_until_the_forced_one_is_emptied() {
    let mut rig = overruled(3);
    rig.start(3);
    rig.propose(3, "since");
    (1..=2).for_each(|node| rig.start(node));
    let has_halted =
        |it: ReplicaStatus| it.recovering && it.halted.is_some_and(|why| why.contains("on node 3"));
    until("both halt", || (1..=2).all(|node| rig.status(node).is_some_and(has_halted)));
    assert!(rig.try_read(1, A_WHILE).is_err());
    rig.kill(3);
    std::fs::remove_dir_all(&rig.configs[&3].data_dir).unwrap();
    rig.start(3);
    assert_eq!(rig.read(1), "shared missed");
}

#[test]
fn the_source_halts_for_a_node_that_it_has_forgotten_until_that_is_given_up() {
    let mut rig = Rig::grown(4, timing());
    let key = |node| (NodeId(node), rig.on(node, |host| async move { host.mark_format(2).await }).unwrap());
    rig.directory.pins = (1..=4).map(key).collect();
    rig.publish();
    rig.on(4, |host| async move { host.found(GroupId(8)).await }).unwrap();
    (1..=4).for_each(|node| rig.stop(node));
    force(&rig, 3, &[1, 2]);
    rig.directory.nodes.remove(&NodeId(4));
    rig.directory.pins.remove(&NodeId(4));
    rig.start(3);
    rig.publish();
    rig.propose(3, "alone");

    rig.start(4);
    let names_it = |why: String| why.contains("had not heard of node 4");
    until("the source halts", || {
        assert!(rig.try_read(4, A_WHILE / 3).is_err());
        rig.status(3).is_some_and(|it| it.recovering && it.halted.is_some_and(names_it))
    });
    assert!(rig.host(4).directory().nodes.contains_key(&NodeId(4)), "the record of its groups is gone");
    (3..=4).for_each(|node| rig.stop(node));
    force(&rig, 3, &[1, 2]);
    rig.start(3);
    assert!(rig.try_read(3, A_WHILE).is_err(), "it goes on although that node was not named");
    rig.stop(3);
    force(&rig, 3, &[1, 2, 4]);
    rig.start(3);
    assert_eq!(rig.read(3), "alone");
}
