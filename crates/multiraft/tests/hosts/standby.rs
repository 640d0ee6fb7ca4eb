//! The follower that a healthy group feeds in batches.

use std::time::Duration;

use multiraft::Timing;

use crate::rig::*;

/// A rest lasts five ticks, and an entry that takes over one ends it. So this is far longer than an entry takes on a busy disk.
const TICK: Duration = Duration::from_millis(200);

/// Proposes entries one by one, until a run of them has cost node 3 under half the syncs that it cost node 2.
fn propose_until_the_third_rests(rig: &Rig) {
    let syncs = || [2, 3].map(|node| rig.host(node).appended().syncs);
    until("the third node is fed in batches", || {
        let before = syncs();
        (0..20).for_each(|_| _ = rig.propose(1, "-"));
        let after = syncs();
        2 * (after[1] - before[1]) < after[0] - before[0]
    });
}

#[test]
fn the_standby_gets_every_entry_in_fewer_syncs() {
    let rig = Rig::grown(3, Timing { tick: TICK, ..timing() });
    propose_until_the_third_rests(&rig);
    rig.await_state(3, &rig.read(1));
}

#[test]
fn a_standby_that_alone_survives_has_every_entry_that_was_shared_outside() {
    let mut rig = Rig::grown(3, Timing { tick: TICK, ..timing() });
    propose_until_the_third_rests(&rig);
    rig.propose(1, "share");
    rig.kill(3);
    [1, 2].into_iter().for_each(|node| rig.kill(node));
    multiraft::force_sole_voter(&rig.configs[&3], GROUP).unwrap();
    rig.start(3);
    rig.propose(3, "after");
    assert!(rig.read(3).ends_with("- share after"));
}

#[test]
fn a_voter_that_stands_still_holds_up_only_one_entry_that_is_shared_outside() {
    let rig = Rig::grown(3, Timing { tick: TICK, ..timing() });
    let _paused = rig.pause(3);
    let began = std::time::Instant::now();
    (0..20).for_each(|_| _ = rig.propose(1, "share"));
    assert!(began.elapsed() < 100 * TICK, "each would take ten ticks");
}

#[test]
fn what_the_standby_lacked_survives_the_leader() {
    let mut rig = Rig::grown(3, Timing { tick: TICK, ..timing() });
    propose_until_the_third_rests(&rig);
    rig.propose(1, "last");
    rig.kill_and_fail_over(1, 3);
    rig.propose(3, "after");
    assert!(rig.read(3).ends_with("- last after"));
}

#[test]
fn the_standby_commits_entries_when_the_other_follower_stands_still() {
    let rig = Rig::grown(3, Timing { tick: TICK, ..timing() });
    propose_until_the_third_rests(&rig);
    let _paused = rig.pause(2);
    rig.propose(1, "without-the-second");
    rig.await_state(3, &rig.read(1));
}
