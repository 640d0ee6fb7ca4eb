//! The writing end of a series of segments: which file a batch goes to, and what becomes of purged ones.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::batch::{Destination, write_batch};
use super::record::Codec;
use super::segments::{self, Segments, Spares};
use crate::disk::Disk;
use crate::raft::LogEntry;

/// A batch that makes its file longer is followed by zeros, for later batches to write over. A sync that changes no
/// metadata is much cheaper.
#[derive(Clone, Copy)]
pub(crate) struct Zeros {
    /// None are written in a shorter segment, so that a quiet log writes none.
    pub min_bytes: u64,
    /// There are as many zeros as the segment is long, up to this many.
    pub max_bytes: u64,
    /// A larger batch is followed by none.
    pub max_batch_bytes: u64,
}

/// Appends to one folder of segments. Each call blocks, and is durable when it returns.
pub(crate) struct Appender {
    disk: Arc<Disk>,
    salt: u64,
    zeros: Zeros,
    pub segments: Arc<Segments>,
    /// The newest segment, open for writing, and the length of its file.
    file: Option<(File, u64)>,
    spares: Spares,
}

impl Appender {
    /// Makes a folder with one empty segment. The caller syncs its parent.
    pub(crate) fn create(disk: &Disk, dir: &Path) -> io::Result<()> {
        disk.storage.create_dir(dir)?;
        disk.storage.create(&segments::path_in(dir, 0))?;
        disk.storage.sync_dir(dir)
    }

    /// Opens the segments in `dir`, and cuts off a torn tail.
    pub(crate) fn open(disk: Arc<Disk>, dir: PathBuf, salt: u64, zeros: Zeros) -> io::Result<Self> {
        let segments = Segments::open(&*disk.storage, dir, Codec { cipher: &disk.cipher, salt })?.into();
        Ok(Self { disk, salt, zeros, segments, file: None, spares: Spares::default() })
    }

    pub(crate) fn codec(&self) -> Codec<'_> {
        Codec { cipher: &self.disk.cipher, salt: self.salt }
    }

    /// The index that the next entry must have.
    pub(crate) fn end(&self) -> u64 {
        self.segments.newest().0.end
    }

    /// Writes consecutive entries as one batch, and returns its size.
    pub(crate) fn append(&mut self, entries: &[LogEntry]) -> io::Result<u64> {
        assert_eq!(entries[0].log_id.index, self.end(), "a log has no gaps");
        let block_bytes = self.disk.block_bytes();
        let (indexes, size) = self.segments.newest();
        if size >= self.disk.segment_bytes {
            self.file = None;
            let spare = self.spares.after_filling(indexes.start);
            self.segments.start(
                &*self.disk.storage,
                indexes.end,
                spare.as_ref().map(|spare| &*spare.path),
            )?;
        } else if !size.is_multiple_of(block_bytes) {
            // It was begun with smaller blocks, as on another disk.
            self.end_segment()?;
        }
        let (indexes, start) = self.segments.newest();
        let storage = &*self.disk.storage;
        let (file, file_bytes) = match self.file.take() {
            Some(open) => open,
            None => {
                let file = storage.open_direct(&self.segments.path(indexes.start))?;
                let file_bytes = file.metadata()?.len();
                (file, file_bytes)
            }
        };
        let zeros_end = |end| self.zeros_end(start..end, file_bytes).next_multiple_of(block_bytes);
        let began = Instant::now();
        let to =
            Destination { storage, file: &file, block_bytes, allows_gaps: self.disk.has_new_log_format() };
        let (offsets, end) = write_batch(self.codec(), &to, start, entries, zeros_end)?;
        let zeros_end = zeros_end(end);
        self.disk.space.note_written(zeros_end.saturating_sub(file_bytes));
        storage.sync(&file)?;
        self.disk.note_sync(zeros_end - start, began);
        self.file = Some((file, file_bytes.max(zeros_end)));
        self.segments.record_batch(&offsets, end);
        Ok(end - start)
    }

    /// Makes `index` the next, and drops every entry from it on.
    pub(crate) fn cut(&mut self, index: u64) -> io::Result<()> {
        // The records that are cut off stay in their file, and the log will use their indexes again.
        self.spares = Spares::default();
        self.start_segment(index)
    }

    /// Makes `index` the next, in a new segment.
    pub(crate) fn start_segment(&mut self, index: u64) -> io::Result<()> {
        self.file = None;
        self.segments.start(&*self.disk.storage, index, None)
    }

    /// Ends the newest segment unless it is empty, so that it can be released.
    pub(crate) fn end_segment(&mut self) -> io::Result<()> {
        let (indexes, _) = self.segments.newest();
        if indexes.is_empty() { Ok(()) } else { self.start_segment(indexes.end) }
    }

    /// Deletes the spares that are not likely to be used. Returns whether that is all of them, because no segment
    /// has filled up within `quiet`.
    pub(crate) fn delete_idle_spares(&mut self, quiet: Duration) -> bool {
        let is_quiet = self.spares.is_quiet_for(quiet);
        if is_quiet {
            self.spares = Spares::default();
        } else {
            // A steady load uses each spare within about one interval.
            self.spares.delete_older_than(quiet.saturating_mul(2));
        }
        is_quiet
    }

    /// Frees the purged segments that were kept to be written over.
    pub(crate) fn delete_spares(&mut self) {
        self.spares.delete_older_than(Duration::ZERO);
    }

    /// Deletes the segments that hold nothing from `index` on, or keeps them as spares. This alone is not
    /// synced, so a crash may bring any of them back.
    pub(crate) fn release_before(&mut self, index: u64) -> io::Result<()> {
        for first in self.segments.release_before(index) {
            self.spares.take_or_delete(first, self.disk.set_aside(&self.segments.path(first))?)?;
        }
        Ok(())
    }

    /// How far to write zeros after `batch`, in a file of `file_bytes`. They take no space from the disk's reserve.
    fn zeros_end(&self, batch: Range<u64>, file_bytes: u64) -> u64 {
        let has_room = self.disk.space.room_bytes() > self.zeros.max_bytes;
        let is_small = batch.end - batch.start <= self.zeros.max_batch_bytes;
        if batch.end >= self.disk.segment_bytes {
            // This batch is the segment's last, and the file may have held a longer one before.
            batch.end.max(file_bytes)
        } else if has_room && batch.end > file_bytes && is_small && batch.end >= self.zeros.min_bytes {
            (batch.end + batch.end.min(self.zeros.max_bytes)).min(self.disk.segment_bytes)
        } else {
            batch.end
        }
    }
}
