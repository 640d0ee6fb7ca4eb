//! A machine that is put back from a snapshot, with its marks and its witness.

use crate::rig::*;

/// Node 1 commits an entry with node 2, and goes back to before that while node 2 is down. Node 3 misses the entry, and goes down
/// either after the snapshot is taken or before. The marks come back as new files, or in their own.
fn assert_nothing_is_lost(is_seen: bool, are_files_new: bool) {
    let mut rig = Rig::grown(3, timing());
    let (marks, snapshot) = (rig.configs[&1].mark_dir.clone(), rig.root.path().join("snapshot"));
    let counts = |rig: &Rig, node| std::fs::read(rig.configs[&node].mark_dir.join("counts")).ok();
    let await_counts = |rig: &Rig, node| {
        for _ in 0..4 {
            let before = counts(rig, node);
            until("the counts are stored again", || counts(rig, node) != before);
        }
    };
    await_counts(&rig, 1);
    if !is_seen {
        rig.kill(3);
    }
    rig.kill(1);
    rig.back_up(1);
    copy_dir(&marks, &snapshot);
    rig.start(1);
    rig.await_leader(1);
    if is_seen {
        [1, 3].into_iter().for_each(|node| await_counts(&rig, node));
        rig.kill(3);
    }
    rig.propose(1, "fragile");
    [2, 1].into_iter().for_each(|node| rig.kill(node));
    rig.restore(1);
    if are_files_new {
        copy_dir(&snapshot, &marks);
    } else {
        for file in files_under(&snapshot) {
            std::fs::copy(&file, marks.join(file.file_name().unwrap())).unwrap();
        }
    }
    std::fs::remove_file(&rig.configs[&1].witness_file).unwrap();
    [1, 3].into_iter().for_each(|node| rig.start(node));
    assert!(
        rig.try_read(3, if is_seen || are_files_new { 2 * A_WHILE } else { TIMEOUT }).is_err(),
        "the past is served"
    );
    rig.start(2);
    assert_eq!(rig.read(3), "fragile");
    rig.await_state(1, "fragile");
}

#[test]
fn a_machine_that_is_put_back_from_a_snapshot_lends_no_vote() {
    assert_nothing_is_lost(true, false);
}

#[test]
fn marks_that_are_put_back_as_copies_vouch_for_nothing() {
    assert_nothing_is_lost(false, true);
}

/// A known issue: while the machine's uptime runs on, the two see just what they would if nodes 1 and 2 had stopped at the moment of the snapshot.
#[test]
#[should_panic = "the past is served"]
fn nor_does_it_lend_one_to_a_partner_that_has_been_down_since_before_the_snapshot() {
    assert_nothing_is_lost(false, false);
}
