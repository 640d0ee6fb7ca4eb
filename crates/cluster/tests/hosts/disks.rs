//! Disks that come back empty, damaged or torn.

use std::fs;

use crate::rig::*;

fn identity_file(rig: &Rig, node: u32) -> Vec<u8> {
    fs::read(rig.configs[&node].mark_dir.join(format!("group-{GROUP}.mark"))).unwrap()[..10].to_vec()
}

/// Shows that `node` is a working voter: the group commits with it and one other.
fn assert_votes(rig: &mut Rig, node: u32, heads: &str) {
    rig.await_state(node, heads);
    rig.await_voters(&[1, 2, 3]);
    rig.kill(2);
    rig.propose(node, "proof");
}

#[test]
fn a_torn_tail_is_cut_off_and_the_replica_keeps_its_identity() {
    let mut rig = Rig::grown(3, timing());
    rig.propose(1, "kept");
    rig.await_state(3, "kept");
    rig.kill(3);
    let (identity, path) = (identity_file(&rig, 3), rig.segments(3).pop().unwrap());
    fs::write(&path, [fs::read(&path).unwrap(), vec![0xab; 5000]].concat()).unwrap();
    rig.start(3);
    assert_votes(&mut rig, 3, "kept");
    assert_eq!(identity_file(&rig, 3), identity);
}

#[test]
fn damage_to_a_synced_entry_has_the_replica_rebuilt_under_a_new_identity() {
    let mut rig = Rig::grown(3, timing());
    for heads in ["one", "one two", "one two three"] {
        rig.propose(1, heads.rsplit(' ').next().unwrap());
        rig.await_state(3, heads);
    }
    rig.kill(3);
    let (identity, path) = (identity_file(&rig, 3), rig.segments(3).pop().unwrap());
    flip_byte(&path, fs::metadata(&path).unwrap().len() as usize - 2 * 4096 + 45);
    rig.start(3);
    assert_votes(&mut rig, 3, "one two three");
    assert_ne!(identity_file(&rig, 3), identity);
}

#[test]
fn an_empty_disk_is_filled_under_a_new_identity() {
    let mut rig = Rig::grown(3, timing());
    rig.propose(1, "kept");
    rig.kill(1);
    let identity = identity_file(&rig, 1);
    fs::remove_dir_all(&rig.configs[&1].data_dir).unwrap();
    rig.start(1);
    assert_votes(&mut rig, 1, "kept");
    assert_ne!(identity_file(&rig, 1), identity);
}
