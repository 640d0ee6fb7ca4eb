//! Batches that the Leader selects, which DAP-09 calls `fixed_size`. A task has them if it has a
//! [`batch_size`](crate::TaskOptions::batch_size).
//!
//! The Leader names a batch to the Helper by a [`BatchId`], in each job. A collector asks for the next batch under an
//! *idempotency key*, and gets the same batch whenever it asks with that key. The key is in the query from draft 20 on, and
//! Janus puts it there under DAP-18 too. Under DAP-09 the collection job's ID serves as the key.

use serde::{Deserialize, Serialize};

use crate::{
    BatchId, Malformed, Problem, Task,
    codec::{Reader, Writer, non_empty},
    collect::{read_request_tail, write_request_tail},
    job::read_batch_mode,
    task::LEADER_SELECTED,
};

/// DAP-09's `FixedSizeQueryType`s.
const BY_BATCH_ID: u8 = 0;
const CURRENT_BATCH: u8 = 1;
/// How the key of a numbered batch starts.
const NUMBERED: &[u8; 8] = b"splitsum";

/// The key under which splitsum's collectors ask for their batch with this `number`. So they have no key to store or lose.
pub fn key_of(number: u64) -> [u8; 16] {
    (u128::from(u64::from_be_bytes(*NUMBERED)) << 64 | u128::from(number)).to_be_bytes()
}

/// The inverse of [`key_of`].
pub fn number_in(key: &[u8]) -> Option<u64> {
    Some(u64::from_be_bytes(key.strip_prefix(NUMBERED)?.try_into().ok()?))
}

/// What a collector asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// The batch that this key has had, or else one that no key has. It has at most 255 bytes, and none if the query holds no key.
    Next(Vec<u8>),
    /// A batch that has been asked for before. Only DAP-09 has this query.
    Again(BatchId),
}

impl Query {
    /// The body of the collector's request.
    pub fn encode(&self, task: &Task) -> Vec<u8> {
        let mut out = vec![LEADER_SELECTED];
        match self {
            Self::Again(id) => out.extend([BY_BATCH_ID].iter().chain(&id.0)),
            Self::Next(_) if !task.rules().has_selector_length => out.push(CURRENT_BATCH),
            Self::Next(key) if key.is_empty() => out.put_opaque16(&[]),
            Self::Next(key) => {
                let len = u8::try_from(key.len()).expect("a key has at most 255 bytes");
                out.put_opaque16(&[&[len], &key[..]].concat());
            }
        }
        write_request_tail(task, &mut out);
        out
    }

    /// Decodes that body.
    pub fn decode(task: &Task, body: &[u8]) -> Result<Self, Problem> {
        Reader::whole(body, |reader| Self::read(task, reader))
    }

    fn read(task: &Task, reader: &mut Reader<'_>) -> Result<Self, Problem> {
        read_batch_mode(task, reader)?;
        let query = if task.rules().has_selector_length {
            let read_key = |config: &mut Reader<'_>| {
                let len = config.u8()?;
                Ok::<_, Malformed>(non_empty(config.take(len.into())?)?.to_vec())
            };
            match reader.opaque16()? {
                [] => Self::Next(Vec::new()),
                config => Self::Next(Reader::whole(config, read_key)?),
            }
        } else {
            match reader.u8()? {
                BY_BATCH_ID => Self::Again(BatchId(reader.array()?)),
                CURRENT_BATCH => Self::Next(Vec::new()),
                _ => return Err(Malformed("the query has an unknown type").into()),
            }
        };
        read_request_tail(task, reader)?;
        Ok(query)
    }
}

/// A batch that a collector has asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selector {
    /// The Leader's name for it.
    pub id: BatchId,
    /// The collector's, as in [`Query::Next`].
    pub key: Vec<u8>,
}

impl Selector {
    /// The HPKE associated data of both aggregate shares.
    pub fn share_aad(&self, task: &Task) -> Vec<u8> {
        let mut out = task.aad_prefix();
        if task.rules().shares_bind_request {
            out.extend(Query::Next(self.key.clone()).encode(task));
        } else {
            out.put_opaque32(&[]);
            write_id(task, self.id, &mut out);
        }
        out
    }

    /// The Leader's request for the Helper's share. See [`ShareRequest`](crate::collect::ShareRequest) for the arguments.
    pub fn encode_share_request(&self, task: &Task, count: u64, checksum: [u8; 32]) -> Vec<u8> {
        let mut out = Vec::new();
        if task.rules().shares_bind_request {
            out = Query::Next(self.key.clone()).encode(task);
            write_id(task, self.id, &mut out);
        } else {
            write_id(task, self.id, &mut out);
            write_request_tail(task, &mut out);
        }
        out.put_u64(count);
        out.extend(checksum);
        out
    }

    /// Decodes that request into the batch, its count and its checksum.
    pub fn decode_share_request(task: &Task, body: &[u8]) -> Result<(Self, u64, [u8; 32]), Problem> {
        Reader::whole(body, |reader| {
            let binds_request = task.rules().shares_bind_request;
            let key = match binds_request.then(|| Query::read(task, reader)).transpose()? {
                Some(Query::Next(key)) => key,
                _ => Vec::new(),
            };
            let id = read_id(task, reader)?;
            if !binds_request {
                read_request_tail(task, reader)?;
            }
            Ok((Self { id, key }, reader.u64()?, reader.array()?))
        })
    }
}

/// Appends a `BatchSelector`.
fn write_id(task: &Task, id: BatchId, out: &mut Vec<u8>) {
    out.push(LEADER_SELECTED);
    if task.rules().has_selector_length { out.put_opaque16(&id.0) } else { out.extend(id.0) }
}

fn read_id(task: &Task, reader: &mut Reader<'_>) -> Result<BatchId, Malformed> {
    read_batch_mode(task, reader)?;
    match task.rules().has_selector_length {
        true => Reader::whole(reader.opaque16()?, Reader::array).map(BatchId),
        false => reader.array().map(BatchId),
    }
}
