//! The mark: proof, kept where a reboot clears it, that a replica's disk has not gone back in time.
//!
//! It is raised before any vote or acknowledgement that depends on it, and is absent while the replica is
//! recovering. A start that finds its disk at or past the mark skips recovery.
//!
//! It is never synced. So its checksum covers the kernel's boot ID, in case its folder does outlive a reboot.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use crate::disk::files::{checksum, decode, encode};
use crate::raft::{LogId, ReplicaId, Vote};

const MARK_VERSION: u8 = 1;
const MARK_BYTES: usize = 128;

static BOOT: LazyLock<Vec<u8>> =
    LazyLock::new(|| fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default());

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub id: ReplicaId,
    pub vote: Option<Vote>,
    pub synced: Option<LogId>,
}

impl Mark {
    /// A mark that cannot be read is as good as none.
    pub(crate) fn read(path: &Path) -> Option<Self> {
        Self::decode(&fs::read(path).ok()?, &BOOT)
    }

    /// One small write in place, which a killed process makes wholly or not at all.
    pub(crate) fn write(&self, file: &File) -> io::Result<()> {
        let mut bytes = encode(&(MARK_VERSION, self));
        bytes.resize(MARK_BYTES, 0);
        bytes.extend(checksum_in(&BOOT, &bytes));
        file.write_all_at(&bytes, 0)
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
        Mark { id: ReplicaId::fresh(crate::api::NodeId(1)), vote: None, synced: None }
            .write(file.as_file())
            .unwrap();
        assert!(!BOOT.is_empty() && Mark::read(file.path()).is_some());
        assert!(Mark::decode(&fs::read(file.path()).unwrap(), b"another boot").is_none());
    }
}
