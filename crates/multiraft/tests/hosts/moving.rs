//! A node that is started on another machine, and later on its first machine again.

use std::path::PathBuf;

use crate::rig::*;

/// Starts the stopped node 1 on a copy of its disk, with no marks. Returns its first machine's two folders.
fn move_away(rig: &mut Rig) -> (PathBuf, PathBuf) {
    rig.back_up(1);
    let [data_dir, mark_dir] = ["other-data", "other-marks"].map(|name| rig.root.path().join(name));
    let config = rig.configs.get_mut(&1).unwrap();
    let home = (
        std::mem::replace(&mut config.data_dir, data_dir),
        std::mem::replace(&mut config.mark_dir, mark_dir),
    );
    rig.restore(1);
    rig.start(1);
    home
}

/// Node 1 and `keeper` commit an entry, which `other` misses. Node 1 then comes home while `keeper` is down.
fn assert_nothing_is_lost(mut rig: Rig, home: (PathBuf, PathBuf), keeper: u32, other: u32) {
    rig.await_leader(1);
    rig.propose(1, "moved");
    rig.await_state(other, "moved");
    rig.kill(other);
    rig.propose(1, "fragile");
    [keeper, 1].into_iter().for_each(|node| rig.kill(node));
    let config = rig.configs.get_mut(&1).unwrap();
    (config.data_dir, config.mark_dir) = home;
    [1, other].into_iter().for_each(|node| rig.start(node));
    assert!(rig.try_read(other, 2 * A_WHILE).is_err(), "the old disk has helped to elect a leader");
    rig.start(keeper);
    assert_eq!(rig.read(other), "moved fragile");
    rig.await_state(1, "moved fragile");
}

#[test]
fn a_node_that_comes_home_to_its_old_disk_and_marks_lends_no_vote() {
    let mut rig = Rig::grown(3, timing());
    rig.stop(1);
    let home = move_away(&mut rig);
    assert_nothing_is_lost(rig, home, 2, 3);
}

#[test]
fn nor_does_it_lend_one_to_a_partner_that_has_rebooted_or_joined_since_it_left() {
    for other in [3, 4] {
        let mut rig = Rig::grown(4, timing());
        rig.stop(1);
        let home = move_away(&mut rig);
        rig.await_leader(1);
        rig.kill(3);
        rig.clear_marks(3);
        rig.start(3);
        rig.place(&[1, 2, other]);
        rig.await_voters(&[1, 2, other]);
        assert_nothing_is_lost(rig, home, 2, other);
    }
}

/// A release that knows no incarnations has written node 1's mark after a reboot, and node 3 has elected it.
#[test]
fn a_leader_that_one_follower_knows_to_be_superseded_is_told_so_and_recovers() {
    let mut rig = Rig::grown(3, timing());
    rig.kill(1);
    rig.clear_marks(1);
    rig.start(1);
    rig.await_leader(1);
    (1..=3).for_each(|node| rig.kill(node));
    for node in [1, 3] {
        std::fs::remove_file(rig.mark_path(node).with_extension("incarnations")).unwrap();
        rig.start(node);
    }
    rig.await_leader(1);
    rig.propose(1, "missed");
    rig.start(2);
    rig.await_state(2, "missed");
    rig.await_voters(&[1, 2, 3]);
}

/// The second machine can call the others, but has not got node 1's address.
#[test]
fn a_second_machine_that_nobody_can_call_does_not_depose_the_first_again_and_again() {
    let mut rig = Rig::grown(3, timing());
    rig.stop(1);
    let (data_dir, mark_dir) = move_away(&mut rig);
    rig.await_leader(1);
    let config = rig.configs[&1].clone();
    let (listen, witness_file) = ((config.listen.ip(), 0).into(), rig.root.path().join("old-witness"));
    let old = Config { data_dir, mark_dir, listen, witness_file, ..config };
    let _old = rig.runtime.block_on(Host::start(old, std::sync::Arc::new(crate::machine::Diaries))).unwrap();
    until("the first keeps its place", || {
        let since = std::time::Instant::now();
        while rig.status(1).is_some_and(|it| !it.recovering) && since.elapsed() < 2 * A_WHILE {
            std::thread::sleep(timing().tick / 10);
        }
        since.elapsed() >= 2 * A_WHILE
    });
    rig.kill(3);
    rig.propose(2, "on");
}
