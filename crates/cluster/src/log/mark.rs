//! The mark: proof, kept where a reboot clears it, that a replica's disk has not gone back in time.
//!
//! It is raised before any vote or acknowledgement that depends on it, and is absent while the replica is
//! recovering. A start that finds its disk at or past the mark skips recovery.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::disk::files::{checksum, decode, encode};
use crate::raft::{LogId, ReplicaId, Vote};

const MARK_VERSION: u8 = 1;
const MARK_BYTES: usize = 128;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Mark {
    pub id: ReplicaId,
    pub vote: Option<Vote>,
    pub synced: Option<LogId>,
}

impl Mark {
    /// A mark that cannot be read is as good as none.
    pub fn read(path: &Path) -> Option<Self> {
        let bytes = fs::read(path).ok()?;
        let (rest, sum) = bytes.split_last_chunk()?;
        let (version, mark): (u8, Self) = decode(rest).ok()?;
        (checksum(rest).to_le_bytes() == *sum && version == MARK_VERSION).then_some(mark)
    }

    /// One small write in place, which a killed process makes wholly or not at all.
    pub fn write(&self, file: &File) -> io::Result<()> {
        let mut bytes = encode(&(MARK_VERSION, self));
        bytes.resize(MARK_BYTES, 0);
        bytes.extend(checksum(&bytes).to_le_bytes());
        file.write_all_at(&bytes, 0)
    }
}
