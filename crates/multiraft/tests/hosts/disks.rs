//! Disks that come back empty, damaged or torn, and disks that fail or hang.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use crate::rig::*;

pub fn identity_of(rig: &Rig, node: u32) -> Vec<u8> {
    fs::read(rig.mark_path(node)).unwrap()[..10].to_vec()
}

/// Shows that `node` is a working voter: the group commits with it and one other.
pub fn assert_votes(rig: &mut Rig, node: u32, heads: &str) {
    rig.await_state(node, heads);
    rig.await_voters(&[1, 2, 3]);
    rig.kill_and_fail_over(2, node);
    rig.propose(node, "proof");
}

#[test]
fn a_torn_tail_is_cut_off_and_the_replica_keeps_its_identity() {
    for grown in [Rig::grown, Rig::grown_unshared] {
        let mut rig = grown(3, timing());
        rig.propose(1, "kept");
        rig.await_state(3, "kept");
        rig.kill(3);
        let identity = identity_of(&rig, 3);
        let path = rig.newest_segment(3);
        fs::write(&path, [fs::read(&path).unwrap(), vec![0xab; 5000]].concat()).unwrap();
        rig.start(3);
        assert_votes(&mut rig, 3, "kept");
        assert_eq!(identity_of(&rig, 3), identity);
    }
}

#[test]
fn damage_to_a_synced_entry_has_the_replica_rebuilt_under_a_new_identity() {
    let mut rig = Rig::grown_unshared(3, timing());
    for heads in ["one", "one two", "one two three"] {
        rig.propose(1, heads.rsplit(' ').next().unwrap());
        rig.await_state(3, heads);
    }
    rig.kill(3);
    let identity = identity_of(&rig, 3);
    let path = rig.segments(3).pop().unwrap();
    flip_byte(&path, fs::metadata(&path).unwrap().len() as usize - 2 * 4096 + 45);
    rig.start(3);
    assert_votes(&mut rig, 3, "one two three");
    assert_ne!(identity_of(&rig, 3), identity);
}

#[test]
fn damage_to_a_synced_body_has_the_replica_rebuilt_with_or_without_the_shared_log() {
    for grown in [Rig::grown, Rig::grown_unshared] {
        let mut rig = grown(3, timing());
        for heads in ["one", "one two", "one two three"] {
            // The shared log never takes so large a body, so each is a batch of the replica's own segment.
            let head = heads.rsplit(' ').next().unwrap();
            rig.try_propose(1, head, head.repeat(400_000).into(), TIMEOUT).unwrap();
            rig.await_state(3, heads);
        }
        rig.kill(3);
        let identity = identity_of(&rig, 3);
        let path = rig.segments(3).pop().unwrap();
        flip_byte(
            &path,
            fs::read(&path).unwrap().windows(9).position(|bytes| bytes == b"twotwotwo").unwrap(),
        );
        rig.start(3);
        assert_votes(&mut rig, 3, "one two three");
        assert_ne!(identity_of(&rig, 3), identity);
    }
}

/// Node 3 is down, and needs a snapshot that has a file.
fn rig_with_a_snapshot_to_send() -> Rig {
    let mut rig = Rig::grown(3, crate::compaction::eager());
    rig.kill(3);
    let missed = rig.propose(1, "attach");
    (1..=2).for_each(|node| rig.await_state(node, "attach"));
    until("the log is purged", || (1..=2).all(|node| rig.entry(node, missed).is_err()));
    // From here on, no new checkpoint can become the snapshot.
    let held = rig.propose(1, "hold");
    rig.await_checkpoint(1, held);
    rig
}

fn damage_attachments(rig: &Rig, node: u32) {
    for path in files_under(&rig.group_dir(node)).iter().filter(|path| path.ends_with("attachment")) {
        // A checkpoint that is no longer needed may be deleted at any moment.
        if let Ok(file) = fs::File::options().write(true).open(path) {
            file.write_all_at(b"damage", 1 << 20).unwrap();
        }
    }
}

#[test]
fn a_snapshot_that_takes_long_to_verify_holds_up_no_other_groups() {
    const OTHER: GroupId = GroupId(8);
    let mut rig = rig_with_a_snapshot_to_send();
    let switches = [1, 2].map(|node| rig.group_dir(node).join("slow"));
    switches.iter().for_each(|switch| fs::write(switch, "").unwrap());
    rig.cut(&[(2, 3)]);
    rig.start(3);
    until("it is being verified", || rig.group_dir(1).join("verifying").exists());

    rig.on(1, |host| async move { host.found(OTHER).await }).unwrap();
    let entry = Entry { head: "other".into(), ..Entry::default() };
    rig.directory.groups.insert(OTHER, vec![NodeId(1)]);
    rig.publish();
    rig.on(1, |host| async move { host.propose(OTHER, entry, TIMEOUT).await }).unwrap();
    until("its log is purged", || rig.on(1, |host| async move { host.entry(OTHER, 0).await }).is_err());
    rig.directory.groups.insert(OTHER, [1, 2, 3].map(NodeId).into());
    rig.publish();
    let read = |host: Host| async move { host.read_stale(OTHER, Default::default()).await };
    until("the other group's snapshot is installed", || rig.on(2, read).is_ok_and(|it| it == "other"));
    switches.iter().for_each(|switch| fs::remove_file(switch).unwrap());
    rig.await_state(3, "attach hold");
}

#[test]
fn a_leader_whose_snapshot_is_damaged_is_rebuilt_and_the_follower_that_needed_it_is_not() {
    let mut rig = rig_with_a_snapshot_to_send();
    let identities = [1, 3].map(|node| identity_of(&rig, node));
    damage_attachments(&rig, 1);
    // Whoever leads just now, only node 1 can send the snapshot.
    rig.cut(&[(2, 3)]);
    rig.start(3);
    until("the sender stops", || rig.status(1).unwrap().recovering);
    rig.cut(&[]);
    rig.await_state(3, "attach hold");
    rig.await_state(1, "attach hold");
    rig.await_voters(&[1, 2, 3]);
    assert_eq!(identity_of(&rig, 3), identities[1]);
    assert_ne!(identity_of(&rig, 1), identities[0]);
}

/// Only nodes 1 and 3 have the committed entry "fragile", and 3 has it in the shared log, which is then damaged.
#[test]
fn damage_to_the_shared_log_makes_a_replica_an_old_copy_that_keeps_its_identity_and_lends_no_vote() {
    let mut rig = Rig::grown(3, timing());
    rig.cut(&[(1, 2)]);
    rig.try_propose(1, "fragile", b"a fragile body".into(), TIMEOUT).unwrap();
    rig.propose(1, "later");
    rig.kill(3);
    let identity = identity_of(&rig, 3);
    let path = files_under(&rig.configs[&3].data_dir.join("shared/log")).pop().unwrap();
    flip_byte(&path, fs::read(&path).unwrap().windows(9).position(|bytes| bytes == b"a fragile").unwrap());
    rig.cut(&[(1, 2), (1, 3)]);
    rig.start(3);
    assert!(rig.try_read(2, A_WHILE).is_err());
    rig.cut(&[]);
    assert_votes(&mut rig, 3, "fragile later");
    assert_eq!(identity_of(&rig, 3), identity);
}

#[test]
fn an_empty_disk_is_filled_under_a_new_identity() {
    let mut rig = Rig::grown(3, timing());
    rig.propose(1, "kept");
    rig.kill(1);
    let identity = identity_of(&rig, 1);
    fs::remove_dir_all(&rig.configs[&1].data_dir).unwrap();
    rig.start(1);
    assert_votes(&mut rig, 1, "kept");
    assert_ne!(identity_of(&rig, 1), identity);
}

#[test]
fn damage_in_an_old_segment_is_found_when_it_is_read() {
    let mut rig = Rig::grown(3, timing());
    let held = rig.try_propose(1, "hold", b"queued body".into(), TIMEOUT).unwrap();
    let index = rig.propose(1, "checkpoint");
    rig.await_checkpoint(3, index);
    rig.propose(1, "last");
    rig.await_state(3, "hold checkpoint last");
    let identity = identity_of(&rig, 3);
    let path = rig.segments(3).remove(0);
    flip_byte(&path, fs::read(&path).unwrap().windows(6).position(|bytes| bytes == b"queued").unwrap());
    assert!(rig.entry(3, held).is_err());
    until("it is rebuilt", || rig.entry(3, held).is_ok());
    assert_eq!(rig.entry(3, held).unwrap().unwrap().body, "queued body");
    assert_votes(&mut rig, 3, "hold checkpoint last");
    assert_ne!(identity_of(&rig, 3), identity);
}

#[test]
fn a_damaged_vote_or_checkpoint_has_the_replica_rebuilt() {
    let mut rig = Rig::grown(3, timing());
    rig.propose(1, "attach");
    for name in ["meta", "manifest", "state", "attachment"] {
        let index = rig.propose(1, "checkpoint");
        rig.await_checkpoint(3, index);
        rig.await_voters(&[1, 2, 3]);
        rig.kill(3);
        let identity = identity_of(&rig, 3);
        files_under(&rig.group_dir(3))
            .iter()
            .filter(|path| path.ends_with(name))
            .for_each(|path| flip_byte(path, 9));
        rig.start(3);
        rig.await_state(3, &rig.read(1));
        assert_ne!(identity_of(&rig, 3), identity, "{name}");
    }
}

#[test]
fn damaged_files_stay_while_no_quorum_can_replace_them() {
    let mut rig = Rig::grown(3, timing());
    rig.propose(1, "kept");
    let identity = identity_of(&rig, 3);
    (2..=3).for_each(|node| rig.kill(node));
    flip_byte(&rig.group_dir(3).join("meta"), 9);
    rig.start(3);
    assert!(rig.try_propose(3, "lost", Vec::new(), A_WHILE).is_err());
    flip_byte(&rig.group_dir(3).join("meta"), 9);
    rig.kill(3);
    rig.start(3);
    until("it recovers, as it has said that it is empty", || {
        rig.status(3).is_some_and(|it| it.waits_for == [NodeId(2)])
    });
    rig.start(2);
    rig.await_voters(&[1, 2, 3]);
    rig.kill(2);
    assert!(rig.read(3).starts_with("kept"));
    assert_eq!(identity_of(&rig, 3), identity);
}

#[test]
fn a_leader_whose_disk_hangs_leaves_service_and_returns_with_the_disk() {
    let rig = Rig::grown(3, Timing { disk_timeout: Duration::from_secs(1), ..timing() });
    let release = rig.hang_log(1);
    rig.propose(1, "checkpoint");
    until("the node is out of service", || !rig.host(1).healthy());
    until("another leads", || rig.leads(2) || rig.leads(3));
    rig.propose(1, "during");
    release();
    rig.await_leader(1);
    assert!(rig.host(1).healthy());
    assert_eq!(rig.read_stale(1).unwrap(), "checkpoint during");
}

#[test]
fn a_leader_whose_writes_fail_leaves_service_and_returns_as_itself() {
    let rig = Rig::grown(3, timing());
    let identity = identity_of(&rig, 1);
    let scratch = rig.configs[&1].data_dir.join("scratch");
    // With a file in this directory's place, nothing new can be made on the disk.
    fs::remove_dir_all(&scratch).unwrap();
    fs::write(&scratch, "").unwrap();
    _ = rig.try_propose(2, "checkpoint", Vec::new(), A_WHILE);
    until("the node is out of service", || !rig.host(1).healthy());
    until("another leads", || rig.leads(2) || rig.leads(3));
    rig.propose(1, "during");
    assert!(!rig.host(1).healthy());
    fs::remove_file(&scratch).unwrap();
    fs::create_dir(&scratch).unwrap();
    rig.await_leader(1);
    assert_eq!(rig.read_stale(1).unwrap(), "checkpoint during");
    assert_eq!(identity_of(&rig, 1), identity);
}

fn small_disk() -> tempfile::TempDir {
    let Some(small) = std::env::var_os("SPLITSUM_SMALL_DISK") else { panic!("set SPLITSUM_SMALL_DISK") };
    tempfile::tempdir_in(small).unwrap()
}

/// Returns the file that takes all the room.
fn fill(small: &tempfile::TempDir) -> std::path::PathBuf {
    let ballast = small.path().join("ballast");
    assert_eq!(fs::write(&ballast, vec![1; 100 << 20]).unwrap_err().kind(), std::io::ErrorKind::StorageFull);
    ballast
}

fn rig_with_a_small_disk(timing: Timing) -> (Rig, tempfile::TempDir) {
    let small = small_disk();
    let mut rig = Rig::grown(3, timing);
    rig.kill(1);
    rig.back_up(1);
    rig.configs.get_mut(&1).unwrap().data_dir = small.path().join("data");
    rig.restore(1);
    rig.start(1);
    rig.await_leader(1);
    (rig, small)
}

#[test]
#[ignore = "fills the filesystem that SPLITSUM_SMALL_DISK names, which must be of 64 MB; run it alone"]
fn a_leader_whose_disk_fills_leaves_service_and_returns_when_there_is_room() {
    let (rig, small) = rig_with_a_small_disk(timing());
    let identity = identity_of(&rig, 1);
    let ballast = fill(&small);
    _ = rig.try_propose(1, "racing", vec![1; 1 << 20], A_WHILE);
    until("another leads", || rig.leads(2) || rig.leads(3));
    rig.propose(1, "during");
    assert!(!rig.host(1).healthy());
    fs::remove_file(ballast).unwrap();
    rig.await_leader(1);
    assert!(rig.read_stale(1).unwrap().ends_with("during"));
    assert_eq!(identity_of(&rig, 1), identity);
}

#[test]
#[ignore = "fills the filesystem that SPLITSUM_SMALL_DISK names, which must be of 64 MB; run it alone"]
fn two_sound_nodes_recover_from_a_power_cut_beside_one_whose_disk_has_not_a_byte_free() {
    let (mut rig, small) = rig_with_a_small_disk(timing());
    let identity = identity_of(&rig, 1);
    rig.propose(1, "before");
    (1..=3).for_each(|node| rig.await_state(node, "before"));
    (1..=3).for_each(|node| rig.kill(node));
    (1..=3).for_each(|node| rig.clear_marks(node));
    let ballast = fill(&small);
    (1..=3).for_each(|node| rig.start(node));
    rig.propose(2, "during");
    fs::remove_file(ballast).unwrap();
    assert_votes(&mut rig, 1, "before during");
    assert_eq!(identity_of(&rig, 1), identity);
}

#[test]
#[ignore = "fills the filesystem that SPLITSUM_SMALL_DISK names, which must be of 64 MB; run it alone"]
fn a_node_whose_marks_have_no_more_room_answers_a_partner_that_has_rebooted() {
    let (mut rig, small) = (Rig::grown(3, timing()), small_disk());
    rig.stop(3);
    rig.configs.get_mut(&3).unwrap().mark_dir = small.path().join("marks");
    rig.start(3);
    rig.await_voters(&[1, 2, 3]);
    fill(&small);
    rig.kill(2);
    rig.clear_marks(2);
    rig.start(2);
    rig.await_voters(&[1, 2, 3]);
    assert!(rig.host(3).healthy() && rig.mark_path(3).exists());
}

#[test]
#[ignore = "fills the filesystem that SPLITSUM_SMALL_DISK names, which must be of 64 MB; run it alone"]
fn a_disk_that_the_log_fills_frees_itself_once_the_log_is_settled() {
    let (rig, _small) =
        rig_with_a_small_disk(Timing { checkpoint_bytes: 1 << 20, ..crate::compaction::eager() });
    rig.propose(1, "hold");
    for _ in 0..80 {
        _ = rig.try_propose(2, "bulk", vec![1; 1 << 20], TIMEOUT);
        std::thread::sleep(timing().tick);
    }
    assert!(!rig.host(1).healthy());
    rig.propose(2, "release");
    rig.await_leader(1);
    assert!(rig.host(1).healthy());
    assert_eq!(rig.read_stale(1).unwrap(), rig.read(2));
}

#[test]
#[ignore = "fills the filesystem that SPLITSUM_SMALL_DISK names, which must be of 64 MB; run it alone"]
fn a_damaged_replica_whose_own_log_fills_the_disk_is_rebuilt() {
    let (mut rig, _small) =
        rig_with_a_small_disk(Timing { checkpoint_bytes: 1 << 20, ..crate::compaction::eager() });
    rig.propose(1, "hold");
    until("the disk is full", || {
        _ = rig.try_propose(2, "bulk", vec![1; 1 << 20], TIMEOUT);
        std::thread::sleep(timing().tick);
        !rig.host(1).healthy()
    });
    rig.kill_and_fail_over(1, 2);
    let identity = identity_of(&rig, 1);
    flip_byte(&rig.group_dir(1).join("meta"), 9);
    rig.propose(2, "release");
    rig.start(1);
    rig.await_leader(1);
    assert_eq!(rig.read_stale(1).unwrap(), rig.read(2));
    assert_ne!(identity_of(&rig, 1), identity);
}

#[test]
#[ignore = "fills the filesystem that SPLITSUM_SMALL_DISK names, which must be of 64 MB; run it alone"]
fn a_replica_with_an_unreadable_file_is_deleted_from_a_disk_that_has_not_a_byte_free() {
    let (mut rig, small) = rig_with_a_small_disk(timing());
    rig.propose(1, "kept");
    rig.kill(1);
    crate::sick_disks::make_unreadable(&rig.group_dir(1).join("meta"));
    let ballast = fill(&small);
    rig.start(1);
    until("it is deleted", || !rig.group_dir(1).exists());
    fs::remove_file(ballast).unwrap();
    assert_votes(&mut rig, 1, "kept");
}

#[test]
#[ignore = "fills the filesystem that SPLITSUM_SMALL_DISK names, which must be of 64 MB; run it alone"]
fn two_sound_nodes_recover_from_a_power_cut_even_if_the_full_ones_log_is_the_longest() {
    let (rig, _small, _) = restart_beside_the_longest_log_on_a_full_disk(|_| {});
    rig.try_propose(2, "during", Vec::new(), TIMEOUT).expect("the sound nodes wait");
}

#[test]
#[ignore = "fills the filesystem that SPLITSUM_SMALL_DISK names, which must be of 64 MB; run it alone"]
fn inherited_replicas_recover_beside_a_full_disk_and_serve_once_it_has_room_to_be_compared() {
    let (rig, _small, ballast) = restart_beside_the_longest_log_on_a_full_disk(|config| {
        multiraft::rewrite_as_last_release(config, GROUP).unwrap()
    });
    until("the sound nodes have a leader", || rig.status(2).unwrap().leader.is_some());
    assert!(rig.try_read(2, A_WHILE).is_err());
    fs::remove_file(ballast).unwrap();
    rig.propose(2, "after");
}

/// Only node 1 has the last entry, and the others cannot tell that they never acknowledged it.
fn restart_beside_the_longest_log_on_a_full_disk(
    while_off: fn(&Config),
) -> (Rig, tempfile::TempDir, std::path::PathBuf) {
    let (mut rig, small) = rig_with_a_small_disk(timing());
    let appended = |rig: &Rig| rig.host(1).appended().entries;
    until("the leader alone has an entry", || {
        rig.cut(&[]);
        rig.await_leader(1);
        rig.propose(1, "before");
        let before = appended(&rig);
        rig.cut(&[(1, 2), (1, 3), (2, 3)]);
        _ = rig.try_propose(1, "alone", Vec::new(), A_WHILE);
        appended(&rig) > before
    });
    (1..=3).for_each(|node| rig.kill(node));
    rig.configs.values().for_each(while_off);
    (1..=3).for_each(|node| rig.clear_marks(node));
    rig.cut(&[]);
    let ballast = fill(&small);
    (1..=3).for_each(|node| rig.start(node));
    (rig, small, ballast)
}

/// Node 2 has an entry of an earlier term in the place of several loans' worth that only nodes 1 and 3 have. Node 3 is then restored
/// from an old copy, so only the full node can show what was committed.
#[test]
#[ignore = "fills the filesystem that SPLITSUM_SMALL_DISK names, which must be of 64 MB; run it alone"]
fn entries_that_are_borrowed_from_a_full_node_replace_those_that_were_never_committed() {
    let (mut rig, small) = rig_with_a_small_disk(timing());
    rig.place(&[2, 1, 3]);
    until("node 2 alone has an entry", || {
        rig.cut(&[]);
        rig.await_leader(2);
        rig.propose(2, "before");
        let before = rig.host(2).appended().entries;
        rig.cut(&[(1, 2), (2, 3)]);
        _ = rig.try_propose(2, "cut", Vec::new(), A_WHILE);
        rig.host(2).appended().entries > before
    });
    rig.kill(2);
    rig.stop(3);
    rig.back_up(3);
    rig.start(3);
    (0..3).for_each(|_| _ = rig.try_propose(1, "bulk", vec![1; 3 << 20], TIMEOUT).unwrap());
    [1, 3].into_iter().for_each(|node| rig.kill(node));
    rig.restore(3);
    (1..=3).for_each(|node| rig.clear_marks(node));
    rig.cut(&[]);
    fill(&small);
    (1..=3).for_each(|node| rig.start(node));
    rig.propose(2, "during");
    until("both have it", || {
        (2..=3).all(|node| rig.read_stale(node).is_some_and(|it| it.ends_with("during")))
    });
    (2..=3).for_each(|node| assert!(rig.read_stale(node).unwrap().ends_with("before bulk bulk bulk during")));
}

#[test]
#[ignore = "fills the filesystem that SPLITSUM_SMALL_DISK names, which must be of 64 MB; run it alone"]
fn more_entries_than_fit_in_a_frame_are_borrowed_from_a_full_node() {
    let (mut rig, small) = rig_with_a_small_disk(timing());
    rig.kill(2);
    rig.stop(3);
    rig.back_up(3);
    rig.start(3);
    rig.read(1);
    for _ in 0..30 {
        rig.on(1, |host| async move {
            let propose = |_| host.propose(GROUP, Entry { head: "small".into(), body: "".into() }, TIMEOUT);
            futures::future::try_join_all((0..100).map(propose)).await.unwrap();
        });
    }
    [1, 3].into_iter().for_each(|node| rig.kill(node));
    rig.restore(3);
    (1..=3).for_each(|node| rig.clear_marks(node));
    fill(&small);
    (1..=3).for_each(|node| rig.start(node));
    assert_eq!(rig.read(2).matches("small").count(), 3000);
}

#[test]
#[ignore = "fills the filesystem that SPLITSUM_SMALL_DISK names, which must be of 64 MB; run it alone"]
fn an_excused_voter_is_recalled_for_one_that_is_too_full_to_recover() {
    assert_a_full_voter_makes_way(true);
}

#[test]
#[ignore = "fills the filesystem that SPLITSUM_SMALL_DISK names, which must be of 64 MB; run it alone"]
fn an_excused_voter_is_recalled_for_one_that_fills_up_while_it_runs() {
    assert_a_full_voter_makes_way(false);
}

fn assert_a_full_voter_makes_way(loses_power: bool) {
    let (mut rig, small) =
        rig_with_a_small_disk(Timing { excuse_after: Some(Duration::from_secs(1)), ..timing() });
    rig.kill(3);
    until("it is excused", || (1..=2).all(|node| rig.status(node).is_some_and(|it| !it.excused.is_empty())));
    rig.propose(1, "missed");
    if loses_power {
        (1..=2).for_each(|node| rig.kill(node));
        (1..=3).for_each(|node| rig.clear_marks(node));
    }
    let ballast = fill(&small);
    if !loses_power {
        until("the disk is seen to be full", || !rig.host(1).healthy());
    }
    rig.stopped().into_iter().for_each(|node| rig.start(node));
    rig.await_state(3, "missed");
    rig.propose(2, "during");
    fs::remove_file(ballast).unwrap();
    (1..=3).for_each(|node| rig.await_state(node, "missed during"));
}

#[test]
#[ignore = "fills the filesystem that SPLITSUM_SMALL_DISK names, which must be of 64 MB; run it alone"]
fn a_snapshot_is_borrowed_from_a_full_node_that_has_deleted_the_entries() {
    let (mut rig, small) =
        rig_with_a_small_disk(Timing { checkpoint_interval: Duration::from_millis(300), ..timing() });
    rig.kill(2);
    rig.stop(3);
    rig.back_up(3);
    rig.start(3);
    let index = rig.propose(1, "deleted");
    until("the entry is deleted", || rig.entry(1, index).is_err());
    [1, 3].into_iter().for_each(|node| rig.kill(node));
    rig.restore(3);
    (1..=3).for_each(|node| rig.clear_marks(node));
    fill(&small);
    (1..=3).for_each(|node| rig.start(node));
    rig.propose(2, "during");
    rig.stop(3);
    rig.start(3);
    (2..=3).for_each(|node| rig.await_state(node, "deleted during"));
}

#[test]
#[ignore = "fills the filesystem that SPLITSUM_SMALL_DISK names, which must be of 64 MB; run it alone"]
fn a_follower_whose_old_log_leaves_no_room_for_a_snapshot_is_rebuilt() {
    let (mut rig, small) = rig_with_a_small_disk(Timing { excuse_after: None, ..crate::compaction::eager() });
    rig.propose(1, "hold");
    (0..30).for_each(|_| _ = rig.try_propose(1, "bulk", vec![1; 1 << 20], TIMEOUT));
    rig.await_state(1, &rig.read(2));
    rig.stop(1);
    rig.read(2);
    rig.propose(2, "attach");
    let index = rig.propose(2, "release");
    until("the others have deleted the backlog", || {
        (2..=3).all(|node| rig.host(node).log_start(GROUP) > index)
    });
    // That leaves room for small entries, and not for the snapshot's file.
    fill_but_for(&small, 3);
    rig.start(1);
    rig.await_leader(1);
    assert_eq!(rig.read_stale(1).unwrap(), rig.read(2));
}

#[test]
#[ignore = "fills the filesystem that SPLITSUM_SMALL_DISK names, which must be of 64 MB; run it alone"]
fn a_voter_can_reboot_beside_a_full_one_while_the_third_is_down() {
    let (mut rig, small) =
        rig_with_a_small_disk(Timing { excuse_after: Some(Duration::from_secs(1)), ..timing() });
    rig.stop(1);
    fill_but_for(&small, 12);
    rig.start(1);
    rig.kill(3);
    until("node 3 is excused", || {
        (1..=2).all(|node| rig.status(node).is_some_and(|it| it.excused == [NodeId(3)]))
    });
    rig.kill(2);
    rig.clear_marks(2);
    rig.start(2);
    rig.read(2);
    rig.start(3);
    until("node 3 is taken back", || {
        (1..=3).all(|node| rig.status(node).is_some_and(|it| it.excused.is_empty()))
    });
    rig.propose(2, "since");
    rig.await_state(3, "since");
}

/// The leader could never commit that voter's absence, and would go on shunning it.
#[test]
#[ignore = "fills the filesystem that SPLITSUM_SMALL_DISK names, which must be of 64 MB; run it alone"]
fn no_voter_is_excused_beside_a_full_one_that_refuses_the_end_of_the_log() {
    let (mut rig, small) =
        rig_with_a_small_disk(Timing { excuse_after: Some(Duration::from_secs(1)), ..timing() });
    rig.stop(1);
    fill_but_for(&small, 5);
    rig.start(1);
    // No snapshot can take the place of this entry.
    rig.read(2);
    rig.try_propose(2, "hold", vec![1], TIMEOUT).unwrap();
    let (leader, follower) = if rig.leads(2) { (2, 3) } else { (3, 2) };
    rig.kill(follower);
    std::thread::sleep(2 * A_WHILE);
    rig.start(follower);
    rig.read(leader);
    rig.propose(leader, "since");
}

/// A busy machine may cause an election, so it is enough that one try sees none.
#[test]
#[ignore = "fills the filesystem that SPLITSUM_SMALL_DISK names, which must be of 64 MB; run it alone"]
fn a_full_leader_keeps_a_group_that_cannot_commit_without_it() {
    let (mut rig, small) = rig_with_a_small_disk(timing());
    rig.kill(3);
    let ballast = small.path().join("ballast");
    until("node 1 leads on a full disk", || {
        rig.await_leader(1);
        rig.propose(1, "before");
        let space = rustix::fs::statvfs(small.path()).unwrap();
        fs::write(&ballast, vec![1; (space.f_bavail * space.f_frsize) as usize - (12 << 20)]).unwrap();
        until("the disk is full", || !rig.host(1).healthy());
        std::thread::sleep(A_WHILE);
        let has_kept_it = rig.leads(1);
        fs::remove_file(&ballast).unwrap();
        until("the disk has room", || rig.host(1).healthy());
        has_kept_it
    });
}

/// Its leader would keep the log for a follower that is only slow, and for longer than this test waits.
#[test]
#[ignore = "fills the filesystem that SPLITSUM_SMALL_DISK names, which must be of 64 MB; run it alone"]
fn a_learner_that_waits_for_room_gets_a_snapshot_once_the_backlog_has_drained() {
    let (mut rig, small) = rig_with_a_small_disk(Timing { checkpoint_interval: TIMEOUT / 10, ..timing() });
    rig.directory.source = None;
    rig.publish();
    rig.propose(1, "hold");
    rig.kill_and_fail_over(1, 2);
    fs::remove_dir_all(rig.group_dir(1)).unwrap();
    (0..8).for_each(|_| _ = rig.try_propose(2, "bulk", vec![1; 1 << 20], TIMEOUT).unwrap());
    fill_but_for(&small, 28);
    rig.cut(&[(1, 2), (1, 3)]);
    rig.start(1);
    rig.host(1).keep_reserve(1 << 30, |_, _| None);
    rig.cut(&[]);
    until("the learner has some of the backlog", || rig.status(1).is_some_and(|it| it.log_bytes > 1 << 20));
    rig.propose(2, "release");
    rig.propose(2, "checkpoint");
    rig.await_voters(&[1, 2, 3]);
    rig.await_state(1, &rig.read(2));
}

fn fill_but_for(small: &tempfile::TempDir, megabytes: u64) {
    let ballast = fs::File::options().write(true).open(fill(small)).unwrap();
    ballast.set_len(ballast.metadata().unwrap().len() - (megabytes << 20)).unwrap();
}
