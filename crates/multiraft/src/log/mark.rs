//! The mark: a small file which proves that a replica's disk has not gone back in time.
//!
//! A disk that was restored from an old copy looks valid from inside. So the replica also records its vote
//! and its last synced entry outside the data directory, in storage that a reboot clears. A start that finds
//! its disk at or past the mark is a mere restart of the process, and skips recovery. One that finds its disk
//! behind the mark has proof of a `loss`.
//!
//! The mark is raised before any vote or acknowledgement that depends on it, and is absent while the replica
//! is recovering. It is never synced. So its checksum covers the kernel's boot ID, in case its folder does
//! outlive a reboot.
//!
//! Other members take a node's "empty" to mean that the replica will recover before it takes part again. So a node *voids* the mark
//! before it says that. The files may turn up again, as when a volume was not mounted, and a void mark still shows what they lack.

use std::fs::{self, File};
use std::io::{self, IoSlice};
use std::path::Path;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use crate::disk::Storage;
use crate::disk::files::{at, checksum, decode, encode};
use crate::raft::{LogId, ReplicaId, Vote};

const MARK_VERSION: u8 = 1;
/// A mark is padded to this size, so that each write covers the last one whole.
const MARK_BYTES: usize = 128;

/// The kernel's boot ID.
pub(crate) static BOOT: LazyLock<Vec<u8>> =
    LazyLock::new(|| fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default());

/// How far a replica's disk is known to have come.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub id: ReplicaId,
    pub vote: Option<Vote>,
    pub synced: Option<LogId>,
    /// The last entry that the replica knew to be committed. A mark that ends before this field is padded with
    /// zeros, which read as `None`.
    pub committed: Option<LogId>,
    /// Whether the node may since have said that it has no such replica. Padding reads as false.
    pub is_void: bool,
}

impl Mark {
    /// A mark that is not intact is as good as none.
    pub(crate) fn read(path: &Path) -> io::Result<Option<Self>> {
        match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            bytes => Ok(Self::decode(&bytes?, &BOOT)),
        }
    }

    /// Voids the mark at `path`, if there is one. Its replica must not be open.
    pub(crate) fn void(storage: &dyn Storage, path: &Path) -> io::Result<()> {
        let void = || match Self::read(path)? {
            Some(mark) => {
                Self { is_void: true, ..mark }.write(storage, &File::options().write(true).open(path)?)
            }
            None => Ok(()),
        };
        void().map_err(|error| at(path, error))
    }

    /// Overwrites the mark with one small write in place, which a killed process makes wholly or not at all.
    pub(crate) fn write(&self, storage: &dyn Storage, file: &File) -> io::Result<()> {
        let mut bytes = encode(&(MARK_VERSION, self));
        bytes.resize(MARK_BYTES, 0);
        bytes.extend(checksum_in(&BOOT, &bytes));
        storage.write(file, 0, &mut [IoSlice::new(&bytes)])
    }

    fn decode(bytes: &[u8], boot: &[u8]) -> Option<Self> {
        let (rest, sum) = bytes.split_last_chunk()?;
        let (version, mark): (u8, Self) = decode(rest).ok()?;
        (checksum_in(boot, rest) == *sum && version == MARK_VERSION).then_some(mark)
    }
}

fn checksum_in(boot: &[u8], bytes: &[u8]) -> [u8; 4] {
    checksum(&[boot, bytes].concat()).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_that_outlives_a_reboot_is_as_good_as_none() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let id = ReplicaId::fresh(crate::api::NodeId(1));
        Mark { id, vote: None, synced: None, committed: None, is_void: false }
            .write(&crate::disk::Kernel, file.as_file())
            .unwrap();
        assert!(!BOOT.is_empty() && Mark::read(file.path()).unwrap().is_some());
        assert!(Mark::decode(&fs::read(file.path()).unwrap(), b"another boot").is_none());
    }
}
