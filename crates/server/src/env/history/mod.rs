//! Keeps a group's [archive](state::archive) on disk, so that neither memory nor a checkpoint's state grows with it.
//!
//! Only checkpoints write files, on their own thread, and no file ever changes. So a checkpoint shares them by hard links, a
//! snapshot carries them as they are, and a power cut leaves the last checkpoint whole. The machine takes up the new files at its
//! next entry.

mod files;
mod merging;
mod packs;
mod reads;
mod volume;

use std::{collections::BTreeMap, io, ops::RangeInclusive, path::Path, sync::Arc};

use bytes::Bytes;
use multiraft::Checkpointer;
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use state::{
    archive::{Archive, Key, Row, Shelf},
    control::Control,
    format::append,
};

pub(super) use self::files::Saved;
use self::{files::Files, reads::Reads};

/// How many times sums may cool between two checkpoints. Each time is at most about 16 MB.
const MOST_UNSAVED_COOLINGS: u64 = 3;

type Rows<'a> = Box<dyn Iterator<Item = io::Result<Row>> + 'a>;

/// Somewhere that rows are.
trait Source: Send + Sync {
    /// Those with these keys, in order. Nothing after an error means anything.
    fn read(&self, keys: RangeInclusive<Key>) -> Rows<'_>;
}

impl Source for BTreeMap<Key, Bytes> {
    fn read(&self, keys: RangeInclusive<Key>) -> Rows<'_> {
        Box::new(self.rows(keys).map(Ok))
    }
}

fn damage(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("a file of history {what}"))
}

/// One machine's history on disk. Each of its commands and queries goes through this.
pub(super) struct History {
    files: Files,
    reads: Reads,
    /// What the last checkpoint has left, until the machine takes it up.
    shelved: Arc<Mutex<Option<Shelved>>>,
    /// The [`Archive::coolings`] of the last state that was frozen for a checkpoint.
    coolings: u64,
}

struct Shelved {
    files: Files,
    /// The rows that are loose no more.
    keys: Vec<Key>,
}

/// A state that has an archive.
pub(super) trait Archived: state::format::Checkpoint + Default + Send + 'static {
    /// It is `None` for a control that has not been founded.
    fn archive(&mut self) -> Option<&mut Archive>;

    fn as_control(&mut self) -> Option<&mut Control> {
        None
    }
}

impl History {
    /// The state of a checkpoint, or an empty one, with its history.
    pub(super) fn open<S: Archived>(work_dir: &Path, from: Option<(&[u8], &Path)>) -> io::Result<(S, Self)> {
        let mut history = Self {
            files: Files::new(work_dir),
            reads: Reads::default(),
            shelved: Arc::default(),
            coolings: 0,
        };
        let Some((bytes, dir)) = from else { return Ok((S::default(), history)) };
        let saved = Saved::split(bytes)?;
        let mut state: S = state::load(saved.state)?;
        history.files.open(saved, dir, state.as_control())?;
        if let Some(archive) = state.archive() {
            history.attach(archive);
            history.coolings = archive.coolings();
        }
        Ok((state, history))
    }

    fn attach(&self, archive: &mut Archive) {
        archive.shelves = self.files.sources().map(|source| self.reads.watch(source)).collect();
    }

    pub(super) fn has_files(&self) -> bool {
        self.files.sources().next().is_some()
    }

    /// Drops the rows from memory that the last checkpoint has written. It must come before the state is frozen for the next.
    pub(super) fn take_up(&mut self, archive: Option<&mut Archive>) {
        let shelved = self.shelved.lock().take();
        let Some((Shelved { files, keys }, archive)) = shelved.zip(archive) else { return };
        keys.iter().for_each(|key| _ = archive.loose.remove(key));
        self.files.replace(files);
        self.attach(archive);
    }

    /// Whether sums have cooled since the last checkpoint. They wait in memory for the next.
    pub(super) fn is_behind(&self, coolings: u64) -> bool {
        coolings > self.coolings
    }

    /// Whether so many have that the group must wait for it.
    pub(super) fn is_far_behind(&self, coolings: u64) -> bool {
        coolings >= self.coolings + MOST_UNSAVED_COOLINGS
    }

    pub(super) fn apply(&self, command: impl FnOnce() -> io::Result<Vec<u8>>) -> io::Result<Bytes> {
        self.reads.apply(command).map(Bytes::from)
    }

    pub(super) fn query(&self, machine: &impl state::Machine, query: &[u8]) -> io::Result<Bytes> {
        self.reads.query(true, || machine.query(query)).map(Bytes::from)
    }

    /// The answer, unless it takes a file.
    pub(super) fn query_at_once(
        &self,
        machine: &impl state::Machine,
        query: &[u8],
    ) -> io::Result<Option<Bytes>> {
        match self.reads.query(false, || machine.query(query)) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(None),
            answer => answer.map(|bytes| Some(bytes.into())),
        }
    }

    /// Saves a `frozen` state as `encode` has it, with as few rows as can be. Checkpoints are taken one at a time, and one that
    /// fails has the machine opened anew.
    pub(super) fn checkpoint<S: Archived>(
        &mut self,
        mut frozen: S,
        encode: impl FnOnce(S, &Path) -> io::Result<Vec<u8>> + Send + 'static,
    ) -> Checkpointer {
        self.coolings = frozen.archive().map_or(0, |archive| archive.coolings());
        let (mut files, shelved, is_sound) = (self.files.clone(), self.shelved.clone(), self.reads.check());
        Box::new(move |dir| {
            is_sound?;
            let (format, mut keys) = (frozen.format(), Vec::new());
            if let Some(archive) = frozen.archive() {
                archive.shelves.clear();
                keys.extend(archive.loose.keys());
                if format.has(state::Capability::Archives) {
                    files.shelve(archive)?;
                }
            }
            if let Some(control) = frozen.as_control().filter(|_| format == state::Format::V5) {
                files.pack(control)?;
            }
            keys.retain(|key| frozen.archive().is_some_and(|archive| !archive.loose.contains_key(key)));
            let bytes = files.save(dir, encode(frozen, dir)?);
            *shelved.lock() = Some(Shelved { files, keys });
            bytes
        })
    }

    /// Takes every row out of a `frozen` state.
    pub(super) fn drain<S: Archived>(&self, frozen: &mut S) -> Drained {
        let archive = frozen.archive().map(|archive| {
            archive.shelves.clear();
            let loose = std::mem::take(&mut archive.loose);
            (archive.clone(), loose)
        });
        let (archive, loose) = archive.unwrap_or_default();
        Drained { archive, sources: self.files.sources().chain([Arc::new(loose) as _]).collect() }
    }
}

/// All of an archive's rows, for a digest.
pub(super) struct Drained {
    archive: Archive,
    sources: Vec<Arc<dyn Source>>,
}

impl Drained {
    pub(super) fn rows(&self) -> impl Iterator<Item = io::Result<Row>> {
        files::live_rows(&self.archive, self.sources.iter().map(|source| &**source).collect(), Vec::new())
    }

    /// The hash of the rest of a `state` and these.
    pub(super) fn hash(&self, state: &[u8]) -> io::Result<u64> {
        let mut hash = Sha256::new_with_prefix(state);
        for row in self.rows() {
            hash.update(append(&row?, Vec::new()));
        }
        Ok(shorten(hash))
    }
}

pub(super) fn shorten(hash: Sha256) -> u64 {
    u64::from_le_bytes(*hash.finalize().first_chunk().expect("a hash is longer than that"))
}
