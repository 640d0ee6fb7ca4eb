//! A node's logs on a disk that records its writes, and what they hold.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, fs};

use openraft::{EntryPayload, LogIdOptionExt};
use rand::Rng;
use tempfile::TempDir;

use super::config_in;
use crate::api::{Entry, GroupId, NodeId};
use crate::disk::files::encode;
use crate::disk::recorder::{Crash, Recorder};
use crate::disk::{Disk, Sectors};
use crate::log::{Continuity, SharedLog, Store};
use crate::raft::{LogEntry, LogId, Membership, ReplicaId, log_id};

pub(super) const GROUPS: usize = 3;
pub(super) const USUAL_SECTORS: Sectors = Sectors { logical_bytes: 512, physical_bytes: 4096 };
/// Short, so that segments are soon filled and reused, but long enough for zeros to be written ahead.
const SEGMENT_BYTES: u64 = 160 << 10;

pub(super) struct Node {
    pub recorder: Arc<Recorder>,
    pub shared: Arc<SharedLog>,
    pub stores: Vec<Store>,
    /// What each store found when the node last opened them all.
    pub found: Vec<Continuity>,
    sectors: Sectors,
    /// At first it is zero, so that each call of [`SharedLog::tend`] ends a segment. A change holds from the next restart.
    pub checkpoint_interval: Duration,
    root: TempDir,
}

/// All that a replica has on disk.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Held {
    pub term: u64,
    pub purged: Option<LogId>,
    /// Each entry after that, encoded.
    pub entries: Vec<(LogId, Vec<u8>)>,
}

impl Node {
    /// A node with empty replicas, whose directory is marked with `format`.
    pub(super) fn new(sectors: Sectors, format: u8) -> Self {
        let root = tempfile::tempdir().unwrap();
        let disk = Disk::open(&config_in(root.path())).unwrap();
        disk.mark_format(NodeId(1), format).unwrap();
        disk.unlock().unwrap();
        let mut node = Self::start(root, sectors, 0).unwrap();
        for group in (0..GROUPS as u64).map(GroupId) {
            Store::create(&node.shared.disk, group, ReplicaId::fresh(NodeId(1))).unwrap();
        }
        node.shared.tend().unwrap();
        node.open_stores(GROUPS).unwrap();
        node
    }

    fn start(root: TempDir, sectors: Sectors, groups: usize) -> io::Result<Self> {
        let config = config_in(root.path());
        fs::create_dir_all(&config.mark_dir)?;
        let checkpoint_interval = Duration::ZERO;
        let recorder = Arc::new(Recorder::new(root.path(), &config.mark_dir, sectors));
        let shared = open_shared(root.path(), &recorder, checkpoint_interval)?;
        let mut node = Self {
            recorder,
            shared,
            stores: Vec::new(),
            found: Vec::new(),
            sectors,
            checkpoint_interval,
            root,
        };
        node.open_stores(groups).map(|()| node)
    }

    fn open_stores(&mut self, groups: usize) -> io::Result<()> {
        (self.stores, self.found) = Default::default();
        for group in (0..groups as u64).map(GroupId) {
            let (mut store, continuity) = Store::open(self.shared.clone(), group)?;
            store.start_marking()?;
            self.stores.push(store);
            self.found.push(continuity);
        }
        Ok(())
    }

    /// Opens every replica again, as after a failure of the disk.
    pub(super) fn reopen(&mut self) -> io::Result<()> {
        self.open_stores(GROUPS)
    }

    /// Forgets all that is in memory, as a process that is killed does.
    pub(super) fn restart(&mut self) -> io::Result<()> {
        self.shared.disk.unlock()?;
        self.shared = open_shared(self.root.path(), &self.recorder, self.checkpoint_interval)?;
        self.reopen()
    }

    /// Another node, started on what a crash at `moment` leaves of this one's files. The marks are left too.
    pub(super) fn after_crash(&self, moment: usize, crash: Crash, rng: &mut impl Rng) -> io::Result<Self> {
        let root = tempfile::tempdir()?;
        self.recorder.crash(moment, crash, rng, root.path());
        Self::start(root, self.sectors, GROUPS)
    }

    /// The same files, moved to a disk with other sectors.
    pub(super) fn moved_to(self, sectors: Sectors) -> Self {
        Self { sectors, ..self }.copy().unwrap()
    }

    /// Another node, started on this one's files as they are.
    pub(super) fn copy(&self) -> io::Result<Self> {
        self.after_crash(self.recorder.moment(), Crash::Kill, &mut rand::rng())
    }

    pub(super) fn data_dir(&self) -> PathBuf {
        config_in(self.root.path()).data_dir
    }

    /// Entries that continue a replica's log, with bodies of these sizes. A size of 1 or 2 stands for one of Raft's own.
    pub(super) fn next_entries(&self, group: usize, term: u64, body_sizes: &[usize]) -> Vec<LogEntry> {
        let entry = |(index, &size): (u64, &usize)| {
            let payload = match size {
                1 => EntryPayload::Blank,
                2 => EntryPayload::Membership(Membership::new_with_defaults(
                    vec![[ReplicaId::NOBODY].into()],
                    [],
                )),
                _ => {
                    let body = (0..size).map(|at| (at as u64 % 251 + index + term) as u8 | 1).collect();
                    EntryPayload::Normal(Entry { head: format!("{group}-{term}-{index}").into(), body })
                }
            };
            LogEntry { log_id: log_id(term, index), payload }
        };
        (self.stores[group].synced.next_index()..).zip(body_sizes).map(entry).collect()
    }

    /// Appends to several replicas through the shared log.
    pub(super) fn append_shared(&mut self, batches: &[(usize, Vec<LogEntry>)]) -> io::Result<()> {
        batches.iter().try_for_each(|(group, entries)| self.stores[*group].admit(entries))?;
        let tagged = batches.iter().map(|(group, entries)| (self.stores[*group].tag(), &entries[..]));
        self.shared.append(&Vec::from_iter(tagged))?;
        batches.iter().try_for_each(|(group, entries)| self.stores[*group].note_shared(entries))
    }

    /// What each replica holds. All of it must be settled, as it is when they have just been opened.
    pub(super) fn held(&self) -> io::Result<Vec<Held>> {
        self.stores.iter().map(Held::by).collect()
    }
}

pub(super) fn files_under(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|file| file.path());
    let mut files =
        Vec::from_iter(paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }));
    files.sort();
    files
}

pub(super) fn open_shared(
    root: &Path,
    recorder: &Arc<Recorder>,
    interval: Duration,
) -> io::Result<Arc<SharedLog>> {
    SharedLog::open(Disk::open_on(&config_in(root), recorder.clone(), SEGMENT_BYTES)?, interval)
}

impl Held {
    /// What a store holds, all of which must be settled.
    pub(super) fn by(store: &Store) -> io::Result<Self> {
        let mut held = Self { term: store.term(), purged: store.meta.purged, entries: Vec::new() };
        for index in store.meta.purged.next_index()..store.synced.next_index() {
            held.extend(&[store.read(index)?]);
        }
        Ok(held)
    }

    pub(super) fn extend(&mut self, entries: &[LogEntry]) {
        self.entries.extend(entries.iter().map(|entry| (entry.log_id, encode(entry))));
    }

    pub(super) fn last(&self) -> Option<LogId> {
        self.entries.last().map(|(id, _)| *id).or(self.purged)
    }
}

impl fmt::Debug for Held {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "term {}, purged {:?}:", self.term, self.purged.index())?;
        self.entries.iter().try_for_each(|(id, _)| write!(f, " {id}"))
    }
}
