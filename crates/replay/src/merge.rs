//! Merging runs and dropping expired records, on one thread for the whole process.
//!
//! Runs fall into tiers by size, each 16 times the last, and 16 runs of a tier become one. So a tier adds at most
//! 15 filter probes, and a record that starts in a full table is written three times on its way into a run of 13
//! million. Runs that are merged were made at about the same time, so most files expire whole.
//!
//! A merge needs room for its output beside its inputs, which in the top tier is a whole index. It waits while it
//! would take over half of the disk's free space beyond [`KEPT_BYTES`], and meanwhile its tier costs more probes.

use std::{
    collections::BTreeSet,
    io,
    sync::{Arc, LazyLock, Weak, mpsc},
    thread,
    time::Duration,
};

use crate::{
    Minute,
    index::{self, Shared, State},
    key,
    run::{Run, Writer},
};

const FAN_IN: usize = 16;
/// Tiers start at 1,024, 16,384, 262,144 and so on, which puts a full table well inside one.
const SMALLEST_RECORDS: usize = 64;
/// How long after its first record has expired a run is left to expire whole, before it is rewritten. So a run is
/// rewritten about once a day at most, and an hour of the day is left for the rewriting and the next checkpoint.
const LINGER: Duration = Duration::from_hours(23);
/// Merges up to this size never wait for room, since small files would soon pile up.
const SMALL_BYTES: u64 = 64 << 20;
/// Larger merges leave this much free. On a nearly full disk, that space is needed to settle what has filled it.
const KEPT_BYTES: u64 = 2 << 30;

/// An index is in the queue at most once, which bounds it.
static QUEUE: LazyLock<mpsc::Sender<Weak<Shared>>> = LazyLock::new(|| {
    let (sender, receiver) = mpsc::channel::<Weak<Shared>>();
    let work = move || receiver.iter().filter_map(|index| index.upgrade()).for_each(|index| step(&index));
    thread::Builder::new().name("replay-merge".into()).spawn(work).expect("the process can start a thread");
    sender
});

#[derive(Default)]
pub(crate) enum Status {
    #[default]
    Idle,
    Busy,
    /// Merging waits until a checkpoint has reported this.
    Failed(io::Error),
}

impl Status {
    pub fn is_busy(&self) -> bool {
        matches!(self, Self::Busy)
    }

    pub fn take_failure(&mut self) -> io::Result<()> {
        match std::mem::take(self) {
            Self::Failed(error) => return Err(error),
            other => *self = other,
        }
        Ok(())
    }
}

/// Queues the index if it has work to do.
pub(crate) fn request(index: &Arc<Shared>) {
    let mut state = index.state.write();
    if matches!(state.merging, Status::Idle) {
        queue(index, &mut state);
    }
}

fn queue(index: &Arc<Shared>, state: &mut State) {
    state.merging = if choose(state, room(index)).is_empty() {
        Status::Idle
    } else {
        QUEUE.send(Arc::downgrade(index)).expect("the merge thread never ends");
        Status::Busy
    };
}

/// Does one merge, then lets other indexes have their turn.
fn step(index: &Arc<Shared>) {
    let state = index.state.read();
    let (inputs, watermark) = (choose(&state, room(index)), state.watermark);
    drop(state);
    let outcome = merge(index, &inputs, watermark).map(|output| {
        let mut state = index.state.write();
        index::remove(&mut state.runs, &inputs);
        state.runs.extend(output.map(Arc::new));
    });
    // Deleting a large file is slow, so it happens outside the lock.
    drop(inputs);
    let mut state = index.state.write();
    match outcome {
        Ok(()) => queue(index, &mut state),
        Err(error) => state.merging = Status::Failed(error),
    }
}

/// The most bytes that a merge may write.
fn room(index: &Shared) -> u64 {
    let disk = rustix::fs::statvfs(&index.folder.work_dir);
    disk.map_or(0, |disk| (disk.f_bavail * disk.f_frsize).saturating_sub(KEPT_BYTES) / 2).max(SMALL_BYTES)
}

/// The runs to replace next: expired ones, else a full tier with all below it, else one with records that
/// expired long ago. Of those, the one that is furthest gone comes first.
fn choose(State { runs, watermark, .. }: &State, room_bytes: u64) -> Vec<Arc<Run>> {
    let expired: Vec<_> =
        runs.iter().filter(|run| run.description.format.last_expiry <= *watermark).cloned().collect();
    if !expired.is_empty() {
        return expired;
    }
    let is_full = |&level: &u32| runs.iter().filter(|run| tier(run) == level).count() >= FAN_IN;
    let levels: BTreeSet<_> = runs.iter().map(|run| tier(run)).collect();
    let through = |level| runs.iter().filter(|run| tier(run) <= level).cloned().collect();
    let is_stale = |run: &&Arc<Run>| run.earliest_expiry.since_epoch() + LINGER <= watermark.since_epoch();
    let mut stale = Vec::from_iter(runs.iter().filter(is_stale));
    stale.sort_by_key(|run| run.description.median_expiry);
    let stale = stale.into_iter().map(|run| vec![run.clone()]);
    let fits = |inputs: &Vec<Arc<Run>>| inputs.iter().map(|run| run.disk_bytes()).sum::<u64>() <= room_bytes;
    levels.into_iter().rev().filter(is_full).map(through).chain(stale).find(fits).unwrap_or_default()
}

fn tier(run: &Run) -> u32 {
    (run.description.records / SMALLEST_RECORDS).max(1).ilog(FAN_IN)
}

/// Writes the inputs' unexpired records, if there are any, as one run.
fn merge(index: &Arc<Shared>, inputs: &[Arc<Run>], watermark: Minute) -> io::Result<Option<Run>> {
    let formats = inputs.iter().map(|run| run.description.format);
    let last_expiry = formats.clone().map(|format| format.last_expiry).max();
    let Some(last_expiry) = last_expiry.filter(|&last| last > watermark) else { return Ok(None) };
    let first_expiry =
        formats.map(|format| format.first_expiry).fold(last_expiry, Minute::min).max(watermark);
    let most_records = inputs.iter().map(|run| run.description.records).sum();

    let mut scans = inputs.iter().map(|run| run.scan()).collect::<io::Result<Vec<_>>>()?;
    let run = Writer::new(&index.folder, most_records, first_expiry..=last_expiry)?.write(|end, out| {
        if Arc::strong_count(index) == 1 {
            return Err(io::Error::other("the index was closed"));
        }
        for scan in &mut scans {
            scan.take_through(end, out)?;
        }
        out.retain(|record| record.expires > watermark);
        // The stable sort finds the sorted stretches and merges them.
        out.sort_by_key(|record| key::place(record.key));
        Ok(())
    })?;
    Ok(Some(run))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Record,
        run::Folder,
        table::{self, Table},
    };

    #[test]
    fn a_merge_that_does_not_fit_waits_while_smaller_ones_go_on() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, mut state) =
            (Folder { work_dir: dir.path().into(), name: "ids".into() }, State::default());
        for records in [[10; FAN_IN], [2000; FAN_IN]].concat() {
            let mut table = Table::default();
            for _ in 0..records {
                table.insert(Record { key: rand::random(), value: 0, expires: Minute(1) }, Minute(0));
            }
            state.runs.extend(table::flush(&[table.into()], Minute(0), &folder).unwrap().map(Arc::new));
        }
        let bytes: u64 = state.runs.iter().map(|run| run.disk_bytes()).sum();
        assert_eq!([bytes, bytes - 1, 0].map(|room| choose(&state, room).len()), [2 * FAN_IN, FAN_IN, 0]);
    }
}
