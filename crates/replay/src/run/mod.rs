//! A run: an immutable file of records in key order.
//!
//! The file is a sequence of pages, then a summary that is kept in memory: a version tag, the filter, and where
//! each page starts in the key space. Opening reads and checks the summary alone; a page is checked whenever it
//! is read. Reads are rare, so no file descriptor is held between them.

mod write;

use std::{
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use bytemuck::{cast_slice, cast_slice_mut};
use serde::{Deserialize, Serialize};

pub(crate) use self::write::Writer;
use crate::{
    Minute, Record,
    filter::{Filter, Shape},
    invalid, key,
    page::{Format, PAGE_RECORDS},
};

const TAG: [u8; 8] = *b"ss-ids\x00\x01";
/// How many pages a scan reads at once.
const SCAN_PAGES: usize = 16;

const _: () = assert!(cfg!(target_endian = "little"), "summaries are stored as they lie in memory");

/// What a manifest says about a run.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Description {
    pub format: Format,
    pub records: usize,
    /// About half of the records have expired by then.
    pub median_expiry: Minute,
    filter: Shape,
    summary_checksum: u32,
}

pub(crate) struct Run {
    pub description: Description,
    /// No record expires before this. It is exact, unless the run was opened from a checkpoint.
    pub earliest_expiry: Minute,
    file: WorkFile,
    filter: Filter,
    /// The [`key::place`] of each page's first record.
    fences: Vec<u64>,
}

impl Run {
    /// Opens the run in a checkpoint's directory, which is not needed afterwards.
    pub fn open(folder: &Folder, checkpoint: &Path, description: Description) -> io::Result<Self> {
        let source = folder.path_in(checkpoint, description.format.run_id);
        let mut run = Self {
            description,
            earliest_expiry: description.format.first_expiry,
            file: folder.new_file(),
            filter: Filter::default(),
            fences: vec![0; description.records.div_ceil(PAGE_RECORDS)],
        };
        fs::hard_link(&source, &run.file.0).and_then(|()| run.read_summary()).map_err(|error| {
            let missing = error.kind() == io::ErrorKind::NotFound;
            let kind = if missing { io::ErrorKind::InvalidData } else { error.kind() };
            io::Error::new(kind, format!("{}: {error}", source.display()))
        })?;
        Ok(run)
    }

    fn read_summary(&mut self) -> io::Result<()> {
        let mut file = File::open(&self.file.0)?;
        if file.metadata()?.len() != self.disk_bytes() {
            return Err(invalid("the replay index file has the wrong length".into()));
        }
        file.seek(SeekFrom::Start(self.description.format.size(self.description.records)))?;
        let mut tag = [0; TAG.len()];
        file.read_exact(&mut tag)?;
        self.filter = Filter::read(self.description.filter, &mut file)?;
        file.read_exact(cast_slice_mut(&mut self.fences))?;
        if tag != TAG || checksum(summary(&self.filter, &self.fences)) != self.description.summary_checksum {
            return Err(invalid("the replay index file's summary is damaged".into()));
        }
        Ok(())
    }

    pub fn link_into(&self, folder: &Folder, checkpoint: &Path) -> io::Result<()> {
        fs::hard_link(&self.file.0, folder.path_in(checkpoint, self.description.format.run_id))
    }

    /// Fills in `owners[i]` wherever this run holds an unexpired record under `keys[i]`.
    pub fn find(&self, keys: &[u128], watermark: Minute, owners: &mut [Option<u64>]) -> io::Result<()> {
        let mut candidates = self.filter.candidates(keys);
        candidates.retain(|&at| owners[at].is_none());
        if candidates.is_empty() {
            return Ok(());
        }
        let mut reader = Reader::new(self)?;
        for at in candidates {
            let place = key::place(keys[at]);
            let first = self.fences.partition_point(|&fence| fence < place);
            let ties = self.fences[first..].iter().take_while(|&&fence| fence == place).count();
            let records = reader.read(first.saturating_sub(1)..first + ties)?;
            let live = records.iter().find(|record| record.key == keys[at] && record.expires > watermark);
            owners[at] = live.map(|record| record.value);
        }
        Ok(())
    }

    pub fn scan(&self) -> io::Result<Scan<'_>> {
        Ok(Scan { reader: Reader::new(self)?, next_page: 0, taken: 0 })
    }

    pub fn memory_bytes(&self) -> u64 {
        (TAG.len() + self.description.filter.bytes() + size_of_val(&self.fences[..])) as u64
    }

    pub fn disk_bytes(&self) -> u64 {
        self.description.format.size(self.description.records) + self.memory_bytes()
    }
}

fn summary<'a>(filter: &'a Filter, fences: &'a [u64]) -> impl Iterator<Item = &'a [u8]> {
    [&TAG[..]].into_iter().chain(filter.parts()).chain([cast_slice(fences)])
}

fn checksum<'a>(summary: impl Iterator<Item = &'a [u8]>) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    summary.for_each(|part| hasher.update(part));
    hasher.finalize()
}

/// Reads a whole run in key order.
pub(crate) struct Scan<'a> {
    reader: Reader<'a>,
    next_page: usize,
    /// How many of the reader's records have been passed on.
    taken: usize,
}

impl Scan<'_> {
    /// Moves to `out` the remaining records whose [`key::place`] is at most `end`.
    pub fn take_through(&mut self, end: u64, out: &mut Vec<Record>) -> io::Result<()> {
        loop {
            let rest = &self.reader.records[self.taken..];
            let count = rest.partition_point(|record| key::place(record.key) <= end);
            out.extend_from_slice(&rest[..count]);
            self.taken += count;
            let pages = self.next_page..self.reader.run.fences.len().min(self.next_page + SCAN_PAGES);
            if count < rest.len() || pages.is_empty() {
                return Ok(());
            }
            (self.next_page, self.taken) = (pages.end, 0);
            self.reader.read(pages)?;
        }
    }
}

struct Reader<'a> {
    run: &'a Run,
    file: File,
    bytes: Vec<u8>,
    records: Vec<Record>,
}

impl<'a> Reader<'a> {
    fn new(run: &'a Run) -> io::Result<Self> {
        Ok(Self { run, file: File::open(&run.file.0)?, bytes: Vec::new(), records: Vec::new() })
    }

    fn read(&mut self, pages: Range<usize>) -> io::Result<&[Record]> {
        let Description { format, records, .. } = self.run.description;
        let path = self.run.file.0.display();
        let damaged = |page| invalid(format!("{path}: page {page} of the replay index file is damaged"));
        let start = format.size(pages.start * PAGE_RECORDS);
        self.bytes.resize((format.size(records.min(pages.end * PAGE_RECORDS)) - start) as usize, 0);
        self.file.read_exact_at(&mut self.bytes, start).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => damaged(pages.start),
            _ => error,
        })?;
        self.records.clear();
        for page in pages {
            let span = format.span(page, records);
            let bytes = &self.bytes[(span.start - start) as usize..(span.end - start) as usize];
            self.records.extend(format.decode(page, bytes).ok_or_else(|| damaged(page))?);
        }
        Ok(&self.records)
    }
}

/// Where one index keeps its files, and what it calls them.
pub(crate) struct Folder {
    pub work_dir: PathBuf,
    pub name: String,
}

impl Folder {
    /// A fresh name, so that an index can be opened while the one that it replaces is still in use.
    fn new_file(&self) -> WorkFile {
        WorkFile(self.path_in(&self.work_dir, rand::random()))
    }

    fn path_in(&self, dir: &Path, id: u64) -> PathBuf {
        dir.join(format!("{}-{id:016x}.ids", self.name))
    }
}

/// A name in the work directory, removed on drop. Checkpoints have their own links to the file.
struct WorkFile(PathBuf);

impl Drop for WorkFile {
    fn drop(&mut self) {
        // Anything left over goes when the work directory is wiped.
        let _ = fs::remove_file(&self.0);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::table::{self, Table};

    #[test]
    fn finds_keys_that_share_a_place_across_several_pages() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder { work_dir: dir.path().into(), name: "ids".into() };
        let keys: Vec<u128> = (0..1200).map(|number| (number % 3) << 64 | number).collect();
        let mut table = Table::default();
        for &key in &keys {
            table.insert(Record { key, value: key as u64, expires: Minute(1) }, Minute(0));
        }
        let run = table::flush(&[Arc::new(table)], Minute(0), &folder).unwrap().unwrap();
        let mut owners = vec![None; keys.len()];
        run.find(&keys, Minute(0), &mut owners).unwrap();
        assert_eq!(owners, (0..1200).map(Some).collect::<Vec<_>>());
    }
}
