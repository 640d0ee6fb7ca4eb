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
