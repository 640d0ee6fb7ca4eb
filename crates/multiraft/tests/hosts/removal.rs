//! Replicas that recover while their group still lists a node that will never answer.

use crate::rig::*;

/// Node 4 has taken the place of 3 while node 2 was off, so 3 is still a learner. Node 2 has lost its marks.
fn rig_with_a_demoted_voter() -> Rig {
    let mut rig = Rig::grown(4, timing());
    rig.propose(1, "before");
    rig.kill(2);
    rig.clear_marks(2);
    rig.place(&[1, 2, 4]);
    let has_swapped = |node| rig.status(node).is_some_and(|it| it.voters == [1, 2, 4].map(NodeId));
    until("the swap is committed", || has_swapped(1) && has_swapped(4));
    rig
}

#[test]
fn a_rebooted_voter_does_not_wait_for_a_demoted_one_that_has_stopped() {
    let mut rig = rig_with_a_demoted_voter();
    rig.kill(3);
    rig.start(2);
    rig.await_voters(&[1, 2, 4]);
}

#[test]
fn in_a_group_with_no_leader_a_removal_ends_the_wait() {
    let mut rig = rig_with_a_demoted_voter();
    rig.stop(4);
    rig.stop(1);
    rig.kill(3);
    [1, 4].into_iter().for_each(|node| rig.clear_marks(node));
    [1, 2, 4].into_iter().for_each(|node| rig.start(node));
    rig.publish();
    assert!(rig.try_read(1, A_WHILE).is_err());
    rig.directory.nodes.remove(&NodeId(3));
    rig.directory.removed.insert(NodeId(3));
    rig.publish();
    rig.await_voters(&[1, 2, 4]);
    assert_eq!(rig.read(2), "before");
}

/// As the rig's last node sees it, which holds no replica.
fn can_do_without(rig: &Rig, node: u32) -> bool {
    rig.on(
        rig.configs.len() as u32,
        |host| async move { host.can_do_without(GROUP, NodeId(node), A_WHILE).await },
    )
}

#[test]
fn a_group_with_no_leader_needs_its_voters_and_no_stranger_wherever_it_should_be() {
    let mut rig = Rig::grown(7, timing());
    (1..=6).for_each(|node| rig.stop(node));
    rig.place(&[4, 5, 6]);
    assert!(!can_do_without(&rig, 4), "nothing shows who votes");
    (1..=2).for_each(|node| rig.clear_marks(node));
    (1..=2).for_each(|node| rig.start(node));
    until("a stranger may go", || can_do_without(&rig, 4));
    assert!(!can_do_without(&rig, 3));
}

/// Node 2 is dead. It has missed a move, so the group awaits it, and cannot take its vote away.
fn rig_that_awaits_a_voter() -> Rig {
    let mut rig = Rig::grown(5, timing());
    rig.kill(2);
    rig.place(&[1, 2, 4]);
    until("it is awaited", || rig.status(1).unwrap().awaited == [NodeId(2)]);
    until("the others can do without it", || can_do_without(&rig, 2));
    rig
}

#[test]
fn a_voter_is_not_spare_while_another_has_been_removed() {
    let mut rig = rig_that_awaits_a_voter();
    rig.directory.removed.insert(NodeId(4));
    rig.publish();
    assert!(!can_do_without(&rig, 2));
}

#[test]
fn a_voter_that_is_out_of_reach_is_not_spare_while_another_is_dead() {
    let rig = rig_that_awaits_a_voter();
    rig.cut(&[(5, 4)]);
    assert!(!can_do_without(&rig, 4));
}
