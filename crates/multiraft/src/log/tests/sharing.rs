//! The shared log: when it is used, what damage to it costs, and what leaves it.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use openraft::storage::IOFlushed;
use openraft::type_config::TypeConfigExt;

use super::node::{GROUPS, Held, Node, USUAL_SECTORS, files_under};
use crate::api::GroupId;
use crate::disk::recorder::Crash;
use crate::disk::{Fault, FaultLatch, MIN_BLOCK_BYTES, Sectors};
use crate::log::{Continuity, Log};
use crate::raft::{LogEntry, Types};

const BLOCK: usize = MIN_BLOCK_BYTES as usize;

fn flip(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// Appends one batch of one block to the shared log, with an entry for each of `groups`.
fn append(node: &mut Node, held: &mut [Held], groups: &[usize], term: u64) {
    let batches = Vec::from_iter(groups.iter().map(|&group| (group, node.next_entries(group, term, &[100]))));
    node.append_shared(&batches).unwrap();
    batches.iter().for_each(|(group, entries)| held[*group].extend(entries));
}

/// A node whose shared log has two segments of three batches. Replicas 0 and 1 have an entry in each, and 2 in none.
fn node_with_six_batches() -> (Node, Vec<Held>, Vec<PathBuf>) {
    let mut node = Node::new(USUAL_SECTORS, 4);
    let mut held = vec![Held::default(); GROUPS];
    for _ in 0..2 {
        node.shared.tend().unwrap();
        (0..3).for_each(|_| append(&mut node, &mut held, &[0, 1], 1));
    }
    let segments = files_under(&node.data_dir().join("shared/log"));
    (node, held, segments)
}

fn keep_first(held: &mut [Held], entries: usize) {
    held.iter_mut().for_each(|held| held.entries.truncate(entries));
}

#[test]
fn a_bad_last_batch_is_a_torn_tail_and_any_other_makes_every_replica_an_old_copy() {
    use Continuity::{Broken, Proven, Unknown};
    // In the first record's header and body, and in the second record.
    for (batch, offset) in (0..6).flat_map(|batch| [5, 150, 300].map(|offset| (batch, offset))) {
        let (mut node, mut held, segments) = node_with_six_batches();
        flip(&segments[batch / 3], batch % 3 * BLOCK + offset);
        node.restart().unwrap();
        assert_eq!(node.found, [Broken, Broken, if batch == 5 { Proven } else { Unknown }], "batch {batch}");
        keep_first(&mut held, batch);
        assert_eq!(node.held().unwrap(), held);

        node.shared.tend().unwrap();
        append(&mut node, &mut held, &[0, 2], 2);
        node.restart().unwrap();
        assert_eq!((&node.found[..], node.held().unwrap()), (&[Proven; GROUPS][..], held));
    }
}

#[test]
fn a_shared_log_that_cannot_be_read_at_all_makes_old_copies_too() {
    for lost in ["shared/salt", "shared/log"] {
        let (mut node, mut held, _) = node_with_six_batches();
        fs::rename(node.data_dir().join(lost), node.data_dir().join("elsewhere")).unwrap();
        node.restart().unwrap();
        assert_eq!(node.found, [Continuity::Broken, Continuity::Broken, Continuity::Unknown]);
        keep_first(&mut held, 0);
        node.shared.tend().unwrap();
        append(&mut node, &mut held, &[0], 2);
        node.restart().unwrap();
        assert_eq!(node.held().unwrap(), held);
    }
}

#[test]
fn damage_to_what_is_settled_costs_none_of_the_later_segments_entries() {
    let mut node = Node::new(USUAL_SECTORS, 4);
    let mut held = vec![Held::default(); GROUPS];
    append(&mut node, &mut held, &[0], 1);
    node.shared.tend().unwrap();
    node.stores[0].settle().unwrap();
    append(&mut node, &mut held, &[0, 1], 1);
    flip(&files_under(&node.data_dir().join("shared/log"))[0], 5);
    node.restart().unwrap();
    assert_eq!((&node.found[..], node.held().unwrap()), (&[Continuity::Unknown; GROUPS][..], held));
}

#[test]
fn records_that_could_not_be_read_once_are_no_entries_when_they_can_again() {
    let (mut node, mut held, segments) = node_with_six_batches();
    flip(&segments[0], BLOCK + 5);
    node.restart().unwrap();
    keep_first(&mut held, 1);
    let entries = node.next_entries(0, 2, &[10]);
    node.stores[0].append(&entries).unwrap();
    held[0].extend(&entries);
    flip(&segments[0], BLOCK + 5);
    node.restart().unwrap();
    assert_eq!(node.held().unwrap(), held);
}

#[test]
fn records_that_were_cut_off_or_are_another_replicas_are_no_entries() {
    let (mut node, mut held, _) = node_with_six_batches();
    held[0].entries.truncate(2);
    node.stores[0].truncate_after(held[0].last()).unwrap();
    let (disk, id) = (node.shared.disk.clone(), node.stores[1].meta.id);
    disk.delete_group(GroupId(1)).unwrap();
    crate::log::Store::create(&disk, GroupId(1), id).unwrap();
    held[1] = Held::default();
    node.restart().unwrap();
    assert_eq!(node.held().unwrap(), held);
}

#[test]
fn settled_bodies_leave_the_shared_log_of_a_node_that_has_gone_quiet() {
    let mut node = Node::new(USUAL_SECTORS, 4);
    // Enough to fill segments, so that some are kept as spares.
    for _ in 0..20 {
        node.append_shared(&[(0, node.next_entries(0, 1, &[30_000]))]).unwrap();
    }
    let left = |node: &Node| {
        let files = ["shared/log", "scratch"].map(|name| files_under(&node.data_dir().join(name))).concat();
        files.iter().filter_map(|path| Some(path.metadata().ok()?.len())).sum::<u64>()
    };
    node.shared.tend().unwrap();
    assert!(left(&node) >= 20 * 30_000 && node.shared.is_due(GroupId(0)));
    node.stores[0].settle().unwrap();
    let began = Instant::now();
    while left(&node) > 0 {
        node.shared.tend().unwrap();
        assert!(began.elapsed().as_secs() < 30, "a segment stays");
    }
}

#[test]
fn a_replica_that_cannot_settle_keeps_its_own_entries_and_no_others_on_disk_through_any_crash() {
    let mut node = Node::new(USUAL_SECTORS, 5);
    let mut held = vec![Held::default(); GROUPS];
    let left = |node: &Node| files_under(&node.data_dir().join("shared/log"));
    let start = (0..2).map(|_| {
        append(&mut node, &mut held, &[0], 1);
        let entries = node.next_entries(1, 1, &[30_000]);
        held[1].extend(&entries);
        node.append_shared(&[(1, entries)]).unwrap();
        node.stores[1].settle().unwrap();
        let start = node.recorder.moment();
        node.shared.tend().unwrap();
        start
    });
    let start = start.last().unwrap();
    let segments = left(&node);
    assert_eq!(segments.iter().map(|path| path.metadata().unwrap().len()).sum::<u64>(), BLOCK as u64);
    node.shared.tend().unwrap();
    assert_eq!(left(&node)[0], segments[0], "they are copied again although nothing has followed");
    for moment in start..=node.recorder.moment() {
        for crash in [Crash::Kill, Crash::LoseAll, Crash::Tear] {
            assert_eq!(node.after_crash(moment, crash, &mut rand::rng()).unwrap().held().unwrap(), held);
        }
    }
}

#[test]
fn the_shared_log_takes_no_heavy_log_nor_too_much_of_one_log_nor_anything_near_the_reserve() {
    let mut node = Node::new(USUAL_SECTORS, 4);
    let takes = |node: &Node, group, bytes| {
        node.shared.takes(
            GroupId(group as u64),
            &node.next_entries(group, 1, &[bytes]),
            Duration::from_millis(20),
        )
    };
    assert!(!takes(&node, 0, 100_000));
    node.shared.disk.note_sync(0, Instant::now() - Duration::from_secs(1));
    assert!(takes(&node, 0, 100_000) && !takes(&node, 0, 300_000));
    let mut taken = 0;
    while takes(&node, 0, 50_000) {
        node.append_shared(&[(0, node.next_entries(0, 1, &[50_000]))]).unwrap();
        taken += 1;
        assert!(taken < 100);
    }
    assert!(taken > 10 && takes(&node, 1, 50_000));
    node.shared.disk.space.configure_reserve(1 << 60);
    assert!(!takes(&node, 1, 10));
}

#[test]
fn nothing_that_the_last_release_cannot_read_is_written_before_the_format_is_raised() {
    let mut node = Node::new(Sectors { logical_bytes: 512, physical_bytes: 16384 }, 3);
    let entries = node.next_entries(0, 1, &[100_000]);
    assert!(!node.shared.takes(GroupId(1), &node.next_entries(1, 1, &[10]), Duration::ZERO));
    node.stores[0].append(&entries).unwrap();
    let segment = fs::read(&files_under(&node.data_dir().join("groups/0/log"))[0]).unwrap();
    // The kind of record, and that it opens and closes a batch of the least blocks, with no gap before its body.
    assert_eq!(segment[16..20], [1, 1, 1, 0]);
    node.stores[0].truncate_after(None).unwrap();
    assert!(!node.data_dir().join("shared").exists() && node.stores[0].meta.epoch.is_none());
}

/// Hands each store to a log, and returns those with their next entries.
fn logs(node: &mut Node, body_bytes: usize) -> Vec<(Arc<Log>, Vec<LogEntry>)> {
    let entries = Vec::from_iter((0..GROUPS).map(|group| node.next_entries(group, 1, &[body_bytes; 20])));
    let disk = &node.shared.disk;
    let log = |store: crate::log::Store| {
        let latch = FaultLatch::new(store.group, disk.clone());
        Log::new(store, disk.clone(), latch)
    };
    node.stores.drain(..).map(log).zip(entries).collect()
}

async fn append_and_wait(log: &Arc<Log>, entry: &LogEntry) -> std::io::Result<()> {
    let (sender, reply) = Types::oneshot();
    log.append(vec![entry.clone()], IOFlushed::signal(sender)).await?;
    reply.await.unwrap()
}

#[tokio::test]
async fn logs_share_syncs_and_each_entry_outlasts_a_power_cut_at_the_moment_of_its_reply() {
    let mut node = Node::new(USUAL_SECTORS, 4);
    let logs = logs(&mut node, 0);
    let write = async |(log, entries): &(Arc<Log>, Vec<LogEntry>)| {
        let mut moments = Vec::new();
        for entry in entries {
            append_and_wait(log, entry).await.unwrap();
            moments.push(node.recorder.moment());
        }
        assert_eq!(log.read(0..u64::MAX, usize::MAX).await.unwrap().len(), entries.len());
        moments
    };
    for (group, moments) in join_all(logs.iter().map(write)).await.into_iter().enumerate() {
        for (earlier, moment) in moments.into_iter().enumerate() {
            let crashed = node.after_crash(moment, Crash::LoseAll, &mut rand::rng()).unwrap();
            assert!(crashed.held().unwrap()[group].entries.len() > earlier);
        }
    }
    let appended = *node.shared.disk.appended.lock();
    assert!(appended.entries == 60 && appended.syncs < 60, "{appended:?}");
}

#[tokio::test]
async fn no_append_succeeds_whose_sync_fails_and_no_replica_is_taken_for_damaged() {
    for body_bytes in [10, 300_000] {
        let mut node = Node::new(USUAL_SECTORS, 4);
        for group in 0..GROUPS {
            // Otherwise the sync that fails would be that of the table of terms.
            let entries = node.next_entries(group, 1, &[0]);
            node.stores[group].admit(&entries).unwrap();
        }
        let logs = logs(&mut node, body_bytes);
        node.recorder.fail_from(Some(0));
        for (nth, (log, entries)) in logs.into_iter().enumerate() {
            assert!(append_and_wait(&log, &entries[0]).await.is_err());
            // The first small entry fails in the shared log, and every other in its replica's own file.
            let fault = if (body_bytes, nth) == (10, 0) { Fault::Failure } else { Fault::Device };
            assert_eq!((log.position().synced, log.latch.silence()), (None, fault), "{body_bytes} {nth}");
        }
    }
}

#[test]
fn a_read_is_not_given_up_if_its_outage_ends_while_the_disk_is_tested() {
    let node = Node::new(USUAL_SECTORS, 4);
    let start = node.recorder.moment();
    let read = || if node.recorder.moment() == start { Err(rustix::io::Errno::IO.into()) } else { Ok(()) };
    node.shared.disk.read_patiently(read).unwrap();
}
