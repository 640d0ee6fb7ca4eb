//! Purged segments that a busy log writes over, instead of deleting them and making new ones.
//!
//! Deleting a file can stall every write to its disk while the blocks are discarded, and overwriting needs no
//! change of metadata. A spare holds only indexes that the log has passed for good, which is how a scan tells
//! its old records from new ones. Settled reports must leave the disk, so the oldest spare is used first, and one
//! that waits too long is deleted.

use std::collections::{BTreeSet, VecDeque};
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io};

use super::store::SEGMENT_BYTES;
use crate::disk::{Disk, Scratch};

const MAX_SPARES: usize = 24;
/// What a file holds past its segment's end is zeroed at each use, so a much longer one is not worth keeping.
const MAX_SPARE_BYTES: u64 = SEGMENT_BYTES * 5 / 4;

#[derive(Default)]
pub struct Spares {
    /// The segments that were written to their end, by first index. Nothing older is left in them.
    filled: BTreeSet<u64>,
    last_filled: Option<Instant>,
    /// Each with when it was purged, oldest first.
    files: VecDeque<(Instant, Scratch)>,
}

impl Spares {
    /// Notes that a segment is full, and returns a file for the next one if there is any.
    pub fn after_filling(&mut self, first: u64) -> Option<Scratch> {
        self.filled.insert(first);
        self.last_filled = Some(Instant::now());
        self.files.pop_front().map(|(_, file)| file)
    }

    /// Takes a purged segment out of the log's folder.
    pub fn take_or_delete(&mut self, disk: &Disk, first: u64, path: &Path) -> io::Result<()> {
        let file = disk.set_aside(path)?;
        if self.filled.remove(&first)
            && self.files.len() < MAX_SPARES
            && fs::metadata(&file.path)?.len() <= MAX_SPARE_BYTES
        {
            self.files.push_back((Instant::now(), file));
        }
        Ok(())
    }

    pub fn delete_older_than(&mut self, age: Duration) {
        self.files.retain(|(purged_at, _)| purged_at.elapsed() < age);
    }

    pub fn is_quiet_for(&self, time: Duration) -> bool {
        self.last_filled.is_none_or(|at| at.elapsed() >= time)
    }
}
