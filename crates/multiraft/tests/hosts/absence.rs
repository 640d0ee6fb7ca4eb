//! Groups that do without a silent member, so that the others can reboot.

use std::time::Duration;

use crate::rig::*;
use crate::stalls::History;

fn excusing() -> Timing {
    Timing { excuse_after: Some(Duration::from_secs(1)), ..timing() }
}

impl Rig {
    #[track_caller]
    fn await_excused(&self, by: &[u32], excused: &[u32]) {
        let excused = Vec::from_iter(excused.iter().copied().map(NodeId));
        let agrees =
            |&node: &u32| self.status(node).is_some_and(|it| it.excused == excused && !it.recovering);
        until("the others agree on who is excused", || by.iter().all(agrees));
    }

    /// The node comes back from its backup, with nothing to show that it ever had more.
    fn restore_whole(&mut self, node: u32) {
        self.kill(node);
        self.restore(node);
        self.clear_marks(node);
        _ = std::fs::remove_file(&self.configs[&node].witness_file);
        self.start(node);
    }

    fn lose_disk(&mut self, node: u32) {
        self.kill(node);
        std::fs::remove_dir_all(&self.configs[&node].data_dir).unwrap();
    }
}

/// Node 3 is down and excused, and has missed an entry.
fn without_node_3() -> (Rig, History) {
    let (mut rig, mut history) = (Rig::grown(3, excusing()), History::default());
    rig.kill(3);
    rig.await_excused(&[1, 2], &[3]);
    (1..=2).for_each(|node| rig.back_up(node));
    history.commit(&rig, 1, "missed", &[]);
    (rig, history)
}

#[test]
fn either_voter_comes_back_from_an_old_disk_while_the_third_is_down() {
    let (mut rig, mut history) = without_node_3();
    for (node, head) in [(1, "first"), (2, "second")] {
        rig.restore_whole(node);
        rig.await_excused(&[1, 2], &[3]);
        rig.await_leader(1);
        history.commit(&rig, 1, head, &[]);
    }
    rig.start(3);
    until("node 3 is sent entries again", || rig.read_stale(3).is_some_and(|state| history.explains(&state)));
    rig.await_excused(&[1, 2, 3], &[]);
}

#[test]
fn an_excused_voter_commits_nothing_until_both_others_have_taken_it_back() {
    let (mut rig, history) = without_node_3();
    rig.kill(2);
    rig.start(3);
    assert!(rig.try_read(1, 2 * A_WHILE).is_err());
    assert!(!rig.read_stale(3).unwrap_or_default().contains("missed"));
    rig.start(2);
    assert!(history.explains(&rig.read(3)));
}

#[test]
fn with_excuses_off_a_reboot_waits_for_the_silent_voter_and_any_two_others_go_on() {
    let mut rig = Rig::grown(3, Timing { excuse_after: None, ..timing() });
    rig.kill(3);
    std::thread::sleep(A_WHILE);
    rig.kill(2);
    rig.clear_marks(2);
    rig.start(2);
    until("node 2 names node 3", || rig.status(2).is_some_and(|it| it.waits_for == [NodeId(3)]));
    assert!(rig.try_read(1, A_WHILE).is_err());
    rig.kill(2);
    rig.start(3);
    rig.read(3);
}

#[test]
fn an_excused_voter_is_recalled_when_another_has_lost_its_disk() {
    for (lost, kept) in [(1, 2), (2, 1)] {
        let (mut rig, history) = without_node_3();
        rig.lose_disk(lost);
        rig.start(lost);
        rig.start(3);
        assert!(history.explains(&rig.read(kept)));
        rig.await_voters(&[1, 2, 3]);
        rig.await_excused(&[1, 2, 3], &[]);
    }
}

/// Node 2 says "empty" while `hide` keeps it from its files, so node 1 recalls node 3, and commits with it alone. Node 3 goes down
/// again, node 1 comes back from an old copy, and node 2 has its files again, and whatever its marks have become.
fn assert_recovers_after_saying_empty(hide: fn(&Config), reveal: fn(&Config)) {
    let (mut rig, mut history) = without_node_3();
    until("node 2 has it", || rig.read_stale(2).is_some_and(|state| history.explains(&state)));
    [1, 2].into_iter().for_each(|node| rig.kill(node));
    [1, 2].into_iter().for_each(|node| rig.back_up(node));
    hide(&rig.configs[&2]);
    // Otherwise node 2 would be rebuilt at once.
    rig.directory.groups.insert(GROUP, [1, 3].map(NodeId).into());
    [1, 2, 3].into_iter().for_each(|node| rig.start(node));
    rig.publish();
    rig.read(1);
    rig.kill(2);
    history.commit(&rig, 1, "recalled", &[]);
    rig.kill(3);
    reveal(&rig.configs[&2]);
    rig.restore(2);
    rig.restore_whole(1);
    rig.start(2);
    rig.place(&[1, 2, 3]);
    assert!(rig.try_read(1, 2 * A_WHILE).is_err(), "the two go on without node 3");
    rig.start(3);
    assert!(history.explains(&rig.read(1)));
}

#[test]
fn a_voter_that_was_once_started_without_its_disk_recovers_when_it_has_it_again() {
    assert_recovers_after_saying_empty(|node| std::fs::remove_dir_all(&node.data_dir).unwrap(), |_| {});
}

#[test]
fn so_does_one_whose_files_once_failed_to_open() {
    assert_recovers_after_saying_empty(
        |node| flip_byte(&node.data_dir.join(format!("groups/{GROUP}/meta")), 20),
        |_| {},
    );
}

/// A known issue: the two see just what they would if the stand-in had never run.
#[test]
#[should_panic = "the two go on without node 3"]
fn so_does_one_for_which_an_empty_machine_has_once_stood_in() {
    assert_recovers_after_saying_empty(
        |node| {
            std::fs::remove_dir_all(&node.data_dir).unwrap();
            std::fs::rename(&node.mark_dir, node.mark_dir.with_extension("home")).unwrap();
        },
        |node| {
            std::fs::remove_dir_all(&node.mark_dir).unwrap();
            std::fs::rename(node.mark_dir.with_extension("home"), &node.mark_dir).unwrap();
        },
    );
}

#[test]
fn a_sole_voter_goes_on_after_a_start_without_its_disk() {
    let mut rig = Rig::new(1, timing()).grow(&[1]);
    rig.propose(1, "kept");
    rig.stop(1);
    rig.back_up(1);
    std::fs::remove_dir_all(&rig.configs[&1].data_dir).unwrap();
    rig.start(1);
    rig.stop(1);
    rig.restore(1);
    rig.start(1);
    assert_eq!(rig.read(1), "kept");
}

#[test]
fn an_excused_voter_can_be_replaced() {
    let mut rig = Rig::grown(4, excusing());
    rig.kill(3);
    rig.await_excused(&[1, 2], &[3]);
    rig.place(&[1, 2, 4]);
    rig.await_voters(&[1, 2, 4]);
    rig.await_excused(&[1, 2, 4], &[]);
    assert_eq!(rig.status(1).unwrap().awaited, [NodeId(3)]);
}

fn five() -> (Rig, History) {
    let mut rig = Rig::grown(5, excusing());
    rig.place(&[1, 2, 3, 4, 5]);
    rig.await_voters(&[1, 2, 3, 4, 5]);
    (rig, History::default())
}

#[test]
fn one_of_five_comes_back_from_an_old_disk_while_two_are_down() {
    let (mut rig, mut history) = five();
    rig.back_up(3);
    (4..=5).for_each(|node| rig.kill(node));
    history.commit(&rig, 1, "missed", &[]);
    rig.await_excused(&[1, 2, 3], &[4, 5]);
    rig.restore_whole(3);
    rig.await_excused(&[1, 2, 3], &[4, 5]);
    assert!(history.explains(&rig.read(3)));
}

#[test]
fn two_of_five_lose_their_disks_while_two_others_are_down() {
    let (mut rig, mut history) = five();
    (4..=5).for_each(|node| rig.kill(node));
    rig.await_excused(&[1, 2, 3], &[4, 5]);
    history.commit(&rig, 1, "missed", &[]);
    (1..=2).for_each(|node| rig.lose_disk(node));
    [1, 2, 4, 5].into_iter().for_each(|node| rig.start(node));
    rig.await_voters(&[1, 2, 3, 4, 5]);
    assert!(history.explains(&rig.read(1)));
}

/// A known issue: the rebooted disk may be an old copy, which has forgotten a commit that only the dead node holds.
#[test]
#[should_panic = "the group waits"]
fn a_voter_can_reboot_just_after_another_has_died() {
    let mut rig = Rig::grown(3, timing());
    [3, 2].into_iter().for_each(|node| rig.kill(node));
    rig.clear_marks(2);
    rig.start(2);
    rig.try_read(1, 2 * A_WHILE).expect("the group waits");
}
