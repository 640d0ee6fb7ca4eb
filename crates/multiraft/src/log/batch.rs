//! Lays out one write batch in memory that suits direct I/O, and writes it.
//!
//! Direct I/O takes whole blocks from whole pages, so records are copied into an aligned buffer. A large body is *lent*
//! instead: a gap before it gives it the same place within a page in the file as it has in memory. The disk can then
//! take all its whole blocks from where they lie, and only its two ends are copied.

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, IoSlice};

use super::record::{Codec, HEADER_BYTES, Place};
use crate::disk::{MAX_BLOCK_BYTES, Storage};
use crate::raft::LogEntry;

/// Direct I/O needs memory that starts at a multiple of this.
const PAGE_BYTES: usize = 4096;
/// The size of each thread's aligned buffer, and so of the largest single write. A virtio disk takes 254
/// pages in one operation, so a whole megabyte would cost two.
const BUFFER_BYTES: usize = 254 * PAGE_BYTES;
/// A shorter body is copied. Lending it would save too little for the half page that its gap takes on average.
const MIN_LENT_BYTES: usize = 64 << 10;

/// A segment's file, and how batches are laid out in it.
pub(crate) struct Destination<'a> {
    pub storage: &'a dyn Storage,
    pub file: &'a File,
    /// A batch starts and ends at a multiple of this.
    pub block_bytes: u64,
    /// Whether records may have gaps.
    pub allows_gaps: bool,
}

/// Writes entries at `start` as one batch, without syncing. Returns each record's offset, and the batch's end. Given
/// that end, `zeros_end` says how far zeros follow.
pub(crate) fn write_batch(
    codec: Codec,
    to: &Destination,
    start: u64,
    entries: &[LogEntry],
    zeros_end: impl FnOnce(u64) -> u64,
) -> io::Result<(Vec<u64>, u64)> {
    const _: () = assert!(MAX_BLOCK_BYTES as usize <= BUFFER_BYTES);
    thread_local!(static MEMORY: RefCell<Vec<u8>> = RefCell::new(vec![0; BUFFER_BYTES + PAGE_BYTES]));
    MEMORY.with_borrow_mut(|memory| {
        let aligned = memory.as_ptr().align_offset(PAGE_BYTES);
        let buffer = &mut memory[aligned..][..BUFFER_BYTES - BUFFER_BYTES % to.block_bytes as usize];
        let mut out = Blocks { to, offset: start, buffer, filled: 0, lent: Vec::new() };
        let mut offsets = Vec::with_capacity(entries.len());
        for (position, entry) in entries.iter().enumerate() {
            offsets.push(out.position());
            let is_last = position + 1 == entries.len();
            let record = codec.encode(entry);
            let head_end = out.position() + (HEADER_BYTES + record.head.len()) as u64;
            let is_lent = to.allows_gaps && record.body.len() >= MIN_LENT_BYTES;
            let misalignment =
                (record.body.as_ptr().addr() as u64).wrapping_sub(head_end) % PAGE_BYTES as u64;
            let gap_bytes = if is_lent { misalignment } else { 0 };
            let place = Place {
                opens_batch: position == 0,
                closes_batch: is_last.then_some(to.block_bytes),
                gap_bytes: gap_bytes as u16,
            };
            out.put(&codec.encode_header(&record, place))?;
            out.put(&record.head)?;
            out.put_zeros_until(head_end + gap_bytes)?;
            if is_lent { out.lend(record.body) } else { out.put(record.body) }?;
        }
        let end = out.position().next_multiple_of(to.block_bytes);
        out.put_zeros_until(zeros_end(end))?;
        out.flush()?;
        Ok((offsets, end))
    })
}

/// Writes through an aligned buffer, as direct I/O requires.
struct Blocks<'a> {
    to: &'a Destination<'a>,
    /// Where in the file the next write starts.
    offset: u64,
    buffer: &'a mut [u8],
    filled: usize,
    /// Whole blocks that are written from where they lie, each run after so many bytes of the buffer.
    lent: Vec<(usize, &'a [u8])>,
}

impl<'a> Blocks<'a> {
    /// Where in the file the next byte goes.
    fn position(&self) -> u64 {
        self.offset + (self.filled + self.lent.iter().map(|(_, blocks)| blocks.len()).sum::<usize>()) as u64
    }

    /// As [`Self::put`], for bytes that go to the same place within a page as they have in memory.
    fn lend(&mut self, bytes: &'a [u8]) -> io::Result<()> {
        let to_boundary = self.position().next_multiple_of(self.to.block_bytes) - self.position();
        let (start, rest) = bytes.split_at(bytes.len().min(to_boundary as usize));
        let (blocks, end) = rest.split_at(rest.len() - rest.len() % self.to.block_bytes as usize);
        self.put(start)?;
        self.lent.push((self.filled, blocks));
        self.put(end)
    }

    fn put(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let space = self.take(bytes.len())?;
            space.copy_from_slice(bytes.split_off(..space.len()).expect("no more was taken"));
        }
        Ok(())
    }

    fn put_zeros_until(&mut self, end: u64) -> io::Result<()> {
        while self.position() < end {
            self.take((end - self.position()) as usize)?.fill(0);
        }
        Ok(())
    }

    /// The buffer's next bytes, up to `most` of them, which the caller must fill.
    fn take(&mut self, most: usize) -> io::Result<&mut [u8]> {
        if self.filled == self.buffer.len() {
            self.flush()?;
        }
        let start = self.filled;
        self.filled = self.buffer.len().min(start + most);
        Ok(&mut self.buffer[start..self.filled])
    }

    fn flush(&mut self) -> io::Result<()> {
        let (mut parts, mut from) = (Vec::with_capacity(2 * self.lent.len() + 1), 0);
        for &(at, blocks) in &self.lent {
            parts.extend([&self.buffer[from..at], blocks].map(IoSlice::new));
            from = at;
        }
        parts.push(IoSlice::new(&self.buffer[from..self.filled]));
        parts.retain(|part| !part.is_empty());
        self.to.storage.write(self.to.file, self.offset, &mut parts)?;
        (self.offset, self.filled) = (self.position(), 0);
        self.lent.clear();
        Ok(())
    }
}
