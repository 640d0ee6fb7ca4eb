//! The records that lookups have lately read from sorted files.
//!
//! A call with many repeated keys takes a read for each, and on a slow disk its caller gives up and sends it again. The
//! second call must not be as slow, or none would ever be answered in time.

use std::{
    mem,
    time::{Duration, Instant},
};

use crate::{Record, forgotten::Forgotten, memtable::Memtable};

/// A generation ends once it has this many records, which take 5 MB.
const GENERATION_RECORDS: usize = 100_000;
/// Or once it has lasted this long.
const GENERATION_TIME: Duration = Duration::from_secs(60);

/// Two generations of them. A record never changes until it is forgotten, so none of these can be out of date.
#[derive(Default)]
pub(crate) struct Recent {
    newer: Memtable,
    older: Memtable,
    /// When `newer` was begun.
    since: Option<Instant>,
}

impl Recent {
    pub(crate) fn get(&self, key: u128, forgotten: &Forgotten) -> Option<u64> {
        self.newer.get(key, forgotten).or_else(|| self.older.get(key, forgotten))
    }

    pub(crate) fn insert(&mut self, record: Record, forgotten: &Forgotten) {
        self.newer.prepare(&[record.key]);
        self.newer.insert(record, forgotten);
    }

    /// Drops the older generation, if the newer has ended. It is called between lookups, so all that one has read stays
    /// for the next.
    pub(crate) fn age(&mut self) {
        if self.newer.len() >= GENERATION_RECORDS
            || self.since.is_none_or(|at| at.elapsed() >= GENERATION_TIME)
        {
            (self.older, self.since) = (mem::take(&mut self.newer), Some(Instant::now()));
        }
    }
}
