//! Purged segments that a busy log writes over, instead of deleting them and making new ones.
//!
//! Deleting a file can stall every write to its disk while the blocks are discarded, and overwriting needs no
//! change of metadata. A spare holds only indexes that the log has passed for good, which is how a scan tells
//! its old records from new ones. Once the log is quiet, spares are deleted.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use crate::disk::{Disk, Scratch};

const MAX_SPARES: usize = 24;

#[derive(Default)]
pub struct Spares {
    /// The segments that were written to their end, by first index. Nothing older is left in them.
    filled: BTreeSet<u64>,
    last_filled: Option<Instant>,
    files: Vec<Scratch>,
}

impl Spares {
    /// Notes that a segment is full, and returns a file for the next one if there is any.
    pub fn after_filling(&mut self, first: u64) -> Option<Scratch> {
        self.filled.insert(first);
        self.last_filled = Some(Instant::now());
        self.files.pop()
    }

    /// Takes a purged segment out of the log's folder.
    pub fn take_or_delete(&mut self, disk: &Disk, first: u64, path: &Path) -> io::Result<()> {
        let file = disk.set_aside(path)?;
        if self.filled.remove(&first) && self.files.len() < MAX_SPARES {
            self.files.push(file);
        }
        Ok(())
    }

    pub fn is_quiet_for(&self, time: Duration) -> bool {
        self.last_filled.is_none_or(|at| at.elapsed() >= time)
    }
}
