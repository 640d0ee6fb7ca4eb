//! Nodes whose heartbeats pass, and whose work does not.

use std::fs;

use crate::rig::*;

const LARGE_BYTES: usize = 100_000;

fn commits_large(rig: &Rig, node: u32) -> bool {
    rig.try_propose(node, "large", vec![0; LARGE_BYTES], A_WHILE).is_ok()
}

fn tells_the_time(rig: &Rig, node: u32) -> bool {
    rig.on(1, |host| async move { host.clock_of(NodeId(node), TIMEOUT).await }).is_ok()
}

/// Its log ends in an entry that it cannot send, so no handover can succeed. And reads keep its followers loyal.
#[test]
fn a_leader_whose_large_entries_never_arrive_loses_the_lead_until_they_do() {
    let rig = Rig::grown(3, timing());
    let host = rig.host(1).clone();
    rig.runtime_of(1).spawn(async move {
        loop {
            _ = host.read(GROUP, bytes::Bytes::new(), timing().tick).await;
            tokio::time::sleep(timing().tick).await;
        }
    });
    rig.cut_large_calls(&[(1, 2), (1, 3)]);
    assert!(!commits_large(&rig, 1));
    until("the other two commit", || commits_large(&rig, 2));
    std::thread::sleep(3 * A_WHILE);
    assert!(rig.host(1).is_cut_off() && !rig.leads(1));
    rig.cut_large_calls(&[]);
    rig.await_leader(1);
}

#[test]
fn large_proposals_go_around_the_one_link_that_drops_them() {
    let rig = Rig::grown(3, timing());
    rig.cut_large_calls(&[(1, 2)]);
    until("three in a row commit", || (0..3).all(|_| commits_large(&rig, 2)));
}

#[test]
fn a_learner_that_cannot_be_filled_passes_for_silent_until_it_can() {
    let mut rig = Rig::grown(4, timing());
    until("it commits", || commits_large(&rig, 1));
    rig.cut_large_calls(&[(4, 1), (4, 2), (4, 3)]);
    until("the spare answers", || tells_the_time(&rig, 4));
    rig.place(&[1, 2, 4]);
    until("the learner has given up", || rig.status(4).is_some() && !tells_the_time(&rig, 4));
    rig.cut_large_calls(&[]);
    rig.await_voters(&[1, 2, 4]);
    until("the voter answers", || tells_the_time(&rig, 4));
}

#[test]
fn so_does_a_spare_that_fails_to_make_a_learner_on_a_sound_disk() {
    let mut rig = Rig::grown(4, timing());
    // Nothing can be written where a folder is.
    fs::create_dir(rig.mark_path(4)).unwrap();
    until("the spare answers", || tells_the_time(&rig, 4));
    rig.place(&[1, 2, 4]);
    until("the spare has given up", || !tells_the_time(&rig, 4));
    fs::remove_dir(rig.mark_path(4)).unwrap();
    rig.await_voters(&[1, 2, 4]);
    until("the voter answers", || tells_the_time(&rig, 4));
}

#[test]
fn a_spare_becomes_a_voter_however_long_it_takes_to_make_a_learner() {
    let mut rig = Rig::grown(4, Timing { disk_timeout: std::time::Duration::from_secs(1), ..timing() });
    fs::write(rig.configs[&4].data_dir.join("opening-secs"), "9").unwrap();
    rig.place(&[1, 2, 4]);
    rig.await_voters(&[1, 2, 4]);
}

#[test]
fn a_node_with_little_room_takes_the_source_before_any_other_group() {
    let (mut rig, lane) = (Rig::grown(4, timing()), GroupId(8));
    rig.on(1, |host| async move { host.found(lane).await }).unwrap();
    until("it commits", || rig.try_propose(1, "hold", vec![0; LARGE_BYTES], A_WHILE).is_ok());
    rig.host(4).keep_reserve(1 << 60, |_, _| None);
    let wanted = rig.host(4).reserve_bytes() + crate::machine::FILE_BYTES as u64;
    ["attach", "checkpoint"].into_iter().for_each(|head| _ = rig.propose(1, head));
    until("the spare knows the source's size", || {
        tells_the_time(&rig, 4) && rig.host(4).reserve_bytes() >= wanted
    });
    // This holds up the source alone, since the lane has only small entries.
    rig.cut_large_calls(&[(4, 1), (4, 2), (4, 3)]);
    rig.directory.groups.insert(lane, [1, 2, 4].map(NodeId).into());
    rig.place(&[1, 2, 4]);
    std::thread::sleep(A_WHILE);
    let has_lane = || rig.host(4).replicas().iter().any(|status| status.group == lane);
    assert!(!has_lane());
    rig.cut_large_calls(&[]);
    until("the lane follows", has_lane);
}
