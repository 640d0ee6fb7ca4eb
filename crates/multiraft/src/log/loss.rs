//! The record that a replica's disk was found behind its mark.
//!
//! A mark that is ahead of its disk proves a loss. The replica has no mark while it recovers, so it keeps the
//! proof in two files until then. One is in its own folder, and outlasts a reboot. The other is beside the
//! marks, and outlasts another restore.

use std::io;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use super::mark::Mark;
use crate::api::GroupId;
use crate::disk::{Disk, files};
use crate::raft::{LogId, term_of};

/// How far a replica had come before its disk went back in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Loss {
    /// The term of its vote.
    pub term: u64,
    /// The last entry that it had synced, which may never have been committed. `None` if the disk has all that it synced, and
    /// lacks only entries that the others committed without it.
    pub synced: Option<LogId>,
    /// The last entry that it knew to be committed.
    pub committed: Option<LogId>,
}

impl Loss {
    /// What a mark that is ahead of its disk proves.
    pub(super) fn of(mark: &Mark) -> Self {
        let term = mark.vote.map_or(0, |vote| vote.leader_id.term);
        Self { term, synced: mark.synced, committed: mark.committed }
    }

    /// What a witness that is ahead of its disk proves.
    pub(crate) fn witnessed(committed: LogId, synced: Option<LogId>) -> Self {
        Self { term: term_of(&committed), synced, committed: Some(committed) }
    }

    /// Whether the disk has lost entries that it had synced.
    pub(crate) fn is_of_synced_entries(self) -> bool {
        self.synced.is_some()
    }

    /// The furthest of two losses, in each respect.
    pub(super) fn merge(self, other: Self) -> Self {
        Self {
            term: self.term.max(other.term),
            synced: self.synced.max(other.synced),
            committed: self.committed.max(other.committed),
        }
    }

    /// The losses that earlier starts have recorded. A record that is damaged, or is under another key, is none.
    pub(super) fn read(disk: &Disk, group: GroupId) -> io::Result<Vec<Self>> {
        let mut losses = Vec::new();
        for path in paths(disk, group) {
            match files::read(&disk.cipher, &path) {
                Ok(loss) => losses.push(loss),
                Err(error) if files::is_damage(&error) || files::is_misuse(&error) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(losses)
    }

    /// Records it durably.
    pub(super) fn save(&self, disk: &Disk, group: GroupId) -> io::Result<()> {
        paths(disk, group).iter().try_for_each(|path| files::replace(disk, path, self))
    }

    /// Deletes the records, if there are any.
    pub(super) fn forget(disk: &Disk, group: GroupId) -> io::Result<()> {
        for path in paths(disk, group) {
            let folder = path.parent().expect("a file in a folder");
            files::unless_missing(disk.storage.remove(&path).and_then(|()| disk.storage.sync_dir(folder)))?;
        }
        Ok(())
    }
}

fn paths(disk: &Disk, group: GroupId) -> [PathBuf; 2] {
    [disk.group_dir(group).join("lost"), disk.loss_path(group)]
}
