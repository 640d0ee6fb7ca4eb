//! The part of an index that its owner, its checkpoints and the merge thread all use, under one lock.

use std::{io, sync::Arc, time::Instant};

use parking_lot::{Mutex, RwLock};

use crate::{
    forgotten::Forgotten,
    memtable::{self, Memtable},
    recent::Recent,
    sorted_file::{Folder, SortedFile},
};

/// What checkpoints and merges share with the index.
pub(crate) struct Shared {
    pub folder: Folder,
    pub state: RwLock<State>,
}

/// Everything in an index but the memtable that takes inserts.
#[derive(Default)]
pub(crate) struct State {
    pub forgotten: Forgotten,
    /// Memtables that checkpoints have frozen but not yet written.
    pub frozen: Vec<Arc<Memtable>>,
    pub files: Vec<Arc<SortedFile>>,
    pub recent: Mutex<Recent>,
    pub merging: MergeStatus,
    /// When a file of a forgotten cohort was first replaced, since the last checkpoint. That still holds its space.
    pub freed_at: Option<Instant>,
}

impl Shared {
    /// Replaces frozen memtables with a sorted file.
    pub(crate) fn flush(
        &self,
        memtables: &[Arc<Memtable>],
        forgotten: &Forgotten,
    ) -> io::Result<Option<Arc<SortedFile>>> {
        let file = memtable::flush(memtables, forgotten, &self.folder)?.map(Arc::new);
        let mut state = self.state.write();
        remove(&mut state.frozen, memtables);
        state.files.extend(file.clone());
        Ok(file)
    }
}

impl State {
    /// The unexpired value under each key, in the frozen memtables or the files.
    pub(crate) fn find(&self, keys: &[u128]) -> io::Result<Vec<Option<u64>>> {
        let frozen = |&key: &u128| self.frozen.iter().find_map(|memtable| memtable.get(key, &self.forgotten));
        let mut owners: Vec<_> = keys.iter().map(frozen).collect();
        let mut recent = self.recent.lock();
        recent.age();
        for file in self.files.iter().filter(|file| file.may_keep_any(&self.forgotten)) {
            file.find(keys, &self.forgotten, &mut recent, &mut owners)?;
        }
        Ok(owners)
    }
}

/// Removes from `list` the very items that `gone` points to.
pub(crate) fn remove<T>(list: &mut Vec<Arc<T>>, gone: &[Arc<T>]) {
    list.retain(|item| !gone.iter().any(|gone| Arc::ptr_eq(item, gone)));
}

/// Whether the merge thread has work for an index.
#[derive(Default)]
pub(crate) enum MergeStatus {
    #[default]
    Idle,
    Busy,
    /// Merging waits until a checkpoint has reported this.
    Failed(io::Error),
}

impl MergeStatus {
    pub(crate) fn is_busy(&self) -> bool {
        matches!(self, Self::Busy)
    }

    pub(crate) fn take_failure(&mut self) -> io::Result<()> {
        match std::mem::take(self) {
            Self::Failed(error) => return Err(error),
            other => *self = other,
        }
        Ok(())
    }
}
