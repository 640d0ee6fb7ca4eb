//! Entry points for the targets in `tools/fuzz`. Each runs one of the crate's private parsers, and asserts
//! what must hold of it.

use std::path::Path;

use futures::executor::block_on;
use openraft::EntryPayload;
use openraft::raft::{SnapshotResponse, StreamAppendResult, TransferLeaderResponse, VoteResponse};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::api::{Directory, Entry};
use crate::disk::files::{self, decode, encode};
use crate::disk::{Cipher, Kernel, MIN_BLOCK_BYTES};
use crate::log::Codec;
use crate::log::batch::{Destination, write_batch};
use crate::log::segments::{Segments, path_in};
use crate::message::{Append, HeartbeatAck, RaftMessage, RecoveryStatus, Refusal, Request};
use crate::net::{Packet, frame};
use crate::raft::{LogEntry, ReplicaId, Types, log_id};

/// Checks that whatever frames start `bytes` are written back as they were.
pub fn frames(bytes: &[u8]) {
    let (sender, mut queue) = tokio::sync::mpsc::channel(bytes.len() + 1);
    let mut rest = bytes;
    let mut whole = 0;
    let mut written = Vec::new();
    while let Ok(frame) = block_on(frame::read(&mut rest, || {})) {
        whole = bytes.len() - rest.len();
        join_append(&frame.1);
        assert!(sender.try_send(frame).is_ok());
    }
    drop(sender);
    block_on(frame::write_all(&mut written, &mut queue)).expect("memory takes every write");
    assert_eq!(written, bytes[..whole]);
}

/// Checks that an append's entries take its blobs in order, or that it is refused.
fn join_append(Packet { message, blobs }: &Packet) {
    if let Ok(Request::Raft { message: RaftMessage::Append(append), .. }) = decode(message) {
        let outline = encode(&append);
        if let Ok((again, taken)) = append.join(blobs.clone()).map(Append::split) {
            assert!(encode(&again) == outline && blobs.starts_with(&taken));
        }
    }
}

/// Checks that whatever decodes as a request or a reply survives another round trip.
pub fn message(bytes: &[u8]) {
    fn survives<T: Serialize + DeserializeOwned>(bytes: &[u8]) {
        if let Ok(once) = decode::<T>(bytes).map(|value| encode(&value)) {
            assert_eq!(encode(&decode::<T>(&once).expect("it was just encoded")), once);
        }
    }
    survives::<Request>(bytes);
    survives::<Result<std::time::SystemTime, Refusal>>(bytes);
    survives::<Result<Directory, Refusal>>(bytes);
    survives::<Result<Vec<Result<HeartbeatAck, Refusal>>, Refusal>>(bytes);
    survives::<Result<RecoveryStatus, Refusal>>(bytes);
    survives::<Result<ReplicaId, Refusal>>(bytes);
    survives::<Result<StreamAppendResult<Types>, Refusal>>(bytes);
    survives::<Result<VoteResponse<Types>, Refusal>>(bytes);
    survives::<Result<TransferLeaderResponse<Types>, Refusal>>(bytes);
    survives::<Result<SnapshotResponse<Types>, Refusal>>(bytes);
}

/// Writes batches of entries with bodies of these sizes into the empty `dir`, and lets `harm` at the file. Each
/// entry is then read as it was written, or is reported as damaged, or is gone with every batch from its own on.
pub fn segment(dir: &Path, batches: &[Vec<u16>], is_newest: bool, harm: impl FnOnce(&Path)) {
    let cipher = Cipher::new(&[1; 32]);
    let codec = Codec { cipher: &cipher, salt: 7 };
    let create = |first: usize| {
        let path = path_in(dir, first as u64);
        (std::fs::File::create(&path).expect("the folder is there"), path)
    };
    let (file, path) = create(0);
    let mut written = Vec::new();
    let mut ends = vec![0];
    let mut offset = 0;
    for sizes in batches.iter().filter(|sizes| !sizes.is_empty()) {
        let entry = |(index, &size): (u64, &u16)| {
            let entry = Entry { head: index.to_string().into(), body: vec![index as u8; size.into()].into() };
            LogEntry { log_id: log_id(1, index), payload: EntryPayload::Normal(entry) }
        };
        let batch: Vec<_> = (written.len() as u64..).zip(sizes).map(entry).collect();
        let to =
            Destination { storage: &Kernel, file: &file, block_bytes: MIN_BLOCK_BYTES, allows_gaps: true };
        offset = write_batch(codec, &to, offset, &batch, |end| end).expect("the disk works").1;
        written.extend(batch);
        ends.push(written.len() as u64);
    }
    if !is_newest && !written.is_empty() {
        create(written.len());
    }
    harm(&path);
    let segments = match Segments::open(&Kernel, dir.into(), codec) {
        Ok(segments) => segments,
        Err(error) => return assert!(files::is_damage(&error), "{error}"),
    };
    let end = segments.newest().0.end;
    assert!(ends.contains(&end), "the log ends inside a batch");
    for entry in &written[..end as usize] {
        match segments.read(codec, entry.log_id.index..entry.log_id.index + 1, 0) {
            Ok(read) => assert_eq!(encode(&read), encode(&[entry].as_slice())),
            Err(error) => assert!(files::is_damage(&error), "{error}"),
        }
    }
}
