//! Reads parts of committed entries, for a machine that needs little of each.
//!
//! Nothing here fails, or blames the disk. Whoever misses a part reads the whole entry, which does both.

use std::sync::Arc;

use bytes::Bytes;
use openraft::{EntryPayload, LogIdOptionExt};

use super::{Codec, Log};
use crate::api::{Entry, Part};
use crate::raft::LogEntry;

/// One job reads at most this many parts, so that other reads get their turns.
const PARTS_PER_JOB: usize = 128;

impl Log {
    /// See [`Host::parts`](crate::Host::parts).
    pub(crate) async fn read_parts(self: &Arc<Self>, wanted: Vec<(u64, Part)>) -> Vec<Option<Bytes>> {
        let mut parts = Vec::with_capacity(wanted.len());
        for wanted in wanted.chunks(PARTS_PER_JOB) {
            let (mut on_disk, mut places) = (Vec::new(), Vec::new());
            for (index, part) in wanted {
                let (is_committed, mut cached) = {
                    let state = self.state.lock();
                    let committed = state.position.purged.next_index()..state.committed.next_index();
                    (committed.contains(index), state.tail.get(*index..index + 1, 0).pop())
                };
                // An entry is in its segment before the shared log forgets it.
                cached = cached.or_else(|| self.shared.read(self.group, *index..index + 1).pop());
                if is_committed && cached.is_none() {
                    places.push(parts.len());
                    on_disk.push((*index, part.clone()));
                }
                parts.push(cached.filter(|_| is_committed).and_then(|entry| cut(&entry, part)));
            }
            if !on_disk.is_empty() {
                let log = self.clone();
                let read = self.disk.reads.run(move || Ok(log.read_parts_from_disk(&on_disk))).await;
                places.into_iter().zip(read.unwrap_or_default()).for_each(|(at, part)| parts[at] = part);
            }
        }
        let is_thin = |head: &Bytes| Entry { head: head.clone(), body: Bytes::new() }.as_thin().is_some();
        for ((_, part), bytes) in wanted.iter().zip(&mut parts) {
            bytes.take_if(|bytes| matches!(part, Part::Head) && is_thin(bytes));
        }
        parts
    }

    fn read_parts_from_disk(&self, wanted: &[(u64, Part)]) -> Vec<Option<Bytes>> {
        let (codec, terms) =
            (Codec { cipher: &self.disk.cipher, salt: self.salt }, self.state.lock().terms.clone());
        let mut open = None;
        let read = |(index, part): &(u64, Part)| {
            let (file, offset) = self.segments.seek(codec, *index, &mut open).ok()?;
            let header = codec.header(file, offset).ok()?;
            let header = header.filter(|header| header.id.index == *index && terms.admits(header.id))?;
            codec.part(file, offset, &header, part)
        };
        wanted.iter().map(read).collect()
    }
}

fn cut(entry: &LogEntry, part: &Part) -> Option<Bytes> {
    let EntryPayload::Normal(Entry { head, body }) = &entry.payload else { return None };
    match part {
        Part::Head => Some(head.clone()),
        // A slice would keep the whole body in memory.
        Part::Body(range) => body.get(range.clone()).map(Bytes::copy_from_slice),
    }
}
