//! Decrypts a node's files with its storage key, so that a check can see all that an operator could learn
//! from its own disks.

use std::fs::File;
use std::io;
use std::path::Path;

use bytes::Bytes;
use openraft::EntryPayload;

use crate::disk::{Cipher, files};
use crate::log::{Codec, Meta};

/// The plaintext in one file of a data directory, by log index: the heads of a segment's entries, or a
/// checkpoint's state. Other files hold none. It changes nothing, and stops at the first damaged entry.
pub fn decrypt_file(storage_key: &[u8; 32], path: &Path) -> io::Result<Vec<(u64, Bytes)>> {
    let cipher = Cipher::new(storage_key);
    let folder = path.parent().unwrap_or(path);
    if path.ends_with("state") {
        let index = folder.file_name().and_then(|name| name.to_str()?.parse().ok()).unwrap_or(0);
        return Ok(vec![(index, files::read(&cipher, path)?)]);
    } else if !folder.ends_with("log") {
        return Ok(Vec::new());
    }
    let meta: Meta = files::read(&cipher, &folder.with_file_name("meta"))?;
    let codec = Codec { cipher: &cipher, salt: meta.salt };
    let file = File::open(path)?;
    let mut heads = Vec::new();
    let mut offset = 0;
    while let Some(header) = codec.header(&file, offset)? {
        let Ok(entry) = codec.entry(&file, offset, header.id.index) else { break };
        if let EntryPayload::Normal(entry) = entry.payload {
            heads.push((header.id.index, entry.head));
        }
        offset = header.next(offset);
    }
    Ok(heads)
}
