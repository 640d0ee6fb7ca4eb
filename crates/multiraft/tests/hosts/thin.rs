//! The standby of a busy queue, which is spared the bodies that are finished.

use std::io::ErrorKind;
use std::time::{Duration, Instant};

use multiraft::Timing;
use splitsum_multiraft as multiraft;

use crate::rig::*;

/// A few of these are more than one of Raft's appends holds.
const BODY_BYTES: usize = 600 << 10;

/// A purged entry would pass for a thin one, so there are no checkpoints. With a short tick, a busy machine's commits would be late.
fn queue(nodes: u32) -> Rig {
    let mut rig = Rig::grown(
        nodes,
        Timing {
            tick: Duration::from_millis(500),
            checkpoint_interval: Duration::from_secs(3600),
            checkpoint_bytes: 1 << 40,
            ..timing()
        },
    );
    let voters = Vec::from_iter(1..=nodes);
    rig.place(&voters);
    rig.await_voters(&voters);
    rig.propose(1, "queue");
    rig
}

fn store(rig: &Rig, head: &str) -> u64 {
    std::thread::sleep(Duration::from_millis(30));
    rig.try_propose(1, head, vec![7; BODY_BYTES], TIMEOUT).unwrap()
}

fn is_whole(rig: &Rig, node: u32, index: u64) -> bool {
    match rig.entry(node, index) {
        Ok(entry) => assert_eq!(entry.unwrap().body, vec![7; BODY_BYTES]),
        Err(error) if error.kind() == ErrorKind::NotFound => return false,
        Err(error) => panic!("{error}"),
    }
    true
}

/// Stores jobs, each of which finishes the one before, until `node` has applied an entry without its body. Returns that
/// entry, and the last job's.
fn store_until_spared(rig: &Rig, node: u32) -> (u64, Vec<u64>) {
    let (mut all, mut pending, mut thin) = (Vec::new(), Vec::new(), None);
    until("the node is spared a body", || {
        pending = ["hold", "-", "-"].map(|head| store(rig, head)).to_vec();
        // These part the entries from their finisher, even once they are thin.
        for _ in 0..3 {
            rig.propose(1, &"=".repeat(2 * BODY_BYTES));
        }
        all.extend(&pending);
        let applied = rig.status(node).unwrap().applied;
        thin = all.iter().copied().find(|&index| index <= applied && !is_whole(rig, node, index));
        assert_eq!(rig.status(1).unwrap().behind, []);
        thin.is_some()
    });
    assert!(is_whole(rig, 2, thin.unwrap()), "it was purged");
    (thin.unwrap(), pending)
}

#[test]
fn the_standby_is_spared_finished_bodies_and_gets_the_pending_ones_within_five_seconds() {
    let rig = queue(3);
    let (_, pending) = store_until_spared(&rig, 3);
    let began = Instant::now();
    until("it has the pending bodies", || {
        rig.try_propose(1, "-", vec![0; 16 << 10], TIMEOUT).unwrap();
        pending.iter().all(|&index| is_whole(&rig, 3, index))
    });
    assert!(began.elapsed() < Duration::from_secs(5));
    rig.await_state(3, &rig.read(1));
}

#[test]
fn the_standby_commits_entries_when_the_other_follower_dies() {
    let mut rig = queue(3);
    let (_, mut pending) = store_until_spared(&rig, 3);
    rig.kill(2);
    pending.push(store(&rig, "-"));
    rig.await_state(3, &rig.read(1));
    assert!(pending.iter().all(|&index| is_whole(&rig, 3, index)));
}

#[test]
fn a_standby_that_alone_survives_fills_empty_nodes_from_its_thin_log() {
    let mut rig = queue(3);
    let (thin, pending) = store_until_spared(&rig, 3);
    let state = rig.read(1);
    rig.await_state(3, &state);
    rig.stop(3);
    for node in [1, 2] {
        rig.kill(node);
        std::fs::remove_dir_all(rig.group_dir(node)).unwrap();
    }
    multiraft::force_sole_voter(&rig.configs[&3], GROUP).unwrap();
    (1..=3).for_each(|node| rig.start(node));
    for node in 1..=3 {
        rig.await_state(node, &state);
        assert!(!is_whole(&rig, node, thin) && pending.iter().all(|&index| is_whole(&rig, node, index)));
    }
}

#[test]
fn both_standbys_of_five_voters_commit_entries_when_the_other_two_followers_die() {
    let mut rig = queue(5);
    store_until_spared(&rig, 4);
    let (_, mut pending) = store_until_spared(&rig, 5);
    (2..=3).for_each(|node| rig.kill(node));
    pending.push(store(&rig, "-"));
    for node in [4, 5] {
        rig.await_state(node, &rig.read(1));
        assert!(pending.iter().all(|&index| is_whole(&rig, node, index)));
    }
}
