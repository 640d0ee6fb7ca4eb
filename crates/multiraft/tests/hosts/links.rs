//! Links that are slow, or work in one direction only.

use crate::rig::*;

/// Node 1 loses the lead, is not given it again while `calls` fail, and gets it back afterwards.
fn assert_stands_back(calls: &[(u32, u32)]) {
    let rig = Rig::grown(3, Timing::default());
    rig.cut_calls(calls);
    until("another node leads", || rig.leads(2) || rig.leads(3));
    until("the others are served", || rig.try_read(2, A_WHILE).is_ok() && rig.try_read(3, A_WHILE).is_ok());
    let term = || rig.status(2).unwrap().term;
    until("the lead stays where it is", || {
        let before = term();
        std::thread::sleep(3 * A_WHILE);
        term() == before
    });
    rig.cut(&[]);
    rig.await_leader(1);
}

#[test]
fn a_leader_that_cannot_be_called_hands_over() {
    assert_stands_back(&[(2, 1), (3, 1)]);
}

#[test]
fn a_node_that_cannot_call_is_not_handed_the_lead() {
    assert_stands_back(&[(1, 2), (1, 3)]);
}

#[test]
fn the_lead_is_not_lost_for_good_when_its_transferee_is_cut_off_during_the_handover() {
    let rig = Rig::grown(3, Timing::default());
    rig.cut_calls(&[(2, 1), (3, 1)]);
    until("node 1 resigns", || !rig.leads(1));
    for away in [2, 3] {
        rig.cut(&[(away, 1), (away, 5 - away)]);
        until("the other two commit", || rig.try_propose(1, "on", Vec::new(), A_WHILE).is_ok());
    }
}

#[test]
fn a_node_that_can_call_no_member_of_a_group_reaches_it_through_a_partner() {
    let mut rig = Rig::grown(6, timing());
    let own = GroupId(8);
    rig.on(4, |host| async move { host.found(own).await }).unwrap();
    rig.directory.groups.insert(own, [4, 5, 6].map(NodeId).into());
    rig.publish();
    rig.cut(&[(4, 1), (4, 2), (4, 3)]);
    rig.propose(4, "around");
    assert_eq!(rig.read(4), "around");
}

/// A group with one entry, whose links then all take this many ticks.
fn with_links_of(ticks: f64) -> Rig {
    let rig = Rig::grown(3, Timing::default());
    rig.propose(1, "near");
    rig.delay(Timing::default().tick.mul_f64(ticks));
    std::thread::sleep(A_WHILE);
    rig
}

#[test]
fn a_group_commits_although_all_its_links_take_over_three_ticks() {
    assert!(with_links_of(3.5).commits_within(60, 1, "far"), "nothing commits");
}

/// Entries that commit within one round trip were all unanswered at once.
#[test]
fn a_long_link_carries_more_in_a_round_trip_than_a_short_one_may_hold() {
    let tick = std::time::Duration::from_millis(250);
    let rig = Rig::grown(3, Timing { tick, ..Timing::default() });
    let delay = tick.mul_f64(1.6);
    rig.delay(delay);
    for _ in 0..24 {
        let host = rig.host(1).clone();
        rig.runtime_of(1).spawn(async move {
            loop {
                let entry = Entry { head: "far".into(), body: vec![0; 1 << 20].into() };
                _ = host.propose(GROUP, entry, TIMEOUT).await;
            }
        });
    }
    until("12 MB commit within one round trip", || {
        let (began, before) = (std::time::Instant::now(), rig.status(1).unwrap().applied);
        std::thread::sleep(tick);
        rig.status(1).unwrap().applied >= before + 12 && began.elapsed() < delay
    });
}

/// Raft's lease lapses before it can be renewed.
#[test]
fn a_group_whose_links_all_take_over_five_ticks_acknowledges_nothing_and_loses_nothing() {
    let rig = with_links_of(5.5);
    let outcome = rig.try_propose(1, "far", Vec::new(), 4 * A_WHILE).unwrap_err();
    rig.delay(std::time::Duration::ZERO);
    rig.propose(1, "again");
    let state = rig.read(1);
    let is_in_doubt = matches!(outcome, Error::Unknown(_));
    assert!(state == "near again" || is_in_doubt && state == "near far again", "{state}, after {outcome}");
}
