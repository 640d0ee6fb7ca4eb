//! A run's filter: 18 bits a key, no false negatives, and about one false positive in 50,000.
//!
//! It is a homogeneous Ribbon filter (Dillinger and Walzer, *Ribbon filter: practically smaller than Bloom and
//! Xor*, 2021). A key picks 64 adjacent slots and a random subset of them. Each of 16 *planes* holds one bit a
//! slot, chosen so that every stored key's subset has even parity. Any other key passes a plane half the time.
//!
//! The key space is cut into equal *segments* that are solved one by one, so building takes little memory.
//! Four planes are kept apart from the rest, so that 15 probes in 16 touch only 64 adjacent bytes.

use std::{array, hint::black_box};

use bytemuck::{cast_slice, cast_slice_mut};
use serde::{Deserialize, Serialize};

use crate::key;

const FRONT_PLANES: usize = 4;
const BACK_PLANES: usize = 12;
const PLANES: usize = FRONT_PLANES + BACK_PLANES;
const BLOCK_SLOTS: usize = 64;
const SEGMENT_KEYS: usize = 8192;
/// How many probes have their memory fetched together.
const PROBES_AHEAD: usize = 128;
const CACHE_LINE_WORDS: usize = 8;

pub(crate) struct Filter {
    /// Each segment's first block, then the number of blocks.
    starts: Vec<u32>,
    front: Vec<[u64; FRONT_PLANES]>,
    back: Vec<[u64; BACK_PLANES]>,
}

/// What must be known to read a filter back.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Shape {
    segments: usize,
    blocks: usize,
}

impl Filter {
    pub fn zeroed(Shape { segments, blocks }: Shape) -> Self {
        Self {
            starts: vec![0; segments + 1],
            front: vec![[0; FRONT_PLANES]; blocks],
            back: vec![[0; BACK_PLANES]; blocks],
        }
    }

    pub fn shape(&self) -> Shape {
        Shape { segments: self.starts.len() - 1, blocks: self.front.len() }
    }

    pub fn bytes(&self) -> [&[u8]; 3] {
        [cast_slice(&self.starts), cast_slice(&self.front), cast_slice(&self.back)]
    }

    pub fn bytes_mut(&mut self) -> [&mut [u8]; 3] {
        [cast_slice_mut(&mut self.starts), cast_slice_mut(&mut self.front), cast_slice_mut(&mut self.back)]
    }

    /// The positions in `keys` of those that may be stored.
    pub fn candidates(&self, keys: &[u128]) -> Vec<usize> {
        let probe = |(at, &key)| Probe { at, slot: self.first_slot(key), subset: subset(key) };
        let mut probes = keys.iter().enumerate().map(probe).collect();
        sieve(&self.front, &mut probes);
        sieve(&self.back, &mut probes);
        probes.iter().map(|probe| probe.at).collect()
    }

    fn first_slot(&self, key: u128) -> usize {
        let (segment, fraction) = key::scale(key::place(key), self.starts.len() as u64 - 1);
        let (start, end) =
            (self.starts[segment as usize] as usize, self.starts[segment as usize + 1] as usize);
        start * BLOCK_SLOTS + slot_in_segment(fraction, end - start)
    }
}

#[derive(Clone, Copy)]
struct Probe {
    at: usize,
    slot: usize,
    subset: u64,
}

/// Keeps the probes that pass the given planes.
fn sieve<const N: usize>(blocks: &[[u64; N]], probes: &mut Vec<Probe>) {
    let mut kept = 0;
    for start in (0..probes.len()).step_by(PROBES_AHEAD) {
        let chunk = start..probes.len().min(start + PROBES_AHEAD);
        touch(blocks, &probes[chunk.clone()]);
        for at in chunk {
            // The outcome is random, so a branch on it would often be mispredicted.
            let probe = probes[at];
            probes[kept] = probe;
            kept += usize::from(is_even(blocks, probe));
        }
    }
    probes.truncate(kept);
}

/// Loads a word of every cache line that the probes need, in a loop so short that the misses overlap.
fn touch<const N: usize>(blocks: &[[u64; N]], probes: &[Probe]) {
    let lines = |probe: &Probe| {
        let words = blocks[probe.slot / BLOCK_SLOTS..][..2].as_flattened();
        words.iter().step_by(CACHE_LINE_WORDS).fold(words[2 * N - 1], |sum, word| sum ^ word)
    };
    black_box(probes.iter().map(lines).fold(0, u64::wrapping_add));
}

fn is_even<const N: usize>(blocks: &[[u64; N]], Probe { slot, subset, .. }: Probe) -> bool {
    let subset = u128::from(subset) << (slot % BLOCK_SLOTS);
    let (low, high) = (&blocks[slot / BLOCK_SLOTS], &blocks[slot / BLOCK_SLOTS + 1]);
    let odd = |plane: usize| parity((low[plane] & subset as u64) ^ (high[plane] & (subset >> 64) as u64));
    (0..N).fold(0, |any, plane| any | odd(plane)) == 0
}

/// No key starts in a segment's last block, so its 64 slots never cross into the next segment.
fn slot_in_segment(fraction: u64, blocks: usize) -> usize {
    key::scale(fraction, ((blocks - 1) * BLOCK_SLOTS) as u64).0 as usize
}

fn subset(key: u128) -> u64 {
    key::hash(key) | 1
}

fn parity(bits: u64) -> u64 {
    u64::from(bits.count_ones() & 1)
}

/// Builds a filter one segment at a time, in key order.
pub(crate) struct Builder {
    filter: Filter,
    segments: usize,
}

impl Builder {
    pub fn new(most_keys: usize) -> Self {
        let segments = most_keys.div_ceil(SEGMENT_KEYS).max(1);
        let blocks = blocks_for(most_keys) + 2 * segments;
        let filter =
            Filter { starts: vec![0], front: Vec::with_capacity(blocks), back: Vec::with_capacity(blocks) };
        Self { filter, segments }
    }

    /// The last [`key::place`] of the next segment, until all have been pushed.
    pub fn next_segment_end(&self) -> Option<u64> {
        let (number, segments) = (self.filter.starts.len() as u128, self.segments as u128);
        (number <= segments).then(|| ((number << 64).div_ceil(segments) - 1) as u64)
    }

    pub fn push_segment(&mut self, keys: impl ExactSizeIterator<Item = u128>) {
        let blocks = blocks_for(keys.len());
        let mut rows = vec![0; blocks * BLOCK_SLOTS];
        for key in keys {
            let (_, fraction) = key::scale(key::place(key), self.segments as u64);
            eliminate(&mut rows, slot_in_segment(fraction, blocks), subset(key));
        }
        for planes in solve(&rows) {
            self.filter.front.push(array::from_fn(|plane| planes[plane]));
            self.filter.back.push(array::from_fn(|plane| planes[FRONT_PLANES + plane]));
        }
        self.filter.starts.push(self.filter.front.len().try_into().expect("a run has under 2^37 records"));
    }

    pub fn finish(mut self) -> Filter {
        self.filter.front.shrink_to_fit();
        self.filter.back.shrink_to_fit();
        self.filter
    }
}

/// With fewer than nine slots for eight keys, crowded stretches would pass every key.
fn blocks_for(keys: usize) -> usize {
    (keys + keys / 8) / BLOCK_SLOTS + 2
}

/// Gaussian elimination: adds one equation, keeping at most one that starts at each slot.
fn eliminate(rows: &mut [u64], mut slot: usize, mut row: u64) {
    while rows[slot] != 0 {
        row ^= rows[slot];
        if row == 0 {
            return;
        }
        slot += row.trailing_zeros() as usize;
        row >>= row.trailing_zeros();
    }
    rows[slot] = row;
}

/// Back substitution. A slot at which no equation starts is free, and gets arbitrary bits.
fn solve(rows: &[u64]) -> Vec<[u64; PLANES]> {
    let mut blocks = vec![[0; PLANES]; rows.len() / BLOCK_SLOTS];
    let mut window = [0u64; PLANES];
    for (slot, &row) in rows.iter().enumerate().rev() {
        if row == 0 {
            let noise = key::hash(key::spread(slot as u128 + 1));
            window = array::from_fn(|plane| window[plane] << 1 | (noise >> plane) & 1);
        } else {
            window = window.map(|bits| bits << 1 | parity((bits << 1) & row));
        }
        if slot % BLOCK_SLOTS == 0 {
            blocks[slot / BLOCK_SLOTS] = window;
        }
    }
    blocks
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    fn build(keys: &mut [u128]) -> Filter {
        keys.sort_unstable();
        let mut builder = Builder::new(keys.len());
        let mut rest = &*keys;
        while let Some(end) = builder.next_segment_end() {
            let segment = rest.split_off(..rest.partition_point(|&key| key::place(key) <= end)).unwrap();
            builder.push_segment(segment.iter().copied());
        }
        builder.finish()
    }

    #[test]
    fn passes_every_stored_key_and_almost_no_other() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut draw =
            |count| (0..count).map(|_| key::spread(rng.random::<u128>() << 16)).collect::<Vec<_>>();
        let others = draw(500_000);
        for count in [1, 60, 1000, 200_000] {
            let mut keys = draw(count);
            let filter = build(&mut keys);
            assert_eq!(filter.candidates(&keys).len(), count);
            let passed = filter.candidates(&others).len();
            assert!(passed < 50, "{passed} false positives among {count} keys");
        }
    }

    #[test]
    fn passes_keys_that_crowd_the_edges_of_segments() {
        let edges = [0, u64::MAX / 3, u64::MAX / 3 + 1, u64::MAX / 3 * 2, u64::MAX / 3 * 2 + 1, u64::MAX];
        let crowd = |edge| (0..4000).map(move |low| u128::from(edge) << 64 | low);
        let mut keys: Vec<_> = edges.into_iter().flat_map(crowd).collect();
        let filter = build(&mut keys);
        assert_eq!(filter.shape().segments, 3);
        assert_eq!(filter.candidates(&keys).len(), keys.len());
    }
}
