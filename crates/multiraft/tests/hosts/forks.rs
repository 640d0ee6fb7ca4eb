//! A machine is put back from a snapshot unnoticed, and its group goes on without entries that a third node has committed.

use std::path::PathBuf;

use multiraft::{Objection, Traces};

use crate::compaction::eager;
use crate::machine::Diaries;
use crate::overruled::force;
use crate::rig::*;

/// Node 1 commits "lost" with node 2, which then comes to a `stop`. Node 1 goes back to before that, with its marks and its witness,
/// and goes on with node 3, which has been down since before the snapshot. Also returns the term of the lost entry.
fn put_back(mut rig: Rig, stop: fn(&mut Rig, u32)) -> (Rig, u64) {
    rig.propose(1, "shared");
    rig.await_state(3, "shared");
    [3, 1].into_iter().for_each(|node| rig.kill(node));
    let files = outside_the_data(&rig);
    rig.back_up(1);
    // Only node 1 can be elected.
    rig.cut_calls(&[(2, 1), (3, 1)]);
    rig.start(1);
    rig.await_leader(1);
    rig.propose(1, "lost");
    rig.await_state(2, "shared lost");
    let term = rig.status(2).unwrap().term;
    stop(&mut rig, 2);
    rig.kill(1);
    go_back(&mut rig, files);
    (rig, term)
}

/// What node 1's marks and witness hold.
fn outside_the_data(rig: &Rig) -> Vec<(Vec<u8>, PathBuf)> {
    let Config { mark_dir, witness_file, .. } = rig.configs[&1].clone();
    let files = files_under(&mark_dir).into_iter().chain([witness_file]);
    files.map(|file| (std::fs::read(&file).unwrap(), file)).collect()
}

/// Puts those `files` and node 1's data back, and has it lead node 3.
fn go_back(rig: &mut Rig, files: Vec<(Vec<u8>, PathBuf)>) {
    rig.restore(1);
    files.into_iter().for_each(|(bytes, file)| std::fs::write(file, bytes).unwrap());
    [1, 3].into_iter().for_each(|node| rig.start(node));
    rig.await_leader(1);
    rig.cut(&[]);
}

/// The same, and the two then commit "since" in a later term.
fn forked(rig: Rig, stop: fn(&mut Rig, u32)) -> Rig {
    let (mut rig, term) = put_back(rig, stop);
    while rig.status(1).unwrap().term <= term {
        [1, 3].into_iter().for_each(|node| rig.kill(node));
        [1, 3].into_iter().for_each(|node| rig.start(node));
        rig.read(1);
    }
    rig.await_leader(1);
    rig.propose(1, "since");
    rig.await_state(3, "shared since");
    rig
}

#[track_caller]
fn await_halt(rig: &Rig, nodes: &[u32]) {
    let has_halted =
        |it: ReplicaStatus| it.recovering && it.halted.is_some_and(|why| why.contains("two histories"));
    until("the group halts", || nodes.iter().all(|&node| rig.status(node).is_some_and(has_halted)));
    assert!(rig.try_read(nodes[0], A_WHILE).is_err());
}

/// What `splitsum recover` does.
fn recover(rig: &mut Rig, node: u32) -> Option<Objection> {
    rig.stop(node);
    let (config, lost) =
        (&rig.configs[&node], rig.stopped().into_iter().filter(|&it| it != node).map(NodeId).collect());
    let survivors =
        rig.runtime.block_on(multiraft::ask_survivors(config, &Diaries, &[GROUP], &lost)).unwrap();
    let objection = survivors.objections.get(&GROUP).copied();
    if objection.is_none() {
        multiraft::force_beyond(config, GROUP, Traces::default(), &lost).unwrap();
    }
    rig.start(node);
    objection
}

#[track_caller]
fn assert_goes_on_from(rig: &mut Rig, node: u32, voters: &[u32], heads: &str) {
    assert_eq!(recover(rig, node), None);
    rig.await_voters(voters);
    rig.read(node);
    voters.iter().for_each(|&voter| rig.await_state(voter, heads));
}

#[test]
fn the_group_halts_when_the_node_with_the_lost_entries_is_back_and_can_go_on_from_those() {
    let mut rig = forked(Rig::grown(3, timing()), Rig::kill);
    rig.start(2);
    await_halt(&rig, &[1, 2, 3]);
    assert_goes_on_from(&mut rig, 2, &[1, 2, 3], "shared lost");
}

#[test]
fn it_halts_after_that_node_has_rebooted_and_can_go_on_from_the_other_history() {
    let mut rig = forked(Rig::grown(3, timing()), Rig::stop);
    rig.clear_marks(2);
    rig.start(2);
    await_halt(&rig, &[1, 2, 3]);
    assert_goes_on_from(&mut rig, 1, &[1, 2, 3], "shared since");
}

#[test]
fn neither_a_restart_nor_emptying_that_node_ends_the_halt() {
    let mut rig = forked(Rig::grown(3, timing()), Rig::kill);
    rig.start(2);
    await_halt(&rig, &[1, 2, 3]);
    until("it is recorded", || (1..=3).all(|node| rig.group_dir(node).join("fork").exists()));
    (1..=3).for_each(|node| rig.kill(node));
    std::fs::remove_dir_all(&rig.configs[&2].data_dir).unwrap();
    (1..=3).for_each(|node| rig.start(node));
    await_halt(&rig, &[1, 3]);
    assert_goes_on_from(&mut rig, 1, &[1, 2, 3], "shared since");
}

#[test]
fn it_halts_if_that_node_comes_back_with_only_its_witness() {
    let mut rig = forked(Rig::grown(3, timing()), Rig::stop);
    std::fs::remove_dir_all(&rig.configs[&2].data_dir).unwrap();
    rig.start(2);
    rig.publish();
    await_halt(&rig, &[1, 3]);
    assert_goes_on_from(&mut rig, 1, &[1, 2, 3], "shared since");
}

#[test]
fn a_snapshot_does_not_replace_the_lost_entries() {
    let mut rig = forked(Rig::grown(3, eager()), Rig::kill);
    let index = rig.propose(1, "attach");
    until("the log is purged", || [1, 3].iter().all(|&node| rig.entry(node, index).is_err()));
    rig.start(2);
    await_halt(&rig, &[1, 2, 3]);
    assert_goes_on_from(&mut rig, 2, &[1, 2, 3], "shared lost");
}

#[test]
fn they_are_not_deleted_after_the_group_has_moved_to_nodes_that_got_only_snapshots() {
    let mut rig = forked(Rig::grown(6, eager()), Rig::kill);
    let index = rig.propose(1, "attach");
    until("the log is purged", || [1, 3].iter().all(|&node| rig.entry(node, index).is_err()));
    rig.directory.source = None;
    rig.place(&[4, 5, 6]);
    rig.await_voters(&[4, 5, 6]);
    until("the others are gone", || [1, 3].iter().all(|&node| rig.status(node).is_none()));
    rig.start(2);
    rig.publish();
    await_halt(&rig, &[4, 5, 6, 2]);
    assert_eq!(recover(&mut rig, 2), None);
    (4..=6).for_each(|node| rig.await_state(node, "shared lost"));
}

/// Forces a stopped node, and has it commit in so many terms.
fn force_and_restart(rig: &mut Rig, node: u32, lost: &[u32], terms: u32) {
    force(rig, node, lost);
    for _ in 0..terms {
        rig.start(node);
        rig.propose(node, &format!("by-{node}"));
        rig.stop(node);
    }
}

/// Node 1 is forced, and goes on for a few terms. Node 2 is then forced without knowing of that, and commits more entries.
fn forced_apart() -> Rig {
    let mut rig = Rig::grown(3, timing());
    rig.propose(1, "shared");
    rig.await_state(2, "shared");
    (1..=3).for_each(|node| rig.stop(node));
    force_and_restart(&mut rig, 1, &[2, 3], 3);
    force(&rig, 2, &[1, 3]);
    rig.start(2);
    (0..20).for_each(|_| _ = rig.propose(2, "since"));
    std::fs::remove_dir_all(&rig.configs[&3].data_dir).unwrap();
    rig
}

#[test]
fn the_witness_of_a_node_that_was_forced_by_itself_halts_nothing() {
    let mut rig = forced_apart();
    std::fs::remove_dir_all(&rig.configs[&1].data_dir).unwrap();
    [1, 3].into_iter().for_each(|node| rig.start(node));
    rig.publish();
    rig.await_voters(&[1, 2, 3]);
    rig.await_state(1, &rig.read(2));
}

#[test]
fn nor_does_its_replica_once_that_is_given_up_though_both_were_forced_equally_often() {
    let mut rig = forced_apart();
    rig.stop(2);
    force_and_restart(&mut rig, 1, &[2, 3], 1);
    (1..=2).for_each(|node| rig.start(node));
    let why = || rig.status(2).and_then(|it| it.halted);
    until("node 2 finds node 1", || why().is_some_and(|why| why.contains("took node 1 for lost")));
    (1..=2).for_each(|node| rig.stop(node));
    force_and_restart(&mut rig, 2, &[1, 3], 8);
    (1..=3).for_each(|node| rig.start(node));
    rig.publish();
    rig.await_voters(&[1, 2, 3]);
    rig.await_state(1, &rig.read(2));
}

#[test]
fn a_group_that_was_once_forced_halts_for_the_witness_of_a_node_that_it_has_replaced() {
    let mut rig = Rig::new(4, timing());
    rig.start(1);
    rig.on(1, |host| async move { host.found(GROUP).await }).unwrap();
    rig.stop(1);
    force(&rig, 1, &[]);
    (1..=4).for_each(|node| rig.start(node));
    rig.place(&[1, 2, 3]);
    rig.await_voters(&[1, 2, 3]);
    rig.await_leader(1);
    let mut rig = forked(rig, Rig::stop);
    rig.directory.source = None;
    rig.place(&[1, 3, 4]);
    rig.await_voters(&[1, 3, 4]);
    std::fs::remove_dir_all(&rig.configs[&2].data_dir).unwrap();
    rig.start(2);
    rig.place(&[1, 2, 3]);
    await_halt(&rig, &[1, 3]);
}

/// Node 1 confirms one entry with node 2, in the term of its snapshot, and node 2 loses power at once. Node 1 goes back, and goes on
/// with node 3.
fn forked_just_before_a_power_cut() -> Rig {
    let mut rig = Rig::grown(3, timing());
    rig.propose(1, "shared");
    rig.await_state(3, "shared");
    [3, 1].into_iter().for_each(|node| rig.kill(node));
    rig.cut_calls(&[(2, 1), (3, 1)]);
    rig.start(1);
    rig.await_leader(1);
    rig.propose(1, "kept");
    rig.await_state(2, "shared kept");
    let pause = rig.pause(1);
    let files = outside_the_data(&rig);
    rig.back_up(1);
    drop(pause);
    rig.propose(1, "lost");
    [2, 1].into_iter().for_each(|node| rig.kill(node));
    rig.clear_marks(2);
    go_back(&mut rig, files);
    rig.propose(1, "since");
    rig.await_state(3, "shared kept since");
    rig
}

#[test]
fn nor_are_they_cut_off_on_a_follower_that_lost_power_right_after_the_first() {
    let mut rig = forked_just_before_a_power_cut();
    rig.start(2);
    until("it halts or follows", || {
        assert_ne!(rig.read_stale(2).as_deref(), Some("shared kept since"), "the lost entry is cut off");
        rig.status(2).is_some_and(|it| it.halted.is_some())
    });
    await_halt(&rig, &[1, 2, 3]);
    assert_goes_on_from(&mut rig, 2, &[1, 2, 3], "shared kept lost");
}

#[test]
fn the_group_halts_too_if_that_follower_has_also_lost_its_data() {
    let mut rig = forked_just_before_a_power_cut();
    std::fs::remove_dir_all(&rig.configs[&2].data_dir).unwrap();
    rig.start(2);
    rig.publish();
    await_halt(&rig, &[1, 3]);
}

/// Both histories would then give their entries the same names.
#[test]
fn nor_does_a_fork_go_unnoticed_if_one_leader_writes_both_histories_in_one_term() {
    for _ in 0..3 {
        let (mut rig, term) = put_back(Rig::grown(3, timing()), Rig::kill);
        assert_ne!(rig.status(1).unwrap().term, term);
        rig.propose(1, "since");
        rig.propose(1, "more");
        rig.start(2);
        await_halt(&rig, &[1, 2, 3]);
    }
}

/// To the leader, this is the same as being resumed from a snapshot after it had gone on with node 2.
#[test]
fn a_leader_that_has_stood_still_appends_nothing_more_in_its_term() {
    let mut rig = Rig::grown(3, timing());
    rig.kill(3);
    rig.propose(1, "shared");
    let term = rig.status(1).unwrap().term;
    let pause = rig.pause(1);
    rig.kill(2);
    rig.cut_calls(&[(3, 1)]);
    rig.start(3);
    std::thread::sleep(2 * A_WHILE);
    drop(pause);
    rig.read(1);
    rig.propose(1, "since");
    assert!(rig.status(1).unwrap().term > term);
}
