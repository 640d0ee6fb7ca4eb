//! The byte format of a log segment.
//!
//! A segment is a series of *write batches*. A write batch is what one sync makes durable: records back to
//! back, then zeros up to a block boundary. No block of a batch is written again while the log holds it, so a
//! torn write cannot harm an earlier batch. A batch starts only once the one before it is synced, so a bad
//! batch with another after it is damage, not a torn tail. After the last batch the file may hold zeros, or
//! records that the log has passed for good.
//!
//! A record is a header, the entry's encrypted head, and its body.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use bytes::{Buf, BufMut, Bytes};
use openraft::EntryPayload;

use crate::api::Entry;
use crate::disk::Cipher;
use crate::disk::files::{checksum, damage, decode, encode};
use crate::raft::{LogEntry, LogId, log_id, term_of};

/// The unit in which a disk is assumed to write, and the alignment that direct I/O needs.
pub(crate) const BLOCK_BYTES: u64 = 4096;
const HEADER_BYTES: usize = 40;

/// The kind of record for the empty entry that opens a leader's term.
const BLANK: u8 = 0;
/// The kind for a user's entry.
const NORMAL: u8 = 1;
/// The kind for a membership, which is stored as the head.
const MEMBERSHIP: u8 = 2;

/// The fixed-size start of a record: its entry, its place in its batch, and its parts' lengths and checksums.
#[derive(Clone, Copy)]
pub(crate) struct Header {
    pub id: LogId,
    kind: u8,
    pub opens_batch: bool,
    pub closes_batch: bool,
    head_len: u32,
    body_len: u32,
    head_sum: u32,
    body_sum: u32,
}

impl Header {
    /// Where the next record starts, if this one starts at `offset`.
    pub(crate) fn next(&self, offset: u64) -> u64 {
        let end = offset + HEADER_BYTES as u64 + u64::from(self.head_len) + u64::from(self.body_len);
        if self.closes_batch { end.next_multiple_of(BLOCK_BYTES) } else { end }
    }
}

/// Encodes and decodes one replica's records. The replica's secret salt is part of each header's checksum and
/// is authenticated with each head, so neither a body's contents nor another replica's file can pass for a
/// record.
#[derive(Clone, Copy)]
pub(crate) struct Codec<'a> {
    pub cipher: &'a Cipher,
    pub salt: u64,
}

impl Codec<'_> {
    /// A record's header, head and body. `opens` and `closes` say whether it is the first and last of its
    /// batch.
    pub(crate) fn encode<'e>(
        &self,
        entry: &'e LogEntry,
        opens: bool,
        closes: bool,
    ) -> (Vec<u8>, Vec<u8>, &'e [u8]) {
        let encrypt = |plain: &[u8]| self.cipher.encrypt(&self.context(entry.log_id), plain);
        let (kind, head, body) = match &entry.payload {
            EntryPayload::Blank => (BLANK, Vec::new(), &[][..]),
            EntryPayload::Normal(entry) => (NORMAL, encrypt(&entry.head), &entry.body[..]),
            EntryPayload::Membership(membership) => (MEMBERSHIP, encrypt(&encode(membership)), &[][..]),
        };
        let mut header = Vec::with_capacity(HEADER_BYTES);
        header.put_u64_le(term_of(&entry.log_id));
        header.put_u64_le(entry.log_id.index);
        header.put_slice(&[kind, opens.into(), closes.into(), 0]);
        for field in [head.len() as u32, body.len() as u32, checksum(&head), checksum(body)] {
            header.put_u32_le(field);
        }
        header.put_u32_le(self.header_sum(&header));
        (header, head, body)
    }

    /// Reads the header at `offset`, or returns `None` if no intact one is there.
    pub(crate) fn header(&self, file: &File, offset: u64) -> io::Result<Option<Header>> {
        let mut bytes = [0; HEADER_BYTES];
        if !read_at(file, &mut bytes, offset)? {
            return Ok(None);
        }
        let (mut fields, mut sum) = bytes.split_at(HEADER_BYTES - 4);
        if self.header_sum(fields) != sum.get_u32_le() {
            return Ok(None);
        }
        let id = log_id(fields.get_u64_le(), fields.get_u64_le());
        let [kind, opens, closes, _] = fields.get_u32().to_be_bytes();
        Ok(Some(Header {
            id,
            kind,
            opens_batch: opens != 0,
            closes_batch: closes != 0,
            head_len: fields.get_u32_le(),
            body_len: fields.get_u32_le(),
            head_sum: fields.get_u32_le(),
            body_sum: fields.get_u32_le(),
        }))
    }

    /// The encrypted head and the body, or `None` if they are not intact.
    pub(crate) fn contents(
        &self,
        file: &File,
        offset: u64,
        header: &Header,
    ) -> io::Result<Option<(Bytes, Bytes)>> {
        let mut bytes = vec![0; header.head_len as usize + header.body_len as usize];
        let whole = read_at(file, &mut bytes, offset + HEADER_BYTES as u64)?;
        let mut body = Bytes::from(bytes);
        let head = body.split_to(header.head_len as usize);
        let intact = whole && checksum(&head) == header.head_sum && checksum(&body) == header.body_sum;
        Ok(intact.then_some((head, body)))
    }

    /// Reads an entry that was synced, so any flaw is damage.
    pub(crate) fn entry(&self, file: &File, offset: u64, index: u64) -> io::Result<LogEntry> {
        let damaged = || damage(format!("entry {index} is damaged"));
        let header =
            self.header(file, offset)?.filter(|header| header.id.index == index).ok_or_else(damaged)?;
        let (head, body) = self.contents(file, offset, &header)?.ok_or_else(damaged)?;
        let decrypt = || self.cipher.decrypt(&self.context(header.id), &head).map_err(|_| damaged());
        let payload = match header.kind {
            BLANK => EntryPayload::Blank,
            NORMAL => EntryPayload::Normal(Entry { head: decrypt()?.into(), body }),
            MEMBERSHIP => EntryPayload::Membership(decode(&decrypt()?)?),
            _ => return Err(damaged()),
        };
        Ok(LogEntry { log_id: header.id, payload })
    }

    fn header_sum(&self, fields: &[u8]) -> u32 {
        checksum(fields) ^ self.salt as u32
    }

    fn context(&self, id: LogId) -> Vec<u8> {
        [self.salt, term_of(&id), id.index].map(u64::to_le_bytes).concat()
    }
}

/// False if the file ends first.
fn read_at(file: &File, bytes: &mut [u8], offset: u64) -> io::Result<bool> {
    match file.read_exact_at(bytes, offset) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        result => result.map(|()| true),
    }
}
