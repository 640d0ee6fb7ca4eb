//! Checkpoints, deletion of the log, and snapshots.

use std::time::{Duration, Instant};

use crate::rig::*;

pub fn eager() -> Timing {
    Timing { checkpoint_interval: Duration::from_millis(200), ..timing() }
}

fn stores(rig: &Rig, node: u32, body: &[u8]) -> bool {
    let holds = |bytes: Vec<u8>| bytes.windows(body.len()).any(|window| window == body);
    files_under(&rig.configs[&node].data_dir).iter().any(|path| std::fs::read(path).is_ok_and(holds))
}

#[test]
fn needed_entries_stay_and_the_rest_leave_the_disk_after_traffic_stops() {
    let rig = Rig::grown(3, eager());
    rig.try_propose(1, "early", b"settled body".into(), TIMEOUT).unwrap();
    until("the settled entry is deleted", || (1..=3).all(|node| !stores(&rig, node, b"settled body")));
    let held = rig.try_propose(1, "hold", b"queued body".into(), TIMEOUT).unwrap();
    for _ in 0..3 {
        let index = rig.propose(1, "checkpoint");
        rig.await_checkpoint(2, index);
    }
    (1..=3).for_each(|node| assert_eq!(rig.entry(node, held).unwrap().unwrap().body, "queued body"));
    rig.propose(1, "release");
    until("the whole log is deleted", || (1..=3).all(|node| rig.status(node).unwrap().log_bytes == 0));
    until("its files are gone", || (1..=3).all(|node| !stores(&rig, node, b"queued body")));
    until("one checkpoint is left", || {
        std::fs::read_dir(rig.group_dir(1).join("checkpoints")).unwrap().count() == 1
    });
}

#[test]
fn a_dead_follower_does_not_pin_the_log_and_returns_by_snapshot() {
    let mut rig = Rig::grown(3, eager());
    rig.kill(3);
    let missed = rig.propose(1, "attach");
    until("the log is purged", || (1..=2).all(|node| rig.entry(node, missed).is_err()));
    let held = rig.try_propose(1, "hold", b"queued body".into(), TIMEOUT).unwrap();
    rig.propose(1, "checkpoint");
    rig.start(3);
    rig.await_state(3, "attach hold checkpoint");
    assert_eq!(rig.entry(3, held).unwrap().unwrap().body, "queued body");
    rig.kill(3);
    rig.start(3);
    rig.propose(3, "after");
    rig.await_state(3, "attach hold checkpoint after");
}

/// The leader restarts with no checkpoint, so its Raft does not know that the entries which made the group are committed.
#[test]
fn a_leader_that_restarts_with_entries_that_never_committed_returns_by_snapshot() {
    let mut rig = Rig::grown(3, timing());
    let shared = rig.propose(1, "shared");
    (2..=3).for_each(|node| rig.await_state(node, "shared"));
    rig.cut(&[(1, 2), (1, 3)]);
    rig.on(1, |host| async move {
        let entry = Entry { head: "alone".into(), body: Default::default() };
        futures::future::join_all((0..50).map(|_| host.propose(GROUP, entry.clone(), A_WHILE))).await
    });
    rig.kill(1);
    for node in 2..=3 {
        rig.stop(node);
        rig.configs.get_mut(&node).unwrap().timing = eager();
        rig.start(node);
    }
    rig.read(2);
    let missed = rig.propose(2, "missed");
    assert!(missed < shared + 50, "the snapshot must end among the entries that never committed");
    until("the log is purged", || (2..=3).all(|node| rig.entry(node, missed).is_err()));
    rig.cut(&[]);
    rig.start(1);
    rig.await_state(1, "shared missed");
    rig.propose(2, "after");
    rig.await_state(1, "shared missed after");
}

#[test]
fn checkpoints_are_thinned_during_a_backlog() {
    let mut rig = Rig::new(1, timing());
    rig.start(1);
    rig.on(1, |host| async move { host.found(GROUP).await }).unwrap();
    let held = rig.propose(1, "hold");
    let checkpoints = rig.group_dir(1).join("checkpoints");
    for _ in 0..40 {
        let index = rig.propose(1, "checkpoint");
        rig.await_checkpoint(1, index);
    }
    until("few are kept", || std::fs::read_dir(&checkpoints).unwrap().count() <= 32);
    rig.kill(1);
    rig.start(1);
    assert_eq!(rig.entry(1, held).unwrap().unwrap().head, "hold");
}

#[test]
fn a_lagging_follower_does_not_hold_a_large_log() {
    let mut rig =
        Rig::grown(3, Timing { checkpoint_bytes: 10_000, checkpoint_interval: 10 * TIMEOUT, ..timing() });
    rig.kill(3);
    let missed = rig.try_propose(1, "large", vec![1; 100_000], TIMEOUT).unwrap();
    until("the log is purged", || rig.entry(1, missed).is_err());
}

#[test]
#[ignore = "a measurement that writes 6 GB: run it with --nocapture"]
fn a_backlog_is_restarted_read_back_and_copied_to_a_new_replica() {
    const ENTRIES: u64 = 4000;
    const BODY_BYTES: usize = 500_000;
    let rate = |since: Instant| ENTRIES as f64 * BODY_BYTES as f64 / 1e6 / since.elapsed().as_secs_f64();
    let mut rig = Rig::grown(3, Timing::default());
    rig.kill(3);
    rig.propose(1, "hold");
    let propose = |number: u64| rig.try_propose(1, "bulk", vec![number as u8; BODY_BYTES], TIMEOUT).unwrap();
    let indexes: Vec<u64> = (0..ENTRIES).map(propose).collect();
    rig.kill(1);
    let started = Instant::now();
    rig.start(1);
    println!("restart: {:.0?}", started.elapsed());
    let heads = rig.read(1);
    rig.await_state(1, &heads);
    let started = Instant::now();
    for (number, index) in indexes.into_iter().enumerate() {
        assert_eq!(rig.entry(1, index).unwrap().unwrap().body[BODY_BYTES - 1], number as u8);
    }
    println!("reading one entry at a time: {:.0} MB/s", rate(started));
    let started = Instant::now();
    rig.start(3);
    rig.await_state(3, &heads);
    println!("catching up: {:.0} MB/s", rate(started));
}

#[test]
fn a_large_state_is_not_saved_again_for_a_little_log_unless_that_holds_a_body_or_the_disk_is_short() {
    let mut rig = Rig::new(1, eager());
    rig.start(1);
    rig.on(1, |host| async move { host.found(GROUP).await }).unwrap();
    rig.place(&[1]);
    (0..17).for_each(|_| _ = rig.propose(1, &"x".repeat(1 << 20)));
    // A body has the state saved.
    let save = || {
        let index = rig.try_propose(1, "with", b"a body".into(), TIMEOUT).unwrap();
        rig.await_checkpoint(1, index);
        until("the body is deleted", || !stores(&rig, 1, b"a body"));
    };
    (0..2).for_each(|_| save());
    let index = rig.propose(1, "little");
    std::thread::sleep(25 * eager().checkpoint_interval);
    assert!(!rig.group_dir(1).join("checkpoints").join(index.to_string()).exists());
    save();
    let index = rig.propose(1, "little");
    rig.host(1).keep_reserve(1 << 60, |_, _| None);
    rig.await_checkpoint(1, index);
}

#[test]
fn the_checkpoint_before_the_logs_new_start_is_deleted_without_waiting_for_the_next_check() {
    // The next check would be at least five ticks later.
    const TICK: Duration = Duration::from_secs(1);
    let mut rig = Rig::new(1, Timing { tick: TICK, ..timing() });
    rig.start(1);
    rig.on(1, |host| async move { host.found(GROUP).await }).unwrap();
    rig.place(&[1]);
    let count = || std::fs::read_dir(rig.group_dir(1).join("checkpoints")).unwrap().count();
    let goes_soon = || {
        rig.await_checkpoint(1, rig.propose(1, "checkpoint"));
        let taken = Instant::now();
        until("one checkpoint is left", || count() == 1);
        taken.elapsed() < 4 * TICK
    };
    goes_soon();
    // A disk that stalls for a tick makes one late.
    let late = (0..10).filter(|_| !goes_soon()).count();
    assert!(late <= 2, "{late} of 10 waited");
}

#[test]
fn the_reserve_has_room_for_a_snapshot_of_the_sources_files() {
    let mut rig = Rig::new(1, timing());
    rig.start(1);
    rig.on(1, |host| async move { host.found(GROUP).await }).unwrap();
    rig.place(&[1]);
    // Nothing else that follows the log or the state comes near the file's size.
    let wanted = rig.host(1).reserve_bytes() + 3 * crate::machine::FILE_BYTES as u64 / 2;
    ["attach", "checkpoint"].into_iter().for_each(|head| _ = rig.propose(1, head));
    until("the reserve has grown", || rig.host(1).reserve_bytes() >= wanted);
}

#[test]
fn so_has_that_of_a_node_that_does_not_hold_the_source_yet() {
    let mut rig = Rig::new(2, timing());
    rig.start(1);
    rig.start(2);
    rig.on(1, |host| async move { host.found(GROUP).await }).unwrap();
    rig.place(&[1]);
    let wanted = |node| rig.host(node).reserve_bytes() + crate::machine::FILE_BYTES as u64;
    let (at_voter, at_spare) = (wanted(1), wanted(2));
    ["attach", "checkpoint"].into_iter().for_each(|head| _ = rig.propose(1, head));
    until("the voter's reserve has grown", || rig.host(1).reserve_bytes() >= at_voter);
    // Control's leader asks every member for the time.
    until("the spare answers", || {
        rig.on(1, |host| async move { host.clock_of(NodeId(2), TIMEOUT).await }).is_ok()
    });
    std::thread::sleep(A_WHILE);
    assert!(rig.host(2).reserve_bytes() >= at_spare, "the spare keeps no room");
}
