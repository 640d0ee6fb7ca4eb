//! Disks that fail in part or in silence: a file that cannot be read, reads that hang, and folders that vanish.

use std::fs;
use std::path::Path;
use std::time::Duration;

use crate::disks::{assert_votes, identity_of};
use crate::rig::*;

fn impatient() -> Timing {
    Timing { disk_timeout: Duration::from_secs(1), ..timing() }
}

/// Makes each read of a file's start fail with `EIO`, as that of an address which is not mapped does.
pub fn make_unreadable(path: &Path) {
    fs::remove_file(path).unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", path).unwrap();
}

fn tells_the_time(rig: &Rig, node: u32) -> bool {
    rig.on(2, |host| async move { host.clock_of(NodeId(node), TIMEOUT).await }).is_ok()
}

fn agrees_to_a_format(rig: &Rig, node: u32) -> bool {
    rig.on(2, |host| async move { host.agrees_to(NodeId(node), 1, false, TIMEOUT).await }).is_some()
}

#[test]
fn a_replica_with_a_file_that_cannot_be_read_is_rebuilt() {
    let mut rig = Rig::grown(3, timing());
    rig.propose(1, "kept");
    rig.kill(3);
    let identity = identity_of(&rig, 3);
    make_unreadable(&rig.group_dir(3).join("meta"));
    rig.start(3);
    assert_votes(&mut rig, 3, "kept");
    assert_ne!(identity_of(&rig, 3), identity);
}

/// An operator who took it for sound might stop another node, and leave the group with one copy.
#[test]
fn a_replica_that_a_read_has_stopped_is_not_shown_in_service_until_it_has_read_all_its_files() {
    let mut rig = Rig::grown(3, timing());
    rig.await_checkpoint(3, rig.propose(1, "checkpoint"));
    rig.stop(3);
    let [bad_read, slow, verifying] = ["bad-read", "slow", "verifying"].map(|it| rig.group_dir(3).join(it));
    [&bad_read, &slow].into_iter().for_each(|switch| fs::write(switch, "").unwrap());
    rig.start(3);
    until("it reads its files again", || verifying.exists());
    rig.propose(1, "meanwhile");
    rig.await_state(3, "checkpoint meanwhile");
    assert!(rig.status(3).unwrap().recovering);
    fs::remove_file(slow).unwrap();
    rig.await_voters(&[1, 2, 3]);
}

#[test]
fn a_node_starts_and_catches_up_although_its_own_file_or_its_shared_log_cannot_be_read() {
    for name in ["node", "shared/salt"] {
        let mut rig = Rig::grown(3, timing());
        rig.propose(1, "kept");
        rig.kill(3);
        make_unreadable(&rig.configs[&3].data_dir.join(name));
        rig.start(3);
        assert_votes(&mut rig, 3, "kept");
    }
}

/// Only nodes 1 and 3 have the entry, in their shared logs. Nothing else shows that they had it.
#[test]
fn reads_that_fail_only_for_a_moment_after_a_power_cut_lose_nothing() {
    for is_salt in [true, false] {
        let mut rig = Rig::grown(3, timing());
        rig.kill(2);
        rig.propose(1, "kept");
        [1, 3].into_iter().for_each(|node| rig.kill(node));
        for node in [1, 3] {
            rig.clear_marks(node);
            _ = fs::remove_file(&rig.configs[&node].witness_file);
            let salt = rig.configs[&node].data_dir.join("shared/salt");
            let path = if is_salt { salt } else { rig.newest_segment(node) };
            let aside = rig.root.path().join("aside");
            fs::hard_link(&path, &aside).unwrap();
            make_unreadable(&path);
            let mend = std::thread::spawn(move || {
                std::thread::sleep(Duration::from_millis(500));
                fs::rename(aside, path)
            });
            rig.start(node);
            mend.join().unwrap().unwrap();
        }
        rig.start(2);
        assert_eq!(rig.read(2), "kept");
    }
}

#[test]
#[ignore = "waits for twenty of the disk's timeouts"]
fn a_node_whose_reads_hang_leaves_service_and_returns_with_them() {
    let rig = Rig::grown(3, impatient());
    let held = rig.propose(1, "hold");
    let index = rig.propose(1, "checkpoint");
    rig.await_checkpoint(3, index);
    // Opening a pipe that nobody writes never returns.
    let (segment, [whole, pipe]) =
        (rig.segments(3).remove(0), ["whole", "pipe"].map(|it| rig.root.path().join(it)));
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, rustix::fs::Mode::RWXU).unwrap();
    fs::rename(&segment, &whole).unwrap();
    fs::hard_link(&pipe, &segment).unwrap();
    let read = |host: Host| async move { tokio::time::timeout(A_WHILE, host.entry(GROUP, held)).await };
    assert!(rig.on(3, read).is_err());
    assert!(rig.host(3).healthy(), "a job that is only slow has taken the node out");
    until("the node is out of service", || !rig.host(3).healthy());
    fs::rename(whole, segment).unwrap();
    fs::write(pipe, "").unwrap();
    until("it is back", || rig.host(3).healthy());
}

#[test]
fn a_spare_whose_disk_fails_finds_out_and_passes_for_silent_until_it_works_again() {
    let rig = Rig::grown(4, impatient());
    until("the spare answers", || tells_the_time(&rig, 4));
    let scratch = rig.configs[&4].data_dir.join("scratch");
    // With a file in this directory's place, nothing new can be made on the disk.
    until("the disk is broken", || fs::remove_dir(&scratch).and_then(|()| fs::write(&scratch, "")).is_ok());
    until("the spare is out of service", || !rig.host(4).healthy());
    assert!(!tells_the_time(&rig, 4) && !agrees_to_a_format(&rig, 4));
    fs::remove_file(&scratch).unwrap();
    until("it is back", || rig.host(4).healthy() && tells_the_time(&rig, 4) && agrees_to_a_format(&rig, 4));
}

fn remove_empty_folders(dir: &Path) {
    for file in fs::read_dir(dir).into_iter().flatten().flatten() {
        remove_empty_folders(&file.path());
    }
    _ = fs::remove_dir(dir);
}

#[test]
fn no_replica_misses_the_empty_folders_that_are_cleared_out_of_every_node() {
    let mut rig = Rig::grown(4, timing());
    let identities = [1, 2, 3].map(|node| identity_of(&rig, node));
    let clear_out =
        |rig: &Rig| rig.configs.values().for_each(|config| remove_empty_folders(&config.data_dir));
    clear_out(&rig);
    let index = rig.propose(1, "checkpoint");
    (1..=3).for_each(|node| rig.await_checkpoint(node, index));
    (1..=3).for_each(|node| rig.kill(node));
    clear_out(&rig);
    (1..=3).for_each(|node| rig.start(node));
    (1..=3).for_each(|node| rig.await_state(node, "checkpoint"));
    assert_eq!([1, 2, 3].map(|node| identity_of(&rig, node)), identities);
    rig.place(&[1, 2, 4]);
    rig.await_voters(&[1, 2, 4]);
}

#[test]
fn a_directory_that_cannot_be_read_at_one_start_is_still_there_at_the_next() {
    let mut rig = Rig::grown(3, timing());
    (1..=3).for_each(|node| rig.stop(node));
    let (path, aside) = (rig.configs[&1].data_dir.join("directory"), rig.root.path().join("aside"));
    fs::hard_link(&path, &aside).unwrap();
    make_unreadable(&path);
    rig.start(1);
    fs::rename(aside, path).unwrap();
    rig.stop(1);
    rig.start(1);
    assert_eq!(rig.host(1).directory().nodes, rig.directory.nodes);
}
