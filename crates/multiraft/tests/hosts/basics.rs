//! Founding, growing, routing, failover and restart.

use std::time::{Duration, Instant, SystemTime};

use crate::rig::*;
use crate::stalls::History;

#[test]
fn any_node_proposes_and_reads() {
    let rig = Rig::grown(4, timing());
    for node in 1..=4 {
        rig.propose(node, &format!("from-{node}"));
        assert!(rig.read(node % 4 + 1).ends_with(&format!("from-{node}")));
    }
    (1..=3).for_each(|node| rig.await_state(node, "from-1 from-2 from-3 from-4"));
    assert_eq!(rig.read_stale(4), None);
    let before = SystemTime::now();
    let clock = rig.on(4, |host| async move { host.clock_of(NodeId(2), TIMEOUT).await }).unwrap();
    assert!(before <= clock && clock <= SystemTime::now());
}

#[test]
fn a_founder_carries_on_after_a_restart_and_grows_later() {
    let mut rig = Rig::new(3, timing());
    rig.start(1);
    rig.on(1, |host| async move { host.found(GROUP).await }).unwrap();
    rig.propose(1, "first");
    rig.stop(1);
    rig.start(1);
    assert!(rig.on(1, |host| async move { host.found(GROUP).await }).is_err());
    rig.propose(1, "second");
    (2..=3).for_each(|node| rig.start(node));
    rig.place(&[1, 2, 3]);
    rig.await_voters(&[1, 2, 3]);
    rig.await_state(3, "first second");
}

#[test]
fn a_fresh_node_finds_the_group_through_a_seed() {
    let mut rig = Rig::grown(4, timing());
    rig.kill(4);
    std::fs::remove_dir_all(&rig.configs[&4].data_dir).unwrap();
    rig.configs.get_mut(&4).unwrap().seeds = vec![rig.configs[&2].address.clone()];
    rig.start(4);
    rig.propose(4, "found");
    rig.host(4).set_directory(Directory::default());
    assert_eq!(*rig.host(4).directory(), rig.directory);
}

#[test]
fn a_killed_leader_is_replaced_and_gets_the_lead_back() {
    let (mut rig, mut history) = (Rig::grown(3, timing()), History::default());
    history.commit(&rig, 1, "before", &[]);
    rig.kill(1);
    until("another leads", || rig.leads(2) || rig.leads(3));
    history.commit(&rig, 3, "during", &[]);
    rig.start(1);
    rig.await_leader(1);
    let state = rig.read_stale(1).unwrap();
    assert!(history.explains(&state), "{state}");
}

#[test]
fn a_paused_leader_never_answers_from_its_old_state() {
    let rig = Rig::grown(3, timing());
    rig.propose(1, "before");
    let paused = rig.pause(1);
    until("another leads", || rig.leads(2) || rig.leads(3));
    rig.propose(2, "during");
    rig.cut(&[(1, 2), (1, 3)]);
    drop(paused);
    assert!(matches!(rig.try_read(1, A_WHILE), Err(Error::Refused(_))));
    until("it stops leading", || !rig.leads(1));
    rig.cut(&[]);
    assert_eq!(rig.read(1), "before during");
}

#[test]
fn a_refused_entry_never_appears_and_one_in_flight_is_unknown() {
    let rig = Rig::grown(3, Timing::default());
    rig.propose(1, "before");
    rig.cut(&[(1, 2), (1, 3), (2, 3)]);
    let attempts: Vec<_> = (0..6)
        .map(|n| (n, rig.try_propose(1, &format!("try-{n}"), Vec::new(), Duration::from_millis(200))))
        .collect();
    rig.cut(&[(1, 3), (2, 3)]);
    let log = rig.read(1);
    for (n, outcome) in &attempts {
        assert!(outcome.is_err());
        assert!(
            matches!(outcome, Err(Error::Unknown(_))) || !log.contains(&format!("try-{n}")),
            "{attempts:?}"
        );
    }
    assert!(matches!(attempts[5].1, Err(Error::Refused(_))));
}

#[test]
fn a_node_that_cannot_reach_the_leader_goes_through_one_that_can() {
    let rig = Rig::grown(3, Timing::default());
    rig.propose(3, "before");
    rig.cut(&[(1, 3)]);
    until("it has lost the leader", || rig.host(3).is_cut_off());
    // What was sent before the link was given up is lost, so reads find out when that is over.
    until("it reads", || rig.try_read(3, A_WHILE).is_ok());
    rig.propose(3, "during");
    assert_eq!(rig.read(3), "before during");
    assert!(rig.leads(1) && !rig.host(2).is_cut_off());
    rig.cut(&[]);
    until("it hears the leader", || !rig.host(3).is_cut_off());
}

#[test]
fn everything_survives_a_restart_of_every_node() {
    let (mut rig, mut history) = (Rig::grown(3, timing()), History::default());
    let body: Vec<u8> = (0..3_000_000).map(|at| (at % 253) as u8).collect();
    history.commit(&rig, 2, "hold", &[]);
    let index = history.commit(&rig, 2, "large", &body);
    history.commit(&rig, 2, "checkpoint", &[]);
    history.commit(&rig, 2, "last", &[]);
    (1..=3).for_each(|node| rig.kill(node));
    (1..=3).for_each(|node| rig.start(node));
    for node in 1..=3 {
        until("the replica catches up", || {
            rig.read_stale(node).is_some_and(|state| history.explains(&state))
        });
        assert_eq!(rig.entry(node, index).unwrap().unwrap().body, body);
    }
    assert!(rig.entry(1, 0).unwrap().is_none());
    assert!(rig.entry(1, index + 1000).is_err());
}

#[test]
fn parts_of_entries_are_the_same_from_memory_and_from_any_segment() {
    use multiraft::Part::{Body, Head};
    let mut rig = Rig::grown(3, timing());
    rig.propose(1, "hold");
    let body = |seed: usize| Vec::from_iter((seed..seed + 3_000_001).map(|at| (at % 253) as u8));
    let indexes =
        Vec::from_iter((0..14).map(|n| rig.try_propose(1, &n.to_string(), body(n), TIMEOUT).unwrap()));
    for _ in 0..2 {
        until("it has applied them", || rig.read_stale(1).is_some_and(|heads| heads.ends_with("13")));
        let asked = [Head, Body(7..20_000), Body(3_000_000..3_000_001), Body(5..3_000_002)];
        let wanted =
            indexes.iter().chain(&[0, 1 << 40]).flat_map(|&index| asked.clone().map(|it| (index, it)));
        let wanted = Vec::from_iter(wanted);
        let parts = rig.on(1, |host| async move { host.parts(GROUP, wanted).await });
        let (held, others) = parts.split_at(4 * indexes.len());
        for (n, parts) in held.chunks(4).enumerate() {
            let (head, body) = (n.to_string(), body(n));
            let expected = [Some(head.as_bytes()), body.get(7..20_000), body.get(3_000_000..), None];
            assert!(parts.iter().map(Option::as_deref).eq(expected), "entry {n}");
        }
        assert_eq!(others, vec![None; 8]);
        rig.stop(1);
        rig.start(1);
    }
    assert!(rig.segments(1).len() > 1);
}

#[test]
fn a_replica_applies_nothing_more_until_the_checkpoint_that_its_machine_needs_is_written() {
    let rig = Rig::grown(3, timing());
    let stalled = rig.group_dir(3).join("stalled");
    let ends_with = |node, head: &str| rig.read_stale(node).is_some_and(|heads| heads.ends_with(head));
    std::fs::write(&stalled, "").unwrap();
    rig.propose(1, "bloat");
    until("it is bloated", || ends_with(3, "bloat"));
    (0..20).for_each(|_| _ = rig.propose(1, "more"));
    until("the other follower goes on", || ends_with(2, "more"));
    let has_waited = ends_with(3, "bloat");
    std::fs::remove_file(stalled).unwrap();
    assert!(has_waited);
    until("it catches up", || ends_with(3, "more"));
}

#[test]
fn a_node_that_shuts_down_hands_over_first() {
    let mut rig = Rig::grown(3, timing());
    let term = rig.status(1).unwrap().term;
    rig.stop(1);
    assert!((2..=3).any(|node| rig.status(node).unwrap().term > term));
    rig.propose(2, "after");
}

#[test]
fn an_oversized_entry_is_refused() {
    let rig = Rig::grown(3, timing());
    let outcome = rig.try_propose(2, "huge", vec![0; multiraft::MAX_ENTRY_BYTES], TIMEOUT);
    assert!(matches!(outcome, Err(Error::Refused(cause)) if cause.contains("limit")));
}

#[test]
fn a_group_moves_to_other_nodes_and_is_retired() {
    let mut rig = Rig::grown(5, timing());
    rig.propose(1, "before");
    rig.place(&[4, 5, 3]);
    rig.await_voters(&[3, 4, 5]);
    rig.await_leader(4);
    until("the old replicas are gone", || (1..=2).all(|node| rig.status(node).is_none()));
    assert!(!rig.group_dir(1).exists());
    assert_eq!(rig.read(1), "before");
    rig.directory.groups.clear();
    rig.directory.retired.insert(GROUP);
    rig.publish();
    until("all replicas are gone", || (3..=5).all(|node| !rig.group_dir(node).exists()));
}

#[test]
#[ignore = "a measurement at the default timing: run it with --nocapture"]
fn failover_after_each_kind_of_fault() {
    for fault in ["kill", "pause", "cut", "shutdown"] {
        let mut times: Vec<_> = (0..5).map(|_| time_failover(fault)).collect();
        times.sort();
        println!("{fault}: {times:.0?} until the next commit");
    }
}

fn time_failover(fault: &str) -> Duration {
    let mut rig = Rig::grown(3, Timing::default());
    std::thread::sleep(Timing::default().tick.mul_f64(2.0 + rand::random::<f64>()));
    rig.propose(2, "before");
    let started = Instant::now();
    let _paused = (fault == "pause").then(|| rig.pause(1));
    match fault {
        "kill" => rig.kill(1),
        "cut" => rig.cut(&[(1, 2), (1, 3)]),
        "shutdown" => rig.stop(1),
        _ => {}
    }
    until("an entry commits", || rig.try_propose(2, "after", Vec::new(), Duration::from_millis(50)).is_ok());
    let elapsed = started.elapsed();
    assert!(rig.read(3).starts_with("before after"));
    elapsed
}
