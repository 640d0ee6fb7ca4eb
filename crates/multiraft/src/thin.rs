//! Thin entries: those that a replica was sent without their bodies, since its machine would never read them. Only a leader
//! of release 0.6.0 makes them. This one stores them, and passes them on.
//!
//! A machine that uses its log as a queue *finishes* a body at some later entry. A thin entry names a committed entry by which
//! that had happened, its *finisher*. **No replica holds a thin entry without its finisher:** every append that has the
//! one has the other, a log stores an append whole or not at all, and no committed entry is cut off. So any single
//! log, even one that is forced to go on alone, has the body of everything that is pending at its end.
//!
//! A thin entry is an ordinary one whose head starts with a mark, so logs and messages need know nothing of it.

use bytes::Bytes;
use openraft::EntryPayload;

use crate::api::Entry;
use crate::raft::LogEntry;

/// A thin entry's head is this, its finisher's index, and the head that it had. No proposal may start so.
const MARK: &[u8] = b"\0thin\0";

impl Entry {
    /// If it is thin, its finisher's index, and the entry as its machine sees it.
    pub(crate) fn as_thin(&self) -> Option<(u64, Self)> {
        let (finisher, head) = self.head.strip_prefix(MARK)?.split_first_chunk()?;
        Some((u64::from_le_bytes(*finisher), Self { head: self.head.slice_ref(head), body: Bytes::new() }))
    }
}

/// The last finisher that these consecutive entries name and do not include.
pub(crate) fn missing_finisher(entries: &[LogEntry]) -> Option<u64> {
    let finisher = |entry: &LogEntry| match &entry.payload {
        EntryPayload::Normal(entry) => Some(entry.as_thin()?.0),
        _ => None,
    };
    let last = entries.last()?.log_id.index;
    entries.iter().filter_map(finisher).max().filter(|&index| index > last)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::log_id;

    #[test]
    fn a_thin_entry_of_the_last_release_gives_its_head_and_calls_for_its_finisher() {
        let thin = Entry { head: Bytes::from_static(b"\0thin\0\x02\0\0\0\0\0\0\0head"), body: Bytes::new() };
        assert_eq!(thin.as_thin().unwrap().1.head, "head");
        let entries = [(1, EntryPayload::Normal(thin)), (2, EntryPayload::Blank)]
            .map(|(index, payload)| LogEntry { log_id: log_id(1, index), payload });
        assert_eq!([&entries[..1], &entries].map(missing_finisher), [Some(2), None]);
    }
}
