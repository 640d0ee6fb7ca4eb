//! The index on disk.
//!
//! Invariants:
//! - A key has at most one unexpired record in all the tables and runs together, so their order never matters.
//! - A record is dropped only at or below a watermark that the caller has already set. A checkpoint takes its
//!   runs and its watermark under one lock, so none of its runs lacks a record that its watermark keeps.
//! - A run is synced before it is listed. Nothing is durable until a checkpoint's closure has returned.

use std::{
    fs::{self, File},
    io, mem,
    path::Path,
    sync::Arc,
};

use parking_lot::RwLock;

use crate::{
    Minute, Record, Store, key,
    manifest::Manifest,
    merge,
    run::{Folder, Run},
    table::{self, Table},
};

/// A [`Store`] for billions of records, with about 2.2 bytes of memory for each.
pub struct Index {
    table: Table,
    shared: Arc<Shared>,
}

/// Saves the state that [`Index::checkpoint`] froze into an existing directory, and returns its manifest.
pub type Checkpoint = Box<dyn FnOnce(&Path) -> io::Result<Vec<u8>> + Send>;

/// What an index holds, expired records that are yet to be dropped included.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    pub records: u64,
    pub disk_bytes: u64,
    pub memory_bytes: u64,
    /// The number of files, which is also the number of filters that a new key is tried against.
    pub files: usize,
    /// Whether files are being merged or deleted, or are waiting to be.
    pub merging: bool,
}

/// What checkpoints and merges share with the index.
pub(crate) struct Shared {
    pub folder: Folder,
    pub state: RwLock<State>,
}

#[derive(Default)]
pub(crate) struct State {
    pub watermark: Minute,
    /// Tables that checkpoints have frozen but not yet written.
    frozen: Vec<Arc<Table>>,
    pub runs: Vec<Arc<Run>>,
    pub merging: merge::Status,
}

impl Index {
    /// Opens an empty index, or the checkpoint with the given manifest and directory.
    ///
    /// `work_dir` is scratch space, for the caller to wipe at every start. Checkpoints must be on the same
    /// file system, and may be deleted at any time after this call. `name` prefixes every file name, so indexes
    /// can share directories.
    pub fn open(work_dir: &Path, name: &str, from: Option<(&[u8], &Path)>) -> io::Result<Self> {
        fs::create_dir_all(work_dir)?;
        let folder = Folder { work_dir: work_dir.into(), name: name.into() };
        let mut state = State::default();
        if let Some((manifest, checkpoint)) = from {
            let Manifest { watermark, runs } = Manifest::decode(manifest)?;
            state.watermark = watermark;
            for description in runs {
                state.runs.push(Arc::new(Run::open(&folder, checkpoint, description)?));
            }
        }
        let shared = Arc::new(Shared { folder, state: RwLock::new(state) });
        merge::request(&shared);
        Ok(Self { table: Table::default(), shared })
    }

    /// Whether the memory table is full. Inserts still work, but memory grows until a checkpoint is taken.
    pub fn wants_checkpoint(&self) -> bool {
        self.table.is_full()
    }

    /// Freezes the present state, without I/O. The closure may run on another thread while inserts go on. Run
    /// or drop it before asking for the next; if it fails or is dropped, the next one covers its records.
    ///
    /// It also fails if a merge has failed since the last checkpoint, which is how damage that a merge finds
    /// comes to light.
    pub fn checkpoint(&mut self) -> Checkpoint {
        let mut state = self.shared.state.write();
        if self.table.len() > 0 {
            state.frozen.push(Arc::new(mem::take(&mut self.table)));
        }
        let (watermark, frozen, mut runs) = (state.watermark, state.frozen.clone(), state.runs.clone());
        let shared = self.shared.clone();
        Box::new(move |dir| {
            runs.extend(shared.flush(&frozen, watermark)?);
            let failure = shared.state.write().merging.take_failure();
            merge::request(&shared);
            failure?;
            runs.retain(|run| run.description.format.last_expiry > watermark);
            for run in &runs {
                run.link_into(&shared.folder, dir)?;
            }
            if !runs.is_empty() {
                File::open(dir)?.sync_all()?;
            }
            Ok(Manifest { watermark, runs: runs.iter().map(|run| run.description).collect() }.encode())
        })
    }

    pub fn stats(&self) -> Stats {
        let state = self.shared.state.read();
        let mut stats =
            Stats { files: state.runs.len(), merging: state.merging.is_busy(), ..Stats::default() };
        for table in state.frozen.iter().map(Arc::as_ref).chain([&self.table]) {
            stats.records += table.len() as u64;
            stats.memory_bytes += table.memory_bytes();
        }
        for run in &state.runs {
            stats.records += run.description.records as u64;
            stats.memory_bytes += run.memory_bytes();
            stats.disk_bytes += run.disk_bytes();
        }
        stats
    }
}

impl Store for Index {
    fn insert(&mut self, records: &[Record]) -> io::Result<Vec<Option<u64>>> {
        let keys: Vec<_> = records.iter().map(|record| key::spread(record.key)).collect();
        let state = self.shared.state.read();
        let mut owners = state.find(&keys)?;
        for ((owner, &record), key) in owners.iter_mut().zip(records).zip(keys) {
            *owner = owner.or_else(|| self.table.insert(Record { key, ..record }, state.watermark));
        }
        Ok(owners)
    }

    fn get(&self, key: u128) -> io::Result<Option<u64>> {
        let (key, state) = (key::spread(key), self.shared.state.read());
        Ok(state.find(&[key])?[0].or_else(|| self.table.get(key, state.watermark)))
    }

    fn forget_through(&mut self, watermark: Minute) {
        let mut state = self.shared.state.write();
        state.watermark = state.watermark.max(watermark);
        drop(state);
        merge::request(&self.shared);
    }
}

impl Shared {
    /// Replaces frozen tables with a run.
    fn flush(&self, tables: &[Arc<Table>], watermark: Minute) -> io::Result<Option<Arc<Run>>> {
        let run = table::flush(tables, watermark, &self.folder)?.map(Arc::new);
        let mut state = self.state.write();
        remove(&mut state.frozen, tables);
        state.runs.extend(run.clone());
        Ok(run)
    }
}

impl State {
    /// The unexpired value under each key, in the frozen tables or the runs.
    fn find(&self, keys: &[u128]) -> io::Result<Vec<Option<u64>>> {
        let frozen = |&key: &u128| self.frozen.iter().find_map(|table| table.get(key, self.watermark));
        let mut owners: Vec<_> = keys.iter().map(frozen).collect();
        for run in self.runs.iter().filter(|run| run.description.format.last_expiry > self.watermark) {
            run.find(keys, self.watermark, &mut owners)?;
        }
        Ok(owners)
    }
}

pub(crate) fn remove<T>(list: &mut Vec<Arc<T>>, gone: &[Arc<T>]) {
    list.retain(|item| !gone.iter().any(|gone| Arc::ptr_eq(item, gone)));
}
