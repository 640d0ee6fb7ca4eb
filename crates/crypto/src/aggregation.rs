//! One aggregator's sums, and the result that two of them give.

use std::fmt;

use dap::{Field, Shape, ShareError, Task};
use serde::{Deserialize, Serialize};

use crate::{
    field::Arithmetic,
    hpke::sha256_batch,
    simd::{Backend, Kernel, Lanes},
};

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
    /// The aggregation of the reports with these IDs and encoded output shares. That of none is the default, which has no
    /// share, so that rejected reports leave no vector in their buckets.
    pub(crate) fn of<'a>(shape: &Shape, ids: &[[u8; 16]], outputs: impl Iterator<Item = &'a [u8]>) -> Self {
        assert!(ids.len() < 1 << 31, "no job has so many reports");
        if ids.is_empty() {
            return Self::default();
        }
        let backend = Backend::best();
        let words = backend.run(AddWords { words: shape.output_bytes() / 8, outputs });
        let share = shape.field.reduce_words(&words);
        let mut sum = Self { count: ids.len() as u64, checksum: [0; 32], field: shape.field, share };
        sha256_batch(backend, ids).iter().for_each(|hash| sum.add_checksum(hash));
        sum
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
            self.field.add_encoded(&mut self.share, &other.share);
        }
    }

    /// Turns the Leader's aggregation of [any valid report](crate::Sharder::any_valid_report) into its offset, whose share is
    /// minus the Helper's. That report's measurement is [blank](dap::Vdaf::blank_totals).
    pub fn into_offset(mut self, task: &Task) -> Self {
        let minus_one = self.field.encode(&[self.field.modulus() - 1]);
        for total in task.vdaf.blank_totals() {
            self.field.add_encoded(&mut self.share[total * minus_one.len()..][..minus_one.len()], &minus_one);
        }
        self
    }

    /// Cancels a report that only the Helper has counted, given its [offset](Self::into_offset). The two operators' shares then
    /// add up to the totals of the other reports. The offset of no report is the default.
    pub fn cancel(&mut self, offset: &Self) {
        self.add(&Self { count: 0, checksum: [0; 32], ..offset.clone() });
    }

    /// The VDAF's encoded aggregate share. That of the default is empty.
    pub fn expose_share(&self) -> &[u8] {
        &self.share
    }

    fn add_checksum(&mut self, checksum: &[u8; 32]) {
        self.checksum.iter_mut().zip(checksum).for_each(|(sum, byte)| *sum ^= byte);
    }
}

/// Adds up each 64-bit word of the outputs as a plain integer, so that the sum is reduced only once.
struct AddWords<I> {
    words: usize,
    outputs: I,
}

impl<'a, I: Iterator<Item = &'a [u8]>> Kernel for AddWords<I> {
    type Output = Vec<u128>;

    /// The compiler vectorises the inner loop, for which the halves of each word are kept apart.
    #[inline(always)]
    fn run<L: Lanes>(self) -> Vec<u128> {
        let (mut lows, mut highs) = (vec![0u64; self.words], vec![0u64; self.words]);
        for output in self.outputs {
            for ((low, high), word) in lows.iter_mut().zip(&mut highs).zip(output.as_chunks().0) {
                let word = u64::from_le_bytes(*word);
                (*low, *high) = (low.wrapping_add(word & 0xffff_ffff), high.wrapping_add(word >> 32));
            }
        }
        lows.into_iter().zip(highs).map(|(low, high)| u128::from(low) + (u128::from(high) << 32)).collect()
    }
}

impl fmt::Debug for BatchAggregation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("BatchAggregation").field("count", &self.count).finish_non_exhaustive()
    }
}

/// Adds the Leader's and the Helper's aggregate shares of `count` reports. Count and Sum give one element.
pub fn unshard(task: &Task, shares: [&[u8]; 2], count: u64) -> Result<Vec<i128>, ShareError> {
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
    task.read_totals(&totals, count)
}
