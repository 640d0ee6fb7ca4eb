//! A checkpoint's manifest: a version byte, the contents, and a CRC-32 of both.

use std::io;

use serde::{Deserialize, Serialize};

use crate::{Minute, invalid, sorted_file::Description};

const VERSION: u8 = 1;

/// The list of sorted files that make up one checkpoint, with its watermark.
#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub watermark: Minute,
    pub files: Vec<Description>,
}

impl Manifest {
    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_extend(self, vec![VERSION]).expect("a manifest is plain data");
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    /// Another version is `Unsupported`, not `InvalidData`: the caller rebuilds a replica that is damaged.
    pub(crate) fn decode(bytes: &[u8]) -> io::Result<Self> {
        let damaged = || invalid("the replay index's manifest is damaged".into());
        let (body, checksum) = bytes.split_last_chunk().ok_or_else(damaged)?;
        match body {
            _ if crc32fast::hash(body) != u32::from_le_bytes(*checksum) => Err(damaged()),
            [VERSION, contents @ ..] => postcard::from_bytes(contents).map_err(|_| damaged()),
            [version, ..] => Err(io::Error::new(
                io::ErrorKind::Unsupported,
                format!(
                    "the replay index has format version {version}, but this splitsum reads only version \
                 {VERSION}: upgrade it"
                ),
            )),
            [] => Err(damaged()),
        }
    }
}
