//! Decrypts a node's files with its storage key, so that a check can see all that an operator could learn
//! from its own disks. A test of upgrades can also have them rewritten as the last release kept them.

use std::fs::File;
use std::io;
use std::path::Path;

use bytes::Bytes;
use openraft::EntryPayload;

use crate::api::{Config, GroupId, NodeId};
use crate::checkpoint::Manifest;
use crate::disk::{Cipher, Disk, files};
use crate::log::shared::unwrap_record;
use crate::log::{Codec, Meta, segments};
use crate::raft::LogEntry;

/// The plaintext in one file of a data directory, by log index: the heads of a segment's entries, or a
/// checkpoint's state. Other files hold none. It changes nothing, and stops at the first damaged entry.
pub fn decrypt_file(storage_key: &[u8; 32], path: &Path) -> io::Result<Vec<(u64, Bytes)>> {
    let cipher = Cipher::new(storage_key);
    let folder = path.parent().unwrap_or(path);
    if path.ends_with("state") {
        let index = folder.file_name().and_then(|name| name.to_str()?.parse().ok()).unwrap_or(0);
        Ok(vec![(index, files::read(&cipher, path)?)])
    } else if folder.ends_with("shared/log") {
        let records = read_segment(&cipher, files::read(&cipher, &folder.with_file_name("salt"))?, path)?;
        Ok(records.into_iter().filter_map(|record| head_of(unwrap_record(record).ok()?.1)).collect())
    } else if folder.ends_with("log") {
        let meta: Meta = files::read(&cipher, &folder.with_file_name("meta"))?;
        Ok(read_segment(&cipher, meta.salt, path)?.into_iter().filter_map(head_of).collect())
    } else {
        Ok(Vec::new())
    }
}

/// The heads of a replica's entries in the node's shared log, by log index. Its own segments may lack the last of them.
pub fn decrypt_shared(
    storage_key: &[u8; 32],
    data_dir: &Path,
    group: GroupId,
) -> io::Result<Vec<(u64, Bytes)>> {
    let cipher = Cipher::new(storage_key);
    let meta: Meta = files::read(&cipher, &data_dir.join(format!("groups/{group}/meta")))?;
    let salt = files::read(&cipher, &data_dir.join("shared/salt"))?;
    let folder = data_dir.join("shared/log");
    let mut heads = Vec::new();
    for first in files::numbered(&folder)? {
        for record in read_segment(&cipher, salt, &segments::path_in(&folder, first))? {
            let (tag, entry) = unwrap_record(record)?;
            if tag == meta.tag(group) {
                heads.extend(head_of(entry));
            }
        }
    }
    Ok(heads)
}

/// The format version with which a data directory is marked, if it has a mark that can be read. It fails if that is too new.
pub fn stored_format(storage_key: &[u8; 32], data_dir: &Path) -> io::Result<Option<u8>> {
    match files::read_with_version::<NodeId>(&Cipher::new(storage_key), &data_dir.join("node")) {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => Err(error),
        marked => Ok(marked.ok().map(|(version, _)| version)),
    }
}

/// Takes from a stopped node's replica all that the last release does not write.
#[doc(hidden)]
pub fn rewrite_as_last_release(config: &Config, group: GroupId) -> io::Result<()> {
    let disk = Disk::open(config)?;
    let [meta, checkpoints] = ["meta", "checkpoints"].map(|name| disk.group_dir(group).join(name));
    files::replace(&disk, &meta, &files::read::<Meta>(&disk.cipher, &meta)?)?;
    for index in files::numbered(&checkpoints)? {
        let manifest = checkpoints.join(format!("{index}/manifest"));
        files::replace(&disk, &manifest, &files::read::<Manifest>(&disk.cipher, &manifest)?)?;
    }
    disk.unlock()
}

fn read_segment(cipher: &Cipher, salt: u64, path: &Path) -> io::Result<Vec<LogEntry>> {
    let codec = Codec { cipher, salt };
    let file = File::open(path)?;
    let mut entries = Vec::new();
    let mut offset = 0;
    while let Some(header) = codec.header(&file, offset)? {
        let Ok(entry) = codec.entry(&file, offset, header.id.index) else { break };
        entries.push(entry);
        offset = header.next(offset);
    }
    Ok(entries)
}

fn head_of(entry: LogEntry) -> Option<(u64, Bytes)> {
    let EntryPayload::Normal(normal) = entry.payload else { return None };
    Some((entry.log_id.index, normal.head))
}
