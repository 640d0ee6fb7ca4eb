//! The replay index: an exact, first-writer-wins map from report IDs to their owners, with expiry.
//!
//! [`Index`] is a small log-structured merge tree. New records go into a *memtable*. A checkpoint writes that out as
//! an immutable *sorted file*, with a filter that stays in memory, so looking up a new ID almost never reads the
//! disk. A background thread merges files of like size, and deletes records within a day of their expiry.
//!
//! A caller can also forget a *cohort* of records at once, by giving them [an expiry of their own](Minute::of_cohort).
//!
//! The index has no log of its own: after a crash, the caller opens the last
//! checkpoint and repeats the calls made since.

#![warn(missing_docs, unreachable_pub)]

mod filter;
mod forgotten;
mod index;
mod key;
mod manifest;
mod memory;
mod memtable;
mod merge;
mod minute;
mod page;
mod recent;
mod shared;
mod sorted_file;

use std::{io, ops::Range};

pub use index::{Checkpoint, Index, Stats};
pub use memory::Memory;
pub use minute::Minute;

/// One claimed report ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record {
    /// A secret-keyed uniform hash of the ID. Its low 16 bits need not be uniform.
    pub key: u128,
    /// The owner of the claim.
    pub value: u64,
    /// The record is absent once the watermark has reached this.
    pub expires: Minute,
}

/// A first-writer-wins map whose every answer depends only on the calls made so far.
pub trait Store: Send {
    /// For each record in order: `None` if it was inserted, or the value already there (that of an earlier
    /// record of the same call included). Every `expires` must be above the watermark.
    ///
    /// An error means that nothing was inserted.
    fn insert(&mut self, records: &[Record]) -> io::Result<Vec<Option<u64>>>;

    /// The value under `key`, unless it has expired.
    fn get(&self, key: u128) -> io::Result<Option<u64>>;

    /// Makes every record with `expires <= watermark` absent. A lower watermark than before changes nothing.
    fn forget_through(&mut self, watermark: Minute);

    /// Makes every record whose expiry lies in one of these ranges absent, though the watermark has not reached it.
    /// No such expiry may be inserted again. Checkpoints do not hold this, so repeat it after opening one.
    fn forget(&mut self, expiries: &[Range<Minute>]);
}

/// Stored bytes are not what was written.
fn invalid(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}
