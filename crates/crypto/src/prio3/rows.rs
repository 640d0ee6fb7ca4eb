//! Moves between each report's bytes and vectors of words that hold one report a lane.

use crate::simd::{Lanes, MAX_LANES, outline};

/// Each lane's bytes. A lane with no report of its own repeats the group's first.
#[inline(always)]
pub(super) fn of<'a, T>(group: &'a [T], bytes: impl Fn(&'a T) -> &'a [u8]) -> [&'a [u8]; MAX_LANES] {
    std::array::from_fn(|lane| bytes(group.get(lane).unwrap_or(&group[0])))
}

/// Replaces `words` with the rows, which have one length, a multiple of eight.
#[inline(always)]
pub(super) fn load<L: Lanes>(rows: [&[u8]; MAX_LANES], words: &mut Vec<L>) {
    outline!(L, {
        let len = rows[0].len();
        words.clear();
        words.reserve(len / 8);
        for block in 0..len / 64 {
            words.extend_from_slice(&L::load_rows(|lane| &rows[lane].as_chunks().0[block]));
        }
        for word in words.len()..len / 8 {
            words.push(L::from_fn(|lane| u64::from_le_bytes(rows[lane].as_chunks().0[word])));
        }
    });
}

/// A buffer for turning words back into each lane's bytes.
#[derive(Default)]
pub(super) struct Rows {
    blocks: Vec<[u8; 64]>,
    len: usize,
}

impl Rows {
    #[inline(always)]
    pub(super) fn store<L: Lanes>(&mut self, words: &[L]) {
        outline!(L, {
            let stride = words.len().div_ceil(8);
            self.len = 8 * words.len();
            self.blocks.resize(self.blocks.len().max(L::N * stride), [0; 64]);
            let (whole, rest) = words.as_chunks();
            let mut last = [L::zero(); 8];
            last[..rest.len()].copy_from_slice(rest);
            for block in 0..stride {
                let words = *whole.get(block).unwrap_or(&last);
                L::store_rows(words, |lane, bytes| self.blocks[lane * stride + block] = bytes);
            }
        });
    }

    pub(super) fn get(&self, lane: usize) -> &[u8] {
        &self.blocks[lane * self.len.div_ceil(64)..].as_flattened()[..self.len]
    }
}

/// The mask of the lanes where two vectors of words are equal.
#[inline(always)]
pub(super) fn equal<L: Lanes>(a: &[L], b: &[L]) -> L {
    let mut difference = L::zero();
    for (&a, &b) in a.iter().zip(b) {
        difference = difference | (a ^ b);
    }
    difference.equals(L::zero())
}
