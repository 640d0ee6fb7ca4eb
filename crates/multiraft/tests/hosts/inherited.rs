//! Replicas that an earlier release wrote, and that may have been harmed in ways that their own files do not show.

use std::fs;
use std::path::PathBuf;

use crate::disks::{assert_votes, identity_of};
use crate::rig::*;

const ALL: &str = "one checkpoint two checkpoint";
/// What a harmed replica holds instead.
const HARMED: &str = "one checkpoint";

/// The `state` file of each checkpoint, the oldest first.
fn states(rig: &Rig, node: u32) -> Vec<PathBuf> {
    let mut folders =
        Vec::from_iter(fs::read_dir(rig.group_dir(node).join("checkpoints")).unwrap().flatten());
    folders.sort_by_key(|folder| folder.file_name().to_str().unwrap().parse::<u64>().unwrap());
    folders.iter().map(|folder| folder.path().join("state")).collect()
}

fn newest_state(rig: &Rig, node: u32) -> PathBuf {
    states(rig, node).pop().unwrap()
}

/// Three stopped nodes, as release 0.4.0 left them. The newest checkpoint of each that is `harmed` has the state of one that is gone.
fn inherited(harmed: &[u32]) -> Rig {
    let mut rig = Rig::grown(3, timing());
    let mut older = Vec::new();
    for head in ["one", "two"] {
        older = Vec::from_iter(
            harmed.iter().filter(|_| head == "two").map(|&node| fs::read(newest_state(&rig, node))),
        );
        rig.propose(1, head);
        let index = rig.propose(1, "checkpoint");
        (1..=3).for_each(|node| rig.await_checkpoint(node, index));
    }
    until("the older checkpoints are gone", || (1..=3).all(|node| states(&rig, node).len() == 1));
    (1..=3).for_each(|node| rig.kill(node));
    (1..=3).for_each(|node| multiraft::rewrite_as_last_release(&rig.configs[&node], GROUP).unwrap());
    harmed
        .iter()
        .zip(older)
        .for_each(|(&node, state)| fs::write(newest_state(&rig, node), state.unwrap()).unwrap());
    rig
}

/// Starts all three, and shows that they serve nothing and that each keeps what it holds.
fn assert_all_halt(rig: &mut Rig, harmed: &[u32]) {
    (1..=3).for_each(|node| rig.start(node));
    let differs = |node| rig.status(node).unwrap().halted.is_some_and(|why| why.contains("different data"));
    until("all say that they differ", || {
        assert!(rig.try_read(1, A_WHILE).is_err(), "one side is served");
        (1..=3).all(differs)
    });
    assert!(rig.try_read(1, A_WHILE).is_err(), "one side is served");
    for node in 1..=3 {
        assert_eq!(rig.read_stale(node).unwrap(), if harmed.contains(&node) { HARMED } else { ALL });
    }
}

fn give_up(rig: &mut Rig, node: u32) {
    rig.kill(node);
    fs::remove_dir_all(rig.group_dir(node)).unwrap();
    rig.start(node);
}

#[test]
fn one_harmed_replica_halts_its_group_until_the_operator_gives_it_up() {
    let mut rig = inherited(&[1]);
    let identities = [2, 3].map(|node| identity_of(&rig, node));
    assert_all_halt(&mut rig, &[1]);
    give_up(&mut rig, 1);
    assert_eq!(rig.read(1), ALL);
    rig.await_voters(&[1, 2, 3]);
    assert_eq!([2, 3].map(|node| identity_of(&rig, node)), identities);
    assert_votes(&mut rig, 1, ALL);
}

#[test]
fn two_that_were_harmed_alike_do_not_outvote_the_sound_one() {
    let mut rig = inherited(&[1, 2]);
    assert_all_halt(&mut rig, &[1, 2]);
    (1..=2).for_each(|node| give_up(&mut rig, node));
    rig.stop(3);
    multiraft::force_sole_voter(&rig.configs[&3], GROUP).unwrap();
    rig.start(3);
    (1..=3).for_each(|node| rig.await_state(node, ALL));
    assert_eq!(rig.read(1), ALL);
}

#[test]
fn two_that_agree_wait_for_the_third_but_only_once() {
    let mut rig = inherited(&[]);
    (1..=2).for_each(|node| rig.start(node));
    let waits = |node| rig.status(node).unwrap().halted.is_some_and(|why| why.contains("not every voter"));
    until("one says so", || {
        assert!(rig.try_read(1, A_WHILE).is_err());
        (1..=2).any(waits)
    });
    rig.start(3);
    rig.await_leader(1);
    (1..=3).for_each(|node| rig.kill(node));
    (1..=2).for_each(|node| rig.start(node));
    assert_eq!(rig.read(2), ALL);
}

#[test]
fn a_sound_one_is_compared_while_its_group_is_busy_and_keeps_its_identity() {
    let mut rig = Rig::grown(3, timing());
    rig.stop(1);
    let identity = identity_of(&rig, 1);
    multiraft::rewrite_as_last_release(&rig.configs[&1], GROUP).unwrap();
    let host = rig.host(2).clone();
    rig.runtime.spawn(async move {
        for _ in 0..100_000 {
            _ = host.propose(GROUP, Entry { head: "busy".into(), ..Entry::default() }, TIMEOUT).await;
        }
    });
    rig.start(1);
    rig.await_leader(1);
    assert_eq!(identity_of(&rig, 1), identity);
}

#[test]
fn a_long_digest_is_not_begun_anew_when_a_partner_answers_late() {
    let mut rig = Rig::grown(3, timing());
    rig.propose(1, "before");
    rig.place(&[2, 3, 1]);
    rig.await_leader(2);
    [1, 3].into_iter().for_each(|node| rig.kill(node));
    multiraft::rewrite_as_last_release(&rig.configs[&1], GROUP).unwrap();
    let huge = rig.group_dir(1).join("huge");
    fs::write(&huge, "").unwrap();
    rig.start(1);
    until("the digest has begun", || fs::read_to_string(&huge).unwrap() == "before");
    let await_comparing = |is_so| until("it changes", || rig.status(1).unwrap().recovering == is_so);
    await_comparing(true);
    let paused = rig.pause(2);
    await_comparing(false);
    drop(paused);
    rig.propose(2, "later");
    rig.await_state(1, "before later");
    await_comparing(true);
    std::thread::sleep(A_WHILE);
    assert_eq!(fs::read_to_string(&huge).unwrap(), "before");
    fs::remove_file(huge).unwrap();
    rig.place(&[1, 2, 3]);
    rig.await_leader(1);
}

/// Node 1 runs beside node 2, which is behind the start of its log. Node 3 is down.
fn beside_a_laggard() -> Rig {
    let mut rig = Rig::grown(3, crate::compaction::eager());
    rig.kill(2);
    let missed = rig.propose(1, "missed");
    until("the log is purged", || rig.entry(1, missed).is_err());
    [1, 3].into_iter().for_each(|node| rig.kill(node));
    (1..=2).for_each(|node| multiraft::rewrite_as_last_release(&rig.configs[&node], GROUP).unwrap());
    (1..=2).for_each(|node| rig.start(node));
    rig
}

#[test]
fn one_that_nobody_can_confirm_fills_no_other_until_the_missing_voter_turns_out_to_be_empty() {
    let mut rig = beside_a_laggard();
    until("it says so", || {
        assert!(rig.try_read(1, A_WHILE).is_err());
        rig.status(1).unwrap().halted.is_some_and(|why| why.contains("not every voter"))
    });
    fs::remove_dir_all(&rig.configs[&3].data_dir).unwrap();
    rig.start(3);
    assert_eq!(rig.read(1), "missed");
    (2..=3).for_each(|node| rig.await_state(node, "missed"));
    rig.await_voters(&[1, 2, 3]);
}

#[test]
fn nor_does_it_wait_once_the_operator_has_forced_it() {
    let mut rig = beside_a_laggard();
    (1..=2).for_each(|node| rig.kill(node));
    multiraft::force_sole_voter(&rig.configs[&1], GROUP).unwrap();
    rig.start(1);
    assert_eq!(rig.read(1), "missed");
}

#[test]
fn one_that_is_filled_from_a_harmed_older_checkpoint_is_rebuilt_again() {
    let mut rig = Rig::grown(3, timing());
    let save = |rig: &Rig, head| {
        rig.propose(1, head);
        let index = rig.propose(1, "checkpoint");
        (1..=3).for_each(|node| rig.await_checkpoint(node, index));
        [1, 2].map(|node| newest_state(rig, node))
    };
    let older = save(&rig, "one").map(|state| fs::read(state).unwrap());
    save(&rig, "two");
    until("the older checkpoints are gone", || (1..=2).all(|node| states(&rig, node).len() == 1));
    save(&rig, "hold");
    (1..=3).for_each(|node| rig.kill(node));
    fs::remove_dir_all(&rig.configs[&3].data_dir).unwrap();
    // Either may lead.
    for (node, older) in (1..=2).zip(older) {
        multiraft::rewrite_as_last_release(&rig.configs[&node], GROUP).unwrap();
        fs::write(&states(&rig, node)[0], older).unwrap();
    }
    (1..=3).for_each(|node| rig.start(node));
    rig.await_state(3, "one checkpoint hold checkpoint");
    ["release", "checkpoint"].into_iter().for_each(|head| _ = rig.propose(1, head));
    rig.await_state(3, &format!("{ALL} hold checkpoint release checkpoint"));
    rig.await_voters(&[1, 2, 3]);
}
