//! Which entries a log is made of: the index at which each of its terms starts.
//!
//! A term has one leader, so a term and an index name one entry and all that come before it. Entries that agree with one
//! table of terms are therefore parts of one log, whichever files they were read from. Files cannot vouch for that
//! themselves: entries that were cut off stay in their segment, and are hidden only by the name of the next.
//!
//! The table is in the replica's `meta` file. It admits an entry before that is written, and every entry that is read is
//! checked against it. So a file that is lost, or is from another time, leaves a log that the replica once had, or is
//! found to be damage.
//!
//! It goes back further than the log does, so that a [`History`](super::History) can be compared with that of a replica which was away.

use std::io;
use std::ops::Range;

use openraft::{EntryPayload, LogIdOptionExt};
use serde::{Deserialize, Serialize};

use crate::disk::files::damage;
use crate::raft::{LogEntry, LogId, log_id, term_of};

/// How many terms are remembered from before a log's start. Each takes about six bytes of the `meta` file.
const PAST_TERMS: usize = 500;

/// The terms of one log. It may go on past the log's end.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Terms {
    /// The first entry of each term, in order. The oldest is merely one that is not after the log's first.
    starts: Vec<LogId>,
    /// Where the log was cut, if nothing has been appended since. Otherwise the last term has no end.
    cut: Option<u64>,
}

impl Terms {
    /// Works out the terms of a log that has no table, as older releases wrote them, with a few reads for each term.
    ///
    /// Terms only rise, and each begins with an entry of Raft's own. Two histories that were joined seldom pass for that.
    pub(crate) fn survey(
        purged: Option<LogId>,
        last: Option<LogId>,
        read: impl Fn(u64) -> io::Result<LogEntry>,
    ) -> io::Result<Self> {
        let mut starts = Vec::from_iter(purged);
        let Some(last) = last else { return Ok(Self::default()) };
        if starts.is_empty() {
            starts.push(read(0)?.log_id);
        }
        while let Some(mut before) = starts.last().copied().filter(|it| term_of(it) != term_of(&last)) {
            let mut after = read(last.index)?;
            while before.index + 1 < after.log_id.index {
                let middle = read(before.index.midpoint(after.log_id.index))?;
                if term_of(&middle.log_id) == term_of(&before) {
                    before = middle.log_id;
                } else {
                    after = middle;
                }
            }
            if after.log_id < before || matches!(after.payload, EntryPayload::Normal(_)) {
                return Err(damage(format!("entry {} does not continue entry {before}", after.log_id)));
            }
            starts.push(after.log_id);
        }
        Ok(Self { starts, cut: None })
    }

    /// Whether this very entry belongs to the log.
    pub(crate) fn admits(&self, id: LogId) -> bool {
        self.term_at(id.index) == Some(term_of(&id)) && self.cut.is_none_or(|cut| id.index < cut)
    }

    /// Whether two logs that both span `range` have the same entries there.
    pub(crate) fn agrees_with(&self, other: &Self, range: Range<u64>) -> bool {
        let seams = self.starts.iter().chain(&other.starts).map(|start| start.index).chain([range.start]);
        seams.filter(|index| range.contains(index)).all(|index| self.term_at(index) == other.term_at(index))
    }

    /// Whether all of these entries do.
    pub(crate) fn admits_all(&self, entries: &[LogEntry]) -> bool {
        entries.iter().all(|entry| self.admits(entry.log_id))
    }

    /// Passes on entries that were read from disk, if they belong to the log.
    pub(crate) fn check(&self, entries: Vec<LogEntry>) -> io::Result<Vec<LogEntry>> {
        match entries.iter().find(|entry| !self.admits(entry.log_id)) {
            Some(stray) => Err(damage(format!("entry {} is from another history of the log", stray.log_id))),
            None => Ok(entries),
        }
    }

    /// The table for a log that goes on with `entries`.
    pub(crate) fn with(&self, entries: &[LogEntry]) -> Self {
        let mut terms = self.clone();
        for id in entries.iter().map(|entry| entry.log_id) {
            if !terms.admits(id) {
                terms.starts.retain(|start| start.index < id.index);
                terms.cut = None;
                if !terms.admits(id) {
                    terms.starts.push(id);
                }
            }
        }
        terms
    }

    /// The table for a log that has been cut after `last`.
    pub(crate) fn cut_after(&self, last: Option<LogId>) -> Self {
        Self { starts: self.starts.clone(), cut: Some(last.next_index()) }
    }

    /// The table for a log that starts after `purged`, which may be a snapshot's entry that the log never had.
    pub(crate) fn after(&self, purged: LogId) -> Self {
        if self.admits(purged) {
            let oldest = self.count_through(purged.index).saturating_sub(PAST_TERMS + 1);
            Self { starts: self.starts[oldest..].to_vec(), cut: self.cut }
        } else {
            Self { starts: vec![purged], cut: Some(purged.index + 1) }
        }
    }

    /// The table with the terms that `earlier` has from before this one's first entry, if it has that entry too.
    pub(crate) fn preceded_by(&self, earlier: &Self) -> Self {
        let Some((first, rest)) = self.starts.split_first().filter(|(first, _)| earlier.admits(**first))
        else {
            return self.clone();
        };
        Self { starts: [&earlier.starts[..earlier.count_through(first.index)], rest].concat(), cut: self.cut }
    }

    /// The entry `last` and, if the table admits that, the first and last entry of each term before it.
    pub(super) fn edges_until(&self, last: LogId) -> Vec<LogId> {
        let starts = &self.starts[..if self.admits(last) { self.count_through(last.index) } else { 0 }];
        let ends = starts.windows(2).map(|pair| log_id(term_of(&pair[0]), pair[1].index - 1));
        ends.chain(starts.iter().copied()).chain([last]).collect()
    }

    /// The term of the entry at `index`, unless that is before the table's first.
    pub(super) fn term_at(&self, index: u64) -> Option<u64> {
        self.starts[..self.count_through(index)].last().map(term_of)
    }

    /// The index at which the first term after this one starts, if one does.
    pub(super) fn end_of(&self, term: u64) -> Option<u64> {
        self.starts.iter().find(|start| term_of(start) > term).map(|start| start.index)
    }

    /// How many terms start at or before `index`.
    fn count_through(&self, index: u64) -> usize {
        self.starts.partition_point(|start| start.index <= index)
    }
}
