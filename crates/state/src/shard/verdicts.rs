//! The Helper's record of each job, kept in an index of 64-bit words.
//!
//! Word 0 is a digest of the job's body, and word 1 is the length of the encoded rejections, which
//! follow. So a job without rejections costs two words of disk, and no job costs memory.

use std::io;

use dap::Reason;
use replay::{Record, Store};
use serde::{Deserialize, Serialize};
use serde_with::{As, Same};

use super::Expiry;
use crate::format::{StoredLayout, append, damaged, decode};

/// Secret-keyed hashes of one request to the Helper.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct JobKey {
    /// The hash of the task and the job's ID. It picks the job's home shard.
    pub id: u128,
    /// The hash of those and the body. The job claims report IDs with this as their owner.
    pub body: u64,
}

/// What the first entry for a job decided.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decided {
    /// The rejected reports by position, in order. All others were accepted.
    Rejected(#[serde(with = "As::<Vec<(Same, StoredLayout)>>")] Vec<(u32, Reason)>),
    /// The ID belongs to a job with another body.
    OtherBody,
}

/// A job's rejected reports by position, as its record holds them.
#[derive(Serialize, Deserialize)]
struct Rejections(#[serde(with = "As::<Vec<(Same, StoredLayout)>>")] Vec<(u32, Reason)>);

impl JobKey {
    /// The index wants uniform keys, and an odd multiplier spreads the words over all bits.
    fn word(&self, number: u64) -> u128 {
        self.id.wrapping_add(u128::from(number).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835))
    }

    pub(super) fn write(
        &self,
        store: &mut impl Store,
        rejected: &[(u32, Reason)],
        expiry: Expiry,
    ) -> io::Result<()> {
        let bytes =
            if rejected.is_empty() { Vec::new() } else { append(&Rejections(rejected.to_vec()), Vec::new()) };
        let packed = bytes
            .chunks(8)
            .map(|chunk| chunk.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)));
        let words = [self.body, bytes.len() as u64].into_iter().chain(packed);
        let records: Vec<_> = (0..)
            .zip(words)
            .map(|(number, value)| Record { key: self.word(number), value, expires: expiry.0 })
            .collect();
        store.insert(&records).map(drop)
    }

    pub(super) fn read(&self, store: &impl Store) -> io::Result<Option<Decided>> {
        match store.get(self.word(0))? {
            None => return Ok(None),
            Some(body) if body != self.body => return Ok(Some(Decided::OtherBody)),
            Some(_) => {}
        }
        let word =
            |number| store.get(self.word(number))?.ok_or_else(|| damaged("a job's record is incomplete"));
        let length = word(1)?;
        let mut bytes = Vec::new();
        for number in 0..length.div_ceil(8) {
            bytes.extend(word(2 + number)?.to_le_bytes());
        }
        bytes.truncate(length as usize);
        Ok(Some(Decided::Rejected(if bytes.is_empty() {
            Vec::new()
        } else {
            decode::<Rejections>(&bytes)?.0
        })))
    }
}
