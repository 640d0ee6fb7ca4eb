//! Followers that are behind: what they are sent, what they may hold up, and when they lead again.

use std::time::{Duration, Instant};

use crate::rig::*;
use crate::stalls::History;

/// Only size brings on a checkpoint, and a hung write does not put a node out of service.
fn patient(checkpoint_bytes: u64) -> Timing {
    Timing { checkpoint_bytes, checkpoint_interval: 10 * TIMEOUT, disk_timeout: 10 * TIMEOUT, ..timing() }
}

/// The follower goes on answering heartbeats, and syncs no more entries until the closure is called.
fn stall(rig: &Rig, follower: u32) -> impl FnOnce() + use<> {
    stall_through(rig, follower, follower)
}

/// The same, with the entry that starts the purge proposed on `node`.
fn stall_through(rig: &Rig, node: u32, follower: u32) -> impl FnOnce() + use<> {
    let release = rig.hang_log(follower);
    let index = History::default().commit(rig, node, "checkpoint", &[]);
    until("its purge has begun", || {
        rig.read_stale(follower).is_some_and(|heads| !heads.is_empty()) && rig.entry(follower, index).is_err()
    });
    release
}

#[test]
fn a_follower_that_is_stuck_in_an_append_does_not_hold_a_large_log() {
    let rig = Rig::grown(3, patient(10_000));
    let _release = stall(&rig, 3);
    let missed = rig.try_propose(1, "large", vec![1; 100_000], TIMEOUT).unwrap();
    until("the log is purged", || rig.entry(1, missed).is_err());
}

/// While no leader is known, each node of the group is tried in turn.
#[test]
fn a_follower_that_is_stuck_in_a_vote_holds_no_proposal_or_read() {
    let mut rig = Rig::grown(3, patient(u64::MAX));
    rig.propose(1, "before");
    rig.await_state(3, "before");
    let _release = rig.hang_log(3);
    rig.place(&[2, 1, 3]);
    rig.await_leader(2);
    rig.kill(2);
    until("no leader is known", || rig.status(1).unwrap().leader.is_none());
    let host = rig.host(1).clone();
    let asked = rig.runtime.spawn(async move {
        let entry = Entry { head: "during".into(), ..Entry::default() };
        // What is held comes back just before its own timeout, so that one is longer.
        let read = host.read(GROUP, Default::default(), 2 * TIMEOUT);
        tokio::time::timeout(TIMEOUT, futures::future::join(host.propose(GROUP, entry, 2 * TIMEOUT), read))
            .await
    });
    std::thread::sleep(A_WHILE);
    rig.start(2);
    let (proposed, read) = rig.runtime.block_on(asked).unwrap().expect("the stuck follower holds them");
    // A change of leader may leave the proposal in doubt.
    assert!(!matches!(proposed, Err(Error::Refused(_))) && read.is_ok(), "{proposed:?}, {read:?}");
}

#[test]
fn a_leader_names_a_follower_that_answers_but_is_behind_until_it_has_caught_up() {
    let rig = Rig::grown(3, patient(8_000_000));
    let release = stall(&rig, 3);
    rig.propose(1, "missed");
    let behind = || Vec::from_iter((1..=3).flat_map(|node| rig.status(node).unwrap().behind).map(|id| id.0));
    until("it is named", || behind() == [3]);
    release();
    until("it is no longer named", || behind().is_empty());
}

#[test]
fn a_node_that_returns_skips_the_entries_that_nothing_needs() {
    let mut rig = Rig::grown(3, patient(8_000_000));
    rig.kill(3);
    let mut history = History::default();
    let missed: Vec<u64> = (0..30).map(|_| history.commit(&rig, 1, "settled", &[1; 100_000])).collect();
    until("the leader drops them early", || rig.entry(1, missed[0]).is_err());
    // Node 2 still has them, and on a starved machine may win an election.
    rig.cut(&[(2, 3)]);
    rig.start(3);
    rig.await_state(3, &rig.read(1));
    assert!(rig.entry(3, missed[0]).is_err());
}

#[test]
fn a_node_that_returns_reads_the_log_if_the_snapshot_is_larger() {
    let mut rig = Rig::grown(3, patient(8_000_000));
    rig.propose(1, "attach");
    rig.await_state(3, "attach");
    let index = rig.propose(1, "checkpoint");
    until("the log is purged", || rig.entry(1, index).is_err());
    rig.kill(3);
    let missed = rig.try_propose(1, "large", vec![1; 1_500_000], TIMEOUT).unwrap();
    rig.propose(1, "checkpoint");
    until("a replica without followers drops it", || {
        rig.read_stale(2).unwrap().ends_with("large checkpoint") && rig.entry(2, missed).is_err()
    });
    std::thread::sleep(A_WHILE);
    assert!(rig.entry(1, missed).is_ok());
}

#[test]
fn a_lead_returns_only_to_a_node_that_has_caught_up_in_every_group() {
    const OTHER: GroupId = GroupId(8);
    let mut rig = Rig::grown(3, patient(u64::MAX));
    let prefer = |rig: &mut Rig, nodes: [u32; 3]| {
        rig.directory.groups.insert(OTHER, nodes.map(NodeId).into());
        rig.publish();
    };
    let leads = |rig: &Rig, node| rig.host(node).leading().borrow().contains(&OTHER);
    rig.on(1, |host| async move { host.found(OTHER).await }).unwrap();
    prefer(&mut rig, [1, 2, 3]);
    until("the other group has grown", || {
        rig.host(3).replicas().iter().any(|status| status.group == OTHER && !status.recovering)
    });
    // A starved machine could start an election, in which node 3 would hang in its vote. Nobody can win one without calls.
    let no_calls = [(2, 1), (2, 3), (3, 2), (3, 1)];
    // Node 1 would stand back if it heard that its own links had failed before theirs.
    rig.cut(&[(2, 3)]);
    std::thread::sleep(A_WHILE);
    let leads_both = |rig: &Rig| rig.leads(1) && leads(rig, 1);
    until("node 1 leads both", || {
        let has_led = leads_both(&rig);
        rig.cut_calls(if has_led { &no_calls } else { &no_calls[1..3] });
        has_led && leads_both(&rig)
    });
    until("node 3 is in its term", || rig.status(3).unwrap().applied >= rig.status(1).unwrap().applied);
    let (release, mut history) = (stall_through(&rig, 1, 3), History::default());
    (0..60).for_each(|_| _ = history.commit(&rig, 1, "missed", &[]));
    rig.cut_calls(&no_calls[..3]);
    let can_call = || rig.on(3, |host| async move { host.replies(NodeId(1), A_WHILE).await });
    until("node 3 could take over", || can_call() && leads_both(&rig));
    prefer(&mut rig, [3, 1, 2]);
    let host = rig.host(1).clone();
    let handed_over = rig.runtime_of(1).spawn(async move {
        let mut leading = host.leading();
        let ended = tokio::time::timeout(A_WHILE, leading.wait_for(|it| !it.contains(&OTHER))).await.is_ok();
        // Otherwise it has lost its quorum.
        ended && host.silent_followers().len() < 2
    });
    assert!(!rig.runtime.block_on(handed_over).unwrap());
    rig.cut(&[]);
    release();
    until("the lead moves", || leads(&rig, 3));
}

/// The load is one lane's share of 60,000 reports/s.
#[test]
#[ignore = "a measurement at the default timing: run it with --nocapture"]
fn a_second_failure_just_as_the_first_node_returns() {
    for _ in 0..3 {
        let mut rig = Rig::grown(3, Timing::default());
        let entry = Entry { head: "load".into(), body: vec![1; 104_000].into() };
        let load = |host: Host| async move {
            let mut ticks = tokio::time::interval(Duration::from_millis(4));
            loop {
                ticks.tick().await;
                let host = host.clone();
                let entry = entry.clone();
                tokio::spawn(async move { host.propose(GROUP, entry, TIMEOUT).await });
            }
        };
        rig.on(1, |host| async { _ = tokio::spawn(load(host)) });
        rig.kill(3);
        std::thread::sleep(Duration::from_secs(12) + Duration::from_secs(2).mul_f64(rand::random()));
        rig.start(3);
        rig.kill(2);
        let started = Instant::now();
        rig.propose(1, "after");
        println!("{} ms until the next commit", started.elapsed().as_millis());
    }
}
