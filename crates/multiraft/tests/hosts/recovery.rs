//! Disks restored from old copies, reboots, and the operator's last resort.

use std::fs;

use crate::rig::*;

/// Only 1 and 3 hold the committed entry "fragile". Then 3 goes back to a copy from before it.
fn rig_with_an_old_disk() -> Rig {
    let mut rig = Rig::grown(3, timing());
    rig.propose(1, "early");
    (2..=3).for_each(|node| rig.await_state(node, "early"));
    rig.back_up(3);
    rig.cut(&[(1, 2)]);
    rig.propose(1, "fragile");
    rig.kill(3);
    rig.restore(3);
    rig
}

#[track_caller]
fn assert_no_quorum(rig: &Rig, node: u32) {
    let outcome = rig.try_read(node, A_WHILE);
    assert!(outcome.is_err(), "{outcome:?}");
}

#[track_caller]
fn assert_heals(rig: &Rig, heads: &str) {
    rig.cut(&[]);
    assert_eq!(rig.read(2), heads);
    (1..=3).for_each(|node| rig.await_state(node, heads));
    rig.await_voters(&[1, 2, 3]);
}

#[test]
fn an_old_disk_takes_no_part_until_every_other_member_has_answered() {
    for rebooted in [false, true] {
        let mut rig = rig_with_an_old_disk();
        if rebooted {
            rig.clear_marks(3);
        }
        rig.cut(&[(1, 2), (1, 3)]);
        rig.start(3);
        assert_no_quorum(&rig, 2);
        assert!(rig.status(3).unwrap().recovering);
        assert_heals(&rig, "early fragile");
    }
}

/// Node 3 learns the position from 1, which has restarted and so sends it no entries, and then loses 1.
#[test]
fn an_old_disk_neither_stands_nor_backs_a_candidate_who_is_behind_what_it_learnt() {
    let mut rig = rig_with_an_old_disk();
    rig.kill(1);
    rig.configs.get_mut(&1).unwrap().timing.tick = TIMEOUT;
    rig.start(1);
    rig.start(3);
    assert_no_quorum(&rig, 2);
    assert!(rig.status(3).unwrap().recovering);
    // A second crash must not turn the old disk into a trusted one.
    rig.kill(1);
    rig.kill(3);
    rig.start(3);
    assert_no_quorum(&rig, 2);
    rig.configs.get_mut(&1).unwrap().timing = timing();
    rig.start(1);
    assert_heals(&rig, "early fragile");
}

/// Without a mark this cannot be told from a torn tail, and is cut off as one.
#[test]
fn a_last_batch_that_was_synced_and_reads_as_zeros_after_a_reboot_loses_nothing() {
    for grown in [Rig::grown, Rig::grown_unshared] {
        let mut rig = grown(3, timing());
        rig.propose(1, "early");
        (2..=3).for_each(|node| rig.await_state(node, "early"));
        rig.cut(&[(1, 2)]);
        rig.propose(1, "fragile");
        rig.kill(3);
        rig.clear_marks(3);
        let path = rig.newest_segment(3);
        let mut bytes = fs::read(&path).unwrap();
        bytes.rchunks_mut(4096).next().unwrap().fill(0);
        fs::write(path, bytes).unwrap();
        rig.cut(&[(1, 2), (1, 3)]);
        rig.start(3);
        assert_no_quorum(&rig, 2);
        assert_heals(&rig, "early fragile");
    }
}

#[test]
fn an_old_disk_adopts_the_learnt_term() {
    let mut rig = Rig::grown(3, timing());
    rig.back_up(3);
    let old_term = rig.status(3).unwrap().term;
    rig.place(&[2, 1, 3]);
    rig.await_leader(2);
    (1..=3).for_each(|node| rig.kill(node));
    rig.restore(3);
    for node in 1..=2 {
        rig.configs.get_mut(&node).unwrap().timing.tick = TIMEOUT;
        rig.start(node);
    }
    rig.start(3);
    until("it adopts the term", || rig.status(3).unwrap().term > old_term);
    assert_eq!(rig.status(3).unwrap().term, rig.status(2).unwrap().term);
}

#[test]
fn an_empty_disk_lends_no_vote() {
    let mut rig = rig_with_an_old_disk();
    fs::remove_dir_all(&rig.configs[&3].data_dir).unwrap();
    rig.cut(&[(1, 2), (1, 3)]);
    rig.start(3);
    rig.publish();
    assert_no_quorum(&rig, 2);
    assert_heals(&rig, "early fragile");
}

#[test]
fn a_mark_lets_a_restarted_node_serve_while_another_is_down() {
    let mut rig = Rig::grown(3, timing());
    rig.propose(1, "before");
    (1..=3).for_each(|node| rig.kill(node));
    (2..=3).for_each(|node| rig.start(node));
    assert_eq!(rig.read(2), "before");
}

#[test]
fn a_power_cut_heals_itself_even_with_one_disk_old_or_empty() {
    for is_empty in [false, true] {
        let mut rig = rig_with_an_old_disk();
        (1..=2).for_each(|node| rig.kill(node));
        (1..=3).for_each(|node| rig.clear_marks(node));
        if is_empty {
            fs::remove_dir_all(&rig.configs[&3].data_dir).unwrap();
        }
        (1..=3).for_each(|node| rig.start(node));
        assert_heals(&rig, "early fragile");
        assert!((1..=3).all(|node| rig.mark_path(node).exists()));
    }
}

/// All three nodes are stopped, and their disks have gone back to before "lost" and "later" were committed.
fn rig_with_three_old_disks() -> Rig {
    let mut rig = Rig::grown(3, timing());
    rig.propose(1, "early");
    (1..=3).for_each(|node| rig.await_state(node, "early"));
    (1..=3).for_each(|node| rig.back_up(node));
    rig.propose(1, "lost");
    rig.propose(1, "later");
    (1..=3).for_each(|node| rig.await_state(node, "early lost later"));
    (1..=3).for_each(|node| rig.kill(node));
    (1..=3).for_each(|node| rig.restore(node));
    rig
}

/// Starts the three nodes, waits until each has halted, and kills them.
#[track_caller]
fn assert_halts(rig: &mut Rig) {
    (1..=3).for_each(|node| rig.start(node));
    let has_halted = |node| rig.status(node).unwrap().halted.as_deref() == Some(multiraft::OLD_DISKS);
    until("all have halted, or one serves", || {
        (1..=3).all(has_halted) || (1..=3).any(|node| rig.leads(node))
    });
    assert!(rig.try_read(1, A_WHILE / 3).is_err());
    (1..=3).for_each(|node| rig.kill(node));
}

#[test]
fn disks_that_are_all_behind_their_marks_serve_nothing_until_the_operator_says_so() {
    let mut rig = rig_with_three_old_disks();
    assert_halts(&mut rig);
    (1..=3).for_each(|node| rig.restore(node));
    assert_halts(&mut rig);
    (1..=3).for_each(|node| rig.clear_marks(node));
    assert_halts(&mut rig);
    multiraft::force_sole_voter(&rig.configs[&1], GROUP).unwrap();
    (1..=3).for_each(|node| rig.start(node));
    assert_heals(&rig, "early");
}

#[test]
fn one_mark_that_knows_of_a_lost_commit_stops_old_disks_that_were_rebooted() {
    let mut rig = rig_with_three_old_disks();
    (2..=3).for_each(|node| rig.clear_marks(node));
    assert_halts(&mut rig);
}

#[test]
fn two_disks_that_are_behind_their_marks_catch_up_with_one_that_has_it_all() {
    let mut rig = Rig::grown(3, timing());
    (2..=3).for_each(|node| rig.back_up(node));
    rig.propose(1, "kept");
    (1..=3).for_each(|node| rig.await_state(node, "kept"));
    (1..=3).for_each(|node| rig.kill(node));
    (2..=3).for_each(|node| rig.restore(node));
    (1..=3).for_each(|node| rig.start(node));
    assert_heals(&rig, "kept");
}

/// Nodes 2 and 3 are stopped, and the log of node 1 ends in an entry that neither has.
fn strand_an_entry(rig: &mut Rig) {
    (2..=3).for_each(|node| rig.kill(node));
    until("an entry is stranded", || {
        let outcome = rig.try_propose(1, "stranded", Vec::new(), timing().tick);
        if matches!(outcome, Err(Error::Refused(_))) {
            rig.start(2);
            rig.read(1);
            rig.kill(2);
        }
        matches!(outcome, Err(Error::Unknown(_)))
    });
}

#[test]
fn one_old_disk_whose_mark_covers_an_uncommitted_entry_stops_nothing_even_if_the_others_reboot() {
    let mut rig = Rig::grown(3, timing());
    rig.propose(1, "early");
    (2..=3).for_each(|node| rig.await_state(node, "early"));
    rig.back_up(1);
    strand_an_entry(&mut rig);
    rig.stop(1);
    rig.restore(1);
    (2..=3).for_each(|node| rig.clear_marks(node));
    (1..=3).for_each(|node| rig.start(node));
    assert_heals(&rig, "early");
}

/// The leader's own answer set the position, and that unreplicated entry is then lost with the leader's disk.
#[test]
fn a_replica_asks_afresh_when_the_position_it_learnt_is_gone() {
    let mut rig = Rig::grown(3, timing());
    rig.propose(1, "early");
    (2..=3).for_each(|node| rig.await_state(node, "early"));
    strand_an_entry(&mut rig);
    rig.kill(1);
    rig.configs.get_mut(&1).unwrap().timing.tick = TIMEOUT;
    rig.clear_marks(3);
    (1..=3).for_each(|node| rig.start(node));
    assert_no_quorum(&rig, 2);
    rig.kill(1);
    fs::remove_dir_all(&rig.configs[&1].data_dir).unwrap();
    rig.configs.get_mut(&1).unwrap().timing = timing();
    rig.start(1);
    assert_heals(&rig, "early");
}

#[test]
fn an_old_disk_finds_a_group_whose_other_members_have_all_changed() {
    let mut rig = Rig::grown(5, timing());
    rig.back_up(3);
    rig.place(&[4, 5, 3]);
    until("the old replicas are gone", || (1..=2).all(|node| rig.status(node).is_none()));
    rig.propose(4, "moved");
    rig.kill(3);
    rig.restore(3);
    rig.start(3);
    rig.await_state(3, "moved");
    rig.await_voters(&[3, 4, 5]);
}

fn rig_with_the_founders_old_copy() -> Rig {
    let mut rig = Rig::new(3, timing());
    rig.start(1);
    rig.on(1, |host| async move { host.found(GROUP).await }).unwrap();
    rig.propose(1, "early");
    rig.back_up(1);
    (2..=3).for_each(|node| rig.start(node));
    rig.place(&[1, 2, 3]);
    rig.await_voters(&[1, 2, 3]);
    rig.propose(1, "grown");
    rig.kill(1);
    rig.restore(1);
    rig
}

#[test]
fn the_founders_old_copy_does_not_lead_alone() {
    let mut rig = rig_with_the_founders_old_copy();
    rig.cut(&[(1, 2), (1, 3)]);
    rig.start(1);
    assert_no_quorum(&rig, 1);
    assert_heals(&rig, "early grown");
}

#[test]
fn the_founders_old_copy_does_not_lead_alone_after_a_reboot_either() {
    let mut rig = rig_with_the_founders_old_copy();
    rig.clear_marks(1);
    rig.cut(&[(1, 2), (1, 3), (2, 3)]);
    rig.start(1);
    assert!(matches!(rig.try_propose(1, "forked", Vec::new(), 2 * A_WHILE), Err(Error::Refused(_))));
    // It now hears from the real voters, while they have no leader.
    rig.cut(&[(2, 3)]);
    rig.publish();
    assert_no_quorum(&rig, 2);
    assert_heals(&rig, "early grown");
}

#[test]
fn a_directory_from_before_the_group_grew_does_not_shrink_it() {
    let mut rig = Rig::grown(3, timing());
    rig.place(&[1]);
    std::thread::sleep(A_WHILE);
    assert_eq!(rig.status(1).unwrap().voters.len(), 3);
}

/// Node 4 has taken the place of 1, which was stopped and never heard of it. There is a copy of 3 from before.
fn rig_with_an_unaware_replica(source: Option<GroupId>) -> Rig {
    let mut rig = Rig::grown(5, timing());
    (rig.directory.source, rig.directory.settled) = (source, [GROUP].into());
    rig.publish();
    rig.propose(1, "early");
    rig.await_state(3, "early");
    rig.stop(3);
    rig.back_up(3);
    rig.start(3);
    rig.stop(1);
    rig.place(&[3, 2, 4]);
    rig.await_voters(&[2, 3, 4]);
    rig
}

/// Node 2 is replaced and deletes its replica. Then 3 goes back to its copy, and the first three nodes are stopped and
/// cut off from the group.
fn finish_the_move_and_restore(rig: &mut Rig) {
    rig.place(&[4, 5, 3]);
    until("the second replaced replica is gone", || rig.status(2).is_none());
    rig.propose(4, "moved");
    (2..=3).for_each(|node| rig.stop(node));
    rig.restore(3);
    rig.cut(&[(1, 4), (1, 5), (2, 4), (2, 5), (3, 4), (3, 5)]);
}

#[track_caller]
fn assert_the_old_members_elect_nobody(mut rig: Rig) {
    (1..=3).for_each(|node| rig.start(node));
    let outcome = rig.try_propose(3, "forked", Vec::new(), 2 * A_WHILE);
    assert!(matches!(outcome, Err(Error::Refused(_))), "{outcome:?}");
    rig.cut(&[]);
    rig.await_state(3, "early moved");
    rig.await_voters(&[3, 4, 5]);
    // A node that has left the cluster is told nothing more about the group.
    if rig.directory.removed.is_empty() {
        until("the removed replica deletes itself", || rig.status(1).is_none());
    }
}

#[test]
fn an_old_disk_beside_a_removed_replica_and_an_empty_disk_waits_for_a_fresh_directory() {
    let mut rig = rig_with_an_unaware_replica(None);
    finish_the_move_and_restore(&mut rig);
    fs::remove_dir_all(&rig.configs[&2].data_dir).unwrap();
    assert_the_old_members_elect_nobody(rig);
}

/// Without the wait, 1 would keep its replica, and elect a leader with the copy of 3 beside the empty disk of 2.
#[test]
fn the_directorys_source_replaces_no_second_voter_until_the_first_has_heard() {
    let mut rig = rig_with_an_unaware_replica(Some(GROUP));
    rig.place(&[4, 5, 3]);
    rig.await_state(5, "early");
    // What is awaited outlasts the leader that recorded it.
    rig.await_leader(4);
    std::thread::sleep(A_WHILE);
    let status = rig.status(4).unwrap();
    assert_eq!((status.voters, status.awaited), ([2, 3, 4].map(NodeId).into(), vec![NodeId(1)]));
    rig.start(1);
    rig.await_voters(&[3, 4, 5]);
    finish_the_move_and_restore(&mut rig);
    rig.stop(1);
    fs::remove_dir_all(&rig.configs[&2].data_dir).unwrap();
    assert_the_old_members_elect_nobody(rig);
}

#[test]
fn the_directorys_source_rebuilds_a_voter_in_place_while_another_is_awaited() {
    let mut rig = rig_with_an_unaware_replica(Some(GROUP));
    rig.kill(2);
    fs::remove_dir_all(&rig.configs[&2].data_dir).unwrap();
    rig.start(2);
    rig.await_voters(&[2, 3, 4]);
    until("only the stopped node is awaited", || rig.status(2).unwrap().awaited == [NodeId(1)]);
}

#[test]
fn a_damaged_replica_confirms_a_move_only_once_its_files_are_gone() {
    let mut rig = rig_with_an_unaware_replica(Some(GROUP));
    let files = rig.configs[&1].data_dir.join("groups").join(GROUP.0.to_string());
    assert!(files.join("meta").exists());
    fs::write(files.join("meta"), "misread for now").unwrap();
    until("the stopped node is awaited", || rig.status(2).unwrap().awaited == [NodeId(1)]);
    rig.start(1);
    // As when a node has read control. Without that it would keep its files, and be awaited.
    rig.publish();
    until("it has confirmed", || rig.status(2).unwrap().awaited.is_empty());
    assert!(!files.exists());
}

#[test]
fn a_damaged_replica_deletes_its_files_when_the_next_move_waits_for_that() {
    let mut rig = rig_with_an_unaware_replica(Some(GROUP));
    let files = rig.configs[&1].data_dir.join("groups").join(GROUP.0.to_string());
    fs::write(files.join("meta"), "damaged").unwrap();
    until("the stopped node is awaited", || rig.status(2).unwrap().awaited == [NodeId(1)]);
    rig.kill(2);
    rig.start(1);
    rig.place(&[3, 4, 5]);
    rig.await_voters(&[3, 4, 5]);
}

/// Node 2 is down while 4 takes the place of 3, so it still believes in the first three.
#[test]
fn the_directorys_source_replaces_no_voter_that_missed_the_last_move() {
    let mut rig = Rig::grown(5, timing());
    rig.kill(2);
    rig.place(&[1, 2, 4]);
    until("the first move is made", || rig.status(1).unwrap().voters == [1, 2, 4].map(NodeId));
    rig.place(&[1, 4, 5]);
    rig.await_state(5, "");
    std::thread::sleep(A_WHILE);
    assert_eq!(rig.status(1).unwrap().awaited, [NodeId(2)]);
    assert_eq!(rig.status(1).unwrap().voters, [1, 2, 4].map(NodeId));
    rig.start(2);
    rig.await_voters(&[1, 4, 5]);
}

/// The operator gave up node 1, and then ran it all the same.
#[test]
fn an_old_disk_beside_a_removed_replica_hears_of_the_move_from_the_node_that_deleted_its_own() {
    let mut rig = rig_with_an_unaware_replica(Some(GROUP));
    rig.directory.removed.insert(NodeId(1));
    finish_the_move_and_restore(&mut rig);
    assert_the_old_members_elect_nobody(rig);
}

#[test]
fn after_a_power_cut_a_settled_group_needs_a_fresh_directory_and_no_other_node() {
    let mut rig = Rig::grown(4, timing());
    (rig.directory.source, rig.directory.settled) = (None, [GROUP].into());
    rig.publish();
    rig.propose(1, "kept");
    (1..=4).for_each(|node| rig.stop(node));
    (1..=3).for_each(|node| rig.clear_marks(node));
    (1..=3).for_each(|node| rig.start(node));
    assert_no_quorum(&rig, 2);
    rig.publish();
    assert_heals(&rig, "kept");
}

#[test]
fn a_dead_voter_is_replaced_when_the_directory_says_so() {
    let mut rig = Rig::grown(4, timing());
    rig.propose(1, "before");
    rig.kill(1);
    rig.place(&[4, 2, 3]);
    rig.await_voters(&[2, 3, 4]);
    rig.await_leader(4);
    rig.start(1);
    until("the old replica deletes itself", || rig.status(1).is_none());
    rig.kill(2);
    assert_eq!(rig.read(1), "before");
}

#[test]
fn the_operator_can_force_a_survivor_to_carry_on_and_the_group_grows_back() {
    let mut rig = Rig::grown(4, timing());
    let index = rig.propose(1, "before");
    rig.await_state(3, "before");
    (1..=2).for_each(|node| rig.kill(node));
    assert_no_quorum(&rig, 3);
    assert!(multiraft::force_sole_voter(&rig.configs[&3], GROUP).is_err());
    rig.stop(3);
    assert_eq!(multiraft::stored_groups(&rig.configs[&3]).unwrap(), [GROUP]);
    assert_eq!(multiraft::force_sole_voter(&rig.configs[&3], GROUP).unwrap().last_index, index);
    rig.start(3);
    rig.propose(3, "forced");
    rig.start(2);
    rig.place(&[3, 2, 4]);
    rig.await_voters(&[2, 3, 4]);
    rig.await_state(2, "before forced");
}

#[test]
fn a_replaced_voter_stays_a_learner_until_every_voter_knows() {
    let mut rig = Rig::grown(4, timing());
    let before = rig.propose(1, "before");
    rig.kill(2);
    rig.place(&[1, 2, 4]);
    // The learner is added, the joint membership is entered and left, and the result is committed once more.
    until("four changes are committed", || rig.status(1).unwrap().applied >= before + 4);
    until("the swap is committed", || rig.status(1).unwrap().voters == [1, 2, 4].map(NodeId));
    let since = std::time::Instant::now();
    while since.elapsed() < A_WHILE / 3 {
        let index = rig.propose(1, "more");
        until("the replaced voter applies it", || {
            rig.status(3).is_some_and(|status| status.applied >= index)
        });
    }
    rig.start(2);
    until("it is dropped", || rig.status(3).is_none());
}

#[test]
fn a_sole_voter_without_its_mark_carries_on_only_when_the_operator_says_so() {
    let mut rig = Rig::new(1, timing());
    rig.start(1);
    rig.on(1, |host| async move { host.found(GROUP).await }).unwrap();
    rig.propose(1, "kept");
    rig.stop(1);
    rig.clear_marks(1);
    rig.start(1);
    assert_no_quorum(&rig, 1);
    assert!(rig.host(1).is_stranded(GROUP) && rig.host(1).healthy());
    rig.stop(1);
    multiraft::force_sole_voter(&rig.configs[&1], GROUP).unwrap();
    rig.start(1);
    assert_eq!(rig.read(1), "kept");
}
