//! A cache of a log's newest entries. They share their bytes with whoever proposed or received them.
//!
//! An entry stays until it is synced, and within limits until it is applied. A leader keeps it longer if a
//! follower lacks it or the machine is expected to read it.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::disk::Disk;
use crate::raft::{LogEntry, weight};

/// Past this much in all of a node's logs, applied entries are dropped even though they are still wanted.
const NODE_BYTES: usize = 96 << 20;
/// A log may keep this much whatever the others hold, so that a backlog elsewhere does not slow it.
const GUARANTEED_BYTES: usize = 1 << 20;
/// Past this much in one log, synced entries are dropped even before they are applied.
const LOG_BYTES: usize = 96 << 20;

/// Consecutive entries up to the log's end, and the indexes that say which are still wanted.
pub(crate) struct Tail {
    disk: Arc<Disk>,
    entries: VecDeque<LogEntry>,
    bytes: usize,
    /// The first index that is not yet synced. From it on, this is the only copy.
    pub unsynced: u64,
    /// The first index that the machine has yet to apply.
    pub unapplied: u64,
    /// The first index that the machine is expected to read.
    pub wanted_by_machine: u64,
    /// The first index that a follower still lacks, or `None` if this replica does not lead.
    pub wanted_by_follower: Option<u64>,
}

impl Tail {
    pub(crate) fn new(disk: Arc<Disk>, unsynced: u64) -> Self {
        let entries = VecDeque::new();
        Self {
            disk,
            entries,
            bytes: 0,
            unsynced,
            unapplied: 0,
            wanted_by_machine: 0,
            wanted_by_follower: None,
        }
    }

    pub(crate) fn push(&mut self, entry: LogEntry) {
        self.bytes += weight(&entry);
        self.disk.cached_bytes.fetch_add(weight(&entry), Relaxed);
        self.entries.push_back(entry);
    }

    pub(crate) fn first_index(&self) -> Option<u64> {
        self.entries.front().map(|entry| entry.log_id.index)
    }

    /// The entries at the start of `range`, up to the first past `limit_bytes`. Empty if that is not here.
    pub(crate) fn get(&self, range: Range<u64>, limit_bytes: usize) -> Vec<LogEntry> {
        let Some(skip) = self.first_index().and_then(|first| range.start.checked_sub(first)) else {
            return Vec::new();
        };
        let mut bytes = 0;
        let wanted = self.entries.iter().skip(skip as usize).take((range.end - range.start) as usize);
        wanted
            .take_while(|entry| {
                let fits = bytes <= limit_bytes;
                bytes += weight(entry);
                fits
            })
            .cloned()
            .collect()
    }

    /// Drops every entry outside `range`, wanted or not.
    pub(crate) fn keep_only(&mut self, range: Range<u64>) {
        while let Some(entry) = self.entries.pop_back_if(|entry| entry.log_id.index >= range.end) {
            self.forget(&entry);
        }
        while let Some(entry) = self.entries.pop_front_if(|entry| entry.log_id.index < range.start) {
            self.forget(&entry);
        }
    }

    /// Drops the oldest entries for as long as they may go.
    pub(crate) fn trim(&mut self) {
        while self.first_index().is_some_and(|index| self.may_drop(index)) {
            let entry = self.entries.pop_front().expect("it has a first index");
            self.forget(&entry);
        }
    }

    fn may_drop(&self, index: u64) -> bool {
        if index >= self.unsynced {
            return false;
        }
        if index >= self.unapplied {
            return self.bytes > LOG_BYTES;
        }
        let wanted = self.wanted_by_follower.is_some_and(|from| index >= from.min(self.wanted_by_machine));
        !wanted || self.bytes > GUARANTEED_BYTES && self.disk.cached_bytes.load(Relaxed) > NODE_BYTES
    }

    fn forget(&mut self, entry: &LogEntry) {
        self.bytes -= weight(entry);
        self.disk.cached_bytes.fetch_sub(weight(entry), Relaxed);
    }
}

impl Drop for Tail {
    fn drop(&mut self) {
        self.disk.cached_bytes.fetch_sub(self.bytes, Relaxed);
    }
}
