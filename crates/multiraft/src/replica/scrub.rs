//! Scrubbing: a replica reads all that it has stored, so that damage is found while the others can still rebuild it.
//!
//! A machine reads its files only as it needs them, and a backlog lies in the log unread. Damage there would otherwise show
//! only once another replica is to be filled from this one, when the group is a copy short already.
//!
//! A query that fails prompts a scrub too. Its error alone does not stop the replica, since the query may be to blame.

use std::io;
use std::sync::atomic::Ordering::SeqCst;

use openraft::LogIdOptionExt;

use super::Replica;

/// The first scrub waits this long after the replica opens, so that it does not slow the start.
const FIRST_TICKS: u32 = 100;
/// Later ones are at most this far apart, which is a day by default.
const INTERVAL_TICKS: u32 = 864_000;
/// After a scrub, none begins for this many times as long as it took, however many queries fail.
const REST_RATIO: u32 = 4;
/// How much of the log is read in each tick.
const LOG_BYTES_PER_TICK: usize = 2 << 20;

/// Scrubs for as long as the replica is open, and at once if its disk `has_failed`. It returns only with an error.
pub(crate) async fn run(replica: &Replica, has_failed: bool) -> io::Result<()> {
    let mut wait_ticks = if has_failed { 0 } else { FIRST_TICKS };
    loop {
        let prompt = replica.applier.scrub_due.notified();
        _ = tokio::time::timeout_at(replica.timing.after(wait_ticks), prompt).await;
        let began = tokio::time::Instant::now();
        read_checkpoints(replica).await?;
        let rest_until = began + (1 + REST_RATIO) * began.elapsed();
        read_log(replica).await?;
        replica.is_suspect.store(false, SeqCst);
        tokio::time::sleep_until(rest_until).await;
        wait_ticks = rand::random_range(INTERVAL_TICKS / 2..INTERVAL_TICKS);
    }
}

/// Reads the checkpoint that a restart would load, and the one that a new member would be sent.
async fn read_checkpoints(replica: &Replica) -> io::Result<()> {
    let applier = &replica.applier;
    let mut checkpoints = {
        let progress = applier.progress.lock();
        Vec::from_iter(progress.checkpoints.last().into_iter().chain(&progress.snapshot).cloned())
    };
    checkpoints.dedup_by_key(|checkpoint| checkpoint.index());
    for checkpoint in checkpoints {
        let (index, disk) = (checkpoint.index(), applier.resources.disk.clone());
        let result = applier.resources.verifier.verify_stored(disk, checkpoint).await;
        if applier.keeps_checkpoint(index) {
            result?;
        }
    }
    Ok(())
}

/// Reads the entries that have been applied, and are still in the log.
async fn read_log(replica: &Replica) -> io::Result<()> {
    let (mut next, end) = (0, replica.applier.applied().next_index());
    let start = || replica.log.position().purged.next_index();
    loop {
        next = next.max(start());
        if next >= end {
            return Ok(());
        }
        let entries = replica.log.read(next..end, LOG_BYTES_PER_TICK).await;
        if next >= start() {
            next += entries?.len() as u64;
        }
        replica.timing.sleep(1).await;
    }
}
