//! A node that was only presumed lost comes back to a group that was forced without it.

use multiraft::{Lost, Traces};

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
    force(&rig, 3, &Lost { presumed: [1, 2].map(NodeId).into(), ..Lost::default() });
    rig
}

fn force(rig: &Rig, node: u32, lost: &Lost) {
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

    let lost = Lost { named: [NodeId(1)].into(), ..Lost::default() };
    let ask = multiraft::ask_survivors(&rig.configs[&2], &Diaries, &[GROUP], &lost.named);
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
    force(&rig, 2, &Lost { presumed: [1, 3].map(NodeId).into(), ..Lost::default() });
    (2..=3).for_each(|node| rig.start(node));
    await_halt(&rig, 3);
    until("the other halts too", || rig.status(2).is_some_and(|it| it.recovering && it.halted.is_some()));

    rig.stop(2);
    force(&rig, 2, &Lost { named: [1, 3].map(NodeId).into(), ..Lost::default() });
    rig.start(2);
    rig.await_state(3, "shared missed");
}

#[test]
fn those_that_the_operator_gives_up_by_name_are_rebuilt() {
    let mut rig = overruled(3);
    (2..=3).for_each(|node| rig.start(node));
    await_halt(&rig, 3);
    rig.stop(3);
    force(&rig, 3, &Lost { named: [1, 2].map(NodeId).into(), ..Lost::default() });
    rig.start(3);
    rig.propose(3, "next");
    rig.await_state(2, "shared next");
}

#[test]
fn those_that_hold_no_more_are_rebuilt() {
    let mut rig = Rig::grown(3, timing());
    (2..=3).for_each(|node| rig.kill(node));
    rig.stop(1);
    force(&rig, 1, &Lost { presumed: [2, 3].map(NodeId).into(), ..Lost::default() });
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
    force(&rig, 3, &Lost { presumed: [1, 2].map(NodeId).into(), ..Lost::default() });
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
    rig.propose(1, "old");
    until("the forced replica halts", || {
        rig.status(3).is_some_and(|it| it.recovering && it.halted.is_some())
    });
}

#[test]
fn it_halts_for_one_that_went_on_alone_and_has_rebooted() {
    let mut rig = overruled(3);
    force(&rig, 2, &Lost::default());
    rig.clear_marks(2);
    (2..=3).for_each(|node| rig.start(node));
    await_halt(&rig, 3);
    assert!(rig.host(2).is_stranded(GROUP));
}
