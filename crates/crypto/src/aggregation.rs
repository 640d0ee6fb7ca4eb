//! One aggregator's sums, and the result that two of them give.

use std::fmt;

use dap::{Field, Shape, ShareError, Task};
use serde::{Deserialize, Serialize};

use crate::field::Arithmetic;

/// One aggregator's running sum over a set of reports: its share of their totals, their count and a checksum.
///
/// The default is the empty set, of any task.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchAggregation {
    /// The number of reports.
    pub count: u64,
    /// The XOR of the SHA-256 hashes of the report IDs.
    pub checksum: [u8; 32],
    field: Field,
    #[serde(with = "serde_bytes")]
    share: Vec<u8>,
}

impl BatchAggregation {
    pub(crate) fn zero(shape: &Shape) -> Self {
        Self { field: shape.field, share: vec![0; shape.output_bytes()], ..Self::default() }
    }

    /// Adds an aggregation of other reports of the same task.
    pub fn add(&mut self, other: &Self) {
        if self.share.is_empty() {
            self.field = other.field;
            self.share = vec![0; other.share.len()];
        }
        self.count += other.count;
        self.add_checksum(&other.checksum);
        if !other.share.is_empty() {
            self.add_share(&other.share);
        }
    }

    /// The VDAF's encoded aggregate share. That of the default is empty.
    pub fn expose_share(&self) -> &[u8] {
        &self.share
    }

    pub(crate) fn add_share(&mut self, share: &[u8]) {
        self.field.add_encoded(&mut self.share, share);
    }

    pub(crate) fn add_checksum(&mut self, checksum: &[u8]) {
        self.checksum.iter_mut().zip(checksum).for_each(|(sum, byte)| *sum ^= byte);
    }
}

impl fmt::Debug for BatchAggregation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("BatchAggregation").field("count", &self.count).finish_non_exhaustive()
    }
}

/// Adds the Leader's and the Helper's aggregate shares of `count` reports. Count and Sum give one element.
pub fn unshard(task: &Task, shares: [&[u8]; 2], count: u64) -> Result<Vec<u128>, ShareError> {
    let shape = Shape::new(task.draft, &task.vdaf)?;
    let field = shape.field;
    let well_formed = |share: &&[u8]| {
        share.len() == shape.output_bytes() && field.decode(share).all(|element| element < field.modulus())
    };
    if !shares.iter().all(well_formed) {
        return Err(ShareError::Malformed);
    }
    let totals: Vec<_> =
        field.decode(shares[0]).zip(field.decode(shares[1])).map(|(a, b)| field.add(a, b)).collect();
    shape.check_totals(&totals, count).map(|()| totals)
}
