//! Old copies of every disk, on machines that have rebooted.

use std::fs;
use std::time::Duration;

use crate::rig::*;

/// Three running nodes, each with a backup that holds "old".
fn backed_up(nodes: u32, timing: Timing) -> Rig {
    let mut rig = Rig::grown(nodes, timing);
    // Otherwise a recovery would wait for the nodes that have no replica.
    rig.directory.settled.insert(GROUP);
    rig.publish();
    rig.propose(1, "old");
    (1..=3).for_each(|node| rig.await_state(node, "old"));
    (1..=3).for_each(|node| rig.stop(node));
    (1..=3).for_each(|node| rig.back_up(node));
    (1..=3).for_each(|node| rig.start(node));
    rig.await_leader(1);
    rig
}

/// Restores the three stopped nodes, and boots them.
fn boot_from_backups(rig: &mut Rig) {
    for node in 1..=3 {
        rig.restore(node);
        rig.clear_marks(node);
    }
    (1..=3).for_each(|node| rig.start(node));
}

#[track_caller]
fn assert_halts(rig: &Rig) {
    let halts = |node| rig.status(node).unwrap().halted.as_deref() == Some(multiraft::OLD_DISKS);
    until("it is decided", || (1..=3).all(halts) || (1..=3).any(|node| rig.leads(node)));
    assert!((1..=3).all(halts), "the past is served");
}

#[test]
fn they_serve_nothing_after_a_crash_that_follows_an_irrevocable_entry_until_the_operator_says_so() {
    let mut rig = backed_up(3, timing());
    rig.propose(1, "publish");
    (1..=3).for_each(|node| rig.kill(node));
    boot_from_backups(&mut rig);
    assert_halts(&rig);
    rig.stop(1);
    multiraft::force_sole_voter(&rig.configs[&1], GROUP).unwrap();
    rig.start(1);
    rig.await_leader(1);
    rig.propose(1, "anew");
    (1..=3).for_each(|node| rig.await_state(node, "old anew"));
    rig.await_voters(&[1, 2, 3]);
    (1..=3).for_each(|node| rig.stop(node));
    (1..=3).for_each(|node| rig.clear_marks(node));
    (1..=3).for_each(|node| rig.start(node));
    assert_eq!(rig.read(1), "old anew");
}

#[test]
fn nor_after_any_other_entry_and_a_stop_or_a_few_seconds() {
    for is_stopped in [true, false] {
        let mut rig = backed_up(3, timing());
        let witness = |rig: &Rig| fs::read(&rig.configs[&1].witness_file).unwrap();
        let before = witness(&rig);
        rig.propose(1, "new");
        until("the witness is written", || is_stopped || witness(&rig) != before);
        (1..=3).for_each(|node| if is_stopped { rig.stop(node) } else { rig.kill(node) });
        boot_from_backups(&mut rig);
        assert_halts(&rig);
    }
}

#[test]
fn nor_do_those_of_a_groups_former_voters() {
    let mut rig = backed_up(6, timing());
    rig.directory.settled.clear();
    rig.place(&[4, 5, 6]);
    rig.await_voters(&[4, 5, 6]);
    until("the old replicas are gone", || (1..=3).all(|node| rig.status(node).is_none()));
    (1..=6).for_each(|node| rig.kill(node));
    boot_from_backups(&mut rig);
    assert_halts(&rig);
}

#[test]
fn an_old_witness_or_none_accuses_no_disk() {
    let mut rig = backed_up(3, timing());
    let old = fs::read(&rig.configs[&1].witness_file).unwrap();
    rig.propose(1, "publish");
    (1..=3).for_each(|node| rig.stop(node));
    fs::write(&rig.configs[&1].witness_file, old).unwrap();
    fs::remove_file(&rig.configs[&2].witness_file).unwrap();
    flip_byte(&rig.configs[&3].witness_file, 9);
    (1..=3).for_each(|node| rig.clear_marks(node));
    (1..=3).for_each(|node| rig.start(node));
    assert_eq!(rig.read(1), "old publish");
}

/// No node keeps anything that tells this from a power cut at the time of the backups. Only the other operator can.
#[test]
fn old_copies_whose_witnesses_went_back_too_pass_for_a_power_cut() {
    let mut rig = backed_up(3, timing());
    rig.propose(1, "publish");
    (1..=3).for_each(|node| rig.stop(node));
    rig.configs.values().for_each(|config| fs::remove_file(&config.witness_file).unwrap());
    boot_from_backups(&mut rig);
    assert_eq!(rig.read(1), "old");
}

/// A witness is otherwise written only each 100 ticks. These are long, so that a crash comes first.
fn slow() -> Timing {
    Timing { tick: Duration::from_millis(400), ..timing() }
}

#[test]
fn nor_do_copies_of_stopped_nodes_however_soon_the_crash_follows() {
    let mut rig = backed_up(3, slow());
    rig.propose(1, "acknowledged");
    (1..=3).for_each(|node| rig.kill(node));
    boot_from_backups(&mut rig);
    assert_halts(&rig);
}

#[test]
fn a_torn_write_of_the_witness_leaves_the_one_before() {
    for slot in [0, 256 << 10] {
        let mut rig = backed_up(3, slow());
        ["first", "second"].into_iter().for_each(|head| _ = rig.propose(1, head));
        (1..=3).for_each(|node| rig.kill(node));
        flip_byte(&rig.configs[&1].witness_file, slot + 9);
        (2..=3).for_each(|node| fs::remove_file(&rig.configs[&node].witness_file).unwrap());
        boot_from_backups(&mut rig);
        assert_halts(&rig);
    }
}

#[test]
fn a_leader_whose_witness_hangs_acknowledges_nothing_and_hands_over() {
    let rig = Rig::grown(3, Timing { disk_timeout: Duration::from_secs(2), ..timing() });
    // Opening a pipe that nobody reads never returns.
    let pipe = rig.root.path().join("pipe");
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, rustix::fs::Mode::RWXU).unwrap();
    fs::rename(pipe, &rig.configs[&1].witness_file).unwrap();
    assert!(matches!(rig.try_propose(1, "unwitnessed", Vec::new(), TIMEOUT), Err(Error::Unknown(_))));
    until("another node leads", || !rig.host(1).healthy() && (rig.leads(2) || rig.leads(3)));
    rig.propose(2, "acknowledged");
}

/// These copies are of running nodes.
#[test]
fn nor_do_copies_that_lack_only_the_last_seconds_before_a_crash() {
    let mut rig = backed_up(3, slow());
    rig.propose(1, "copied");
    (1..=3).for_each(|node| rig.await_state(node, "old copied"));
    (1..=3).for_each(|node| rig.back_up(node));
    rig.propose(1, "acknowledged");
    (1..=3).for_each(|node| rig.kill(node));
    boot_from_backups(&mut rig);
    assert_halts(&rig);
}

#[test]
fn a_node_is_out_of_service_for_as_long_as_its_witness_fails() {
    let rig = Rig::grown(3, timing());
    // Nothing can be written through a link into a folder that is not there.
    let witness = &rig.configs[&1].witness_file;
    std::os::unix::fs::symlink("missing/witness", witness.with_extension("link")).unwrap();
    fs::rename(witness.with_extension("link"), witness).unwrap();
    assert!(matches!(rig.try_propose(1, "unwitnessed", Vec::new(), TIMEOUT), Err(Error::Unknown(_))));
    assert!(!rig.host(1).healthy());
    until("another node leads", || rig.leads(2) || rig.leads(3));
    rig.propose(2, "acknowledged");
    fs::remove_file(witness).unwrap();
    rig.await_leader(1);
    assert_eq!(rig.read(1), "unwitnessed acknowledged");
}

#[test]
fn two_old_copies_halt_for_the_witness_of_a_node_whose_disk_is_empty() {
    let mut rig = backed_up(3, timing());
    rig.propose(1, "acknowledged");
    (1..=3).for_each(|node| rig.kill(node));
    (2..=3).for_each(|node| fs::remove_file(&rig.configs[&node].witness_file).unwrap());
    fs::remove_dir_all(rig.root.path().join("backup-1/groups")).unwrap();
    boot_from_backups(&mut rig);
    let halts = |node| rig.status(node).unwrap().halted.as_deref() == Some(multiraft::OLD_DISKS);
    until("it is decided", || (2..=3).all(halts) || (2..=3).any(|node| rig.leads(node)));
    assert!((2..=3).all(halts), "the past is served");
}

#[test]
fn a_witness_that_has_moved_keeps_what_the_earlier_file_recorded() {
    let mut rig = backed_up(3, timing());
    rig.propose(1, "acknowledged");
    (1..=3).for_each(|node| rig.kill(node));
    for config in rig.configs.values_mut() {
        config.earlier_witness_file = Some(config.witness_file.clone());
        config.witness_file.set_extension("moved");
    }
    boot_from_backups(&mut rig);
    assert_halts(&rig);
}
