//! A page: up to 128 records in key order, then a CRC-32.
//!
//! A record is its key, its value, and its expiry's distance from the file's earliest, all little-endian. The
//! checksum also covers the file's ID and the page's number, so a sound page in the wrong place fails it.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Minute, Record};

/// The records in a full page, about 3.3 KB, which is what one lookup reads.
pub(crate) const PAGE_RECORDS: usize = 128;
const KEY_AND_VALUE_BYTES: usize = 24;
const CHECKSUM_BYTES: usize = 4;

/// How one file's pages are encoded.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct PageFormat {
    pub file_id: u64,
    /// No record expires before this.
    pub first_expiry: Minute,
    /// No record expires after this.
    pub last_expiry: Minute,
}

impl PageFormat {
    /// Where a page lies in a file of `records` records.
    pub(crate) fn span(&self, page: usize, records: usize) -> Range<u64> {
        self.size(page * PAGE_RECORDS)..self.size(records.min((page + 1) * PAGE_RECORDS))
    }

    /// The size in bytes of the pages that hold `records` records.
    pub(crate) fn size(&self, records: usize) -> u64 {
        (records * self.record_bytes() + records.div_ceil(PAGE_RECORDS) * CHECKSUM_BYTES) as u64
    }

    pub(crate) fn encode(&self, page: usize, records: &[Record], out: &mut Vec<u8>) {
        let start = out.len();
        let width = self.record_bytes();
        let end = start + records.len() * width;
        out.resize(end + CHECKSUM_BYTES, 0);
        for (at, record) in records.iter().enumerate() {
            // The expiry's unused bytes spill into whatever comes next, which is written later.
            let bytes = &mut out[start + at * width..][..KEY_AND_VALUE_BYTES + 4];
            bytes[..16].copy_from_slice(&record.key.to_le_bytes());
            bytes[16..24].copy_from_slice(&record.value.to_le_bytes());
            bytes[24..].copy_from_slice(&(record.expires.0 - self.first_expiry.0).to_le_bytes());
        }
        let checksum = self.checksum(page, &out[start..end]);
        out[end..].copy_from_slice(&checksum);
    }

    /// The page's records, or `None` if it is damaged.
    pub(crate) fn decode(&self, page: usize, bytes: &[u8]) -> Option<impl Iterator<Item = Record>> {
        let (body, checksum) = bytes.split_last_chunk::<CHECKSUM_BYTES>()?;
        let width = self.record_bytes();
        let expiry_mask = ((1u64 << (8 * (width - KEY_AND_VALUE_BYTES))) - 1) as u32;
        let record = move |at: usize| {
            let bytes = &bytes[at * width..][..KEY_AND_VALUE_BYTES + 4];
            Record {
                key: u128::from_le_bytes(field(bytes, 0)),
                value: u64::from_le_bytes(field(bytes, 16)),
                expires: Minute(self.first_expiry.0 + (u32::from_le_bytes(field(bytes, 24)) & expiry_mask)),
            }
        };
        (self.checksum(page, body) == *checksum).then(|| (0..body.len() / width).map(record))
    }

    fn record_bytes(&self) -> usize {
        let expiry_bits = u32::BITS - (self.last_expiry.0 - self.first_expiry.0).leading_zeros();
        KEY_AND_VALUE_BYTES + expiry_bits.div_ceil(8) as usize
    }

    fn checksum(&self, page: usize, body: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.file_id as u32 ^ page as u32);
        hasher.update(body);
        hasher.finalize().to_le_bytes()
    }
}

fn field<const N: usize>(record: &[u8], at: usize) -> [u8; N] {
    *record[at..].first_chunk().expect("the field lies inside the record")
}
