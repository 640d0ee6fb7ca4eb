//! A file's filter: 17 bits a key, no false negatives, and about one false positive in 30,000.
//!
//! It is a homogeneous Ribbon filter (Dillinger and Walzer, *Ribbon filter: practically smaller than Bloom and
//! Xor*, 2021). A key picks 64 adjacent slots and a random subset of them. Each of 15 *planes* holds one bit a
//! slot, chosen so that every stored key's subset has even parity. Any other key passes a plane half the time.
//!
//! The key space is cut into equal *segments* that are solved one by one, so building takes little memory.
//! Four planes are kept apart from the rest, so that 15 probes in 16 touch only 64 adjacent bytes.

use std::{
    array,
    hint::black_box,
    io::{self, Read},
    iter,
};

use bytemuck::{cast_slice, cast_slice_mut};
use serde::{Deserialize, Serialize};

use crate::{invalid, key};

const FRONT_PLANES: usize = 4;
const BACK_PLANES: usize = 11;
const PLANES: usize = FRONT_PLANES + BACK_PLANES;
const BLOCK_SLOTS: usize = 64;
/// About how many keys one segment holds.
const SEGMENT_KEYS: usize = 16_384;
/// How many probes have their memory fetched together.
const PROBES_AHEAD: usize = 128;
const CACHE_LINE_WORDS: usize = 8;

/// An approximate set of keys, which may hold a key that was never added but never lacks one that was.
#[derive(Default)]
pub(crate) struct Filter {
    /// How many blocks of 64 slots each segment has.
    sizes: Vec<u32>,
    /// Every block's front planes, then every block's back planes. Each segment is its own allocation, so that
    /// a merged file's filter fits in the holes that earlier ones left in the heap.
    segments: Vec<Box<[u64]>>,
}

/// What must be known to read a filter back.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Shape {
    segments: usize,
    blocks: usize,
}

impl Shape {
    pub(crate) fn bytes(&self) -> usize {
        self.segments * size_of::<u32>() + self.blocks * size_of::<[u64; PLANES]>()
    }
}

impl Filter {
    /// Reads what [`Self::parts`] gave. The caller checks the contents.
    pub(crate) fn read(shape: Shape, source: &mut impl Read) -> io::Result<Self> {
        let mut filter =
            Self { sizes: vec![0; shape.segments], segments: Vec::with_capacity(shape.segments) };
        source.read_exact(cast_slice_mut(&mut filter.sizes))?;
        if filter.shape().blocks != shape.blocks {
            return Err(invalid("the replay index file's filter is damaged".into()));
        }
        for &blocks in &filter.sizes {
            let mut words = vec![0; blocks as usize * PLANES];
            source.read_exact(cast_slice_mut(&mut words))?;
            filter.segments.push(words.into());
        }
        Ok(filter)
    }

    pub(crate) fn shape(&self) -> Shape {
        Shape { segments: self.sizes.len(), blocks: self.sizes.iter().map(|&blocks| blocks as usize).sum() }
    }

    pub(crate) fn parts(&self) -> impl Iterator<Item = &[u8]> {
        iter::once(cast_slice(&self.sizes)).chain(self.segments.iter().map(|words| cast_slice(words)))
    }

    /// The positions in `keys` of those that may be stored.
    pub(crate) fn candidates(&self, keys: &[u128]) -> Vec<usize> {
        let probe = |(at, &key)| {
            let (number, fraction) = key::scale(key::place(key), self.segments.len() as u64);
            let segment = &*self.segments[number as usize];
            Probe {
                at,
                segment,
                slot: slot_in_segment(fraction, segment.len() / PLANES),
                subset: subset(key),
            }
        };
        let mut probes = keys.iter().enumerate().map(probe).collect();
        sieve::<0, FRONT_PLANES>(&mut probes);
        sieve::<FRONT_PLANES, BACK_PLANES>(&mut probes);
        probes.iter().map(|probe| probe.at).collect()
    }
}

/// Keeps the probes that pass `N` planes, starting at `FIRST`.
fn sieve<const FIRST: usize, const N: usize>(probes: &mut Vec<Probe>) {
    let mut kept = 0;
    for start in (0..probes.len()).step_by(PROBES_AHEAD) {
        let chunk = start..probes.len().min(start + PROBES_AHEAD);
        // Loading a word of each cache line, in a loop this short, makes the misses overlap.
        let touch = |probe: &Probe| {
            let words = probe.words::<FIRST, N>();
            words.iter().step_by(CACHE_LINE_WORDS).fold(words[2 * N - 1], |sum, word| sum ^ word)
        };
        black_box(probes[chunk.clone()].iter().map(touch).fold(0, u64::wrapping_add));
        for at in chunk {
            // The outcome is random, so a branch on it would often be mispredicted.
            let probe = probes[at];
            probes[kept] = probe;
            kept += usize::from(probe.is_even::<FIRST, N>());
        }
    }
    probes.truncate(kept);
}

#[derive(Clone, Copy)]
struct Probe<'a> {
    at: usize,
    segment: &'a [u64],
    slot: usize,
    subset: u64,
}

impl Probe<'_> {
    /// The given planes of the two blocks that hold the key's slots.
    fn words<const FIRST: usize, const N: usize>(&self) -> &[u64] {
        &self.segment[self.segment.len() / PLANES * FIRST + self.slot / BLOCK_SLOTS * N..][..2 * N]
    }

    fn is_even<const FIRST: usize, const N: usize>(&self) -> bool {
        let subset = u128::from(self.subset) << (self.slot % BLOCK_SLOTS);
        let (low, high) = self.words::<FIRST, N>().split_at(N);
        let odd = |plane: usize| parity((low[plane] & subset as u64) ^ (high[plane] & (subset >> 64) as u64));
        (0..N).fold(0, |any, plane| any | odd(plane)) == 0
    }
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
    pub(crate) fn new(most_keys: usize) -> Self {
        Self { filter: Filter::default(), segments: most_keys.div_ceil(SEGMENT_KEYS).max(1) }
    }

    /// The last [`key::place`] of the next segment, until all have been pushed.
    pub(crate) fn next_segment_end(&self) -> Option<u64> {
        let (number, segments) = (self.filter.sizes.len() as u128 + 1, self.segments as u128);
        (number <= segments).then(|| ((number << 64).div_ceil(segments) - 1) as u64)
    }

    pub(crate) fn push_segment(&mut self, keys: impl ExactSizeIterator<Item = u128>) {
        let blocks = blocks_for(keys.len());
        let mut rows = vec![0; blocks * BLOCK_SLOTS];
        for key in keys {
            let (_, fraction) = key::scale(key::place(key), self.segments as u64);
            eliminate(&mut rows, slot_in_segment(fraction, blocks), subset(key));
        }
        let mut words = vec![0; blocks * PLANES];
        let (front, back) = words.split_at_mut(blocks * FRONT_PLANES);
        for (block, planes) in solve(&rows).iter().enumerate() {
            front[block * FRONT_PLANES..][..FRONT_PLANES].copy_from_slice(&planes[..FRONT_PLANES]);
            back[block * BACK_PLANES..][..BACK_PLANES].copy_from_slice(&planes[FRONT_PLANES..]);
        }
        self.filter.segments.push(words.into());
        self.filter.sizes.push(blocks.try_into().expect("a segment has under 2^37 keys"));
    }

    pub(crate) fn finish(self) -> Filter {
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
        let crowd = |edge| (0..8000).map(move |low| u128::from(edge) << 64 | low);
        let mut keys: Vec<_> = edges.into_iter().flat_map(crowd).collect();
        let filter = build(&mut keys);
        assert_eq!(filter.shape().segments, 3);
        assert_eq!(filter.candidates(&keys).len(), keys.len());
    }
}
