//! The multi-proof SumVec's XOF: HMAC-SHA256 of the input gives a key and a counter for AES-128.
//!
//! Processors have instructions for both, so each lane is left to the `prio` crate in turn.

use dap::Field;
use prio::vdaf::xof::{Xof, XofHmacSha256Aes128};
use rand10::Rng;

use super::rows;
use crate::simd::{Lanes, MAX_LANES, outline};

/// How many words pass between the lanes and the XOF at a time, so that they stay in the cache.
const STEP_WORDS: usize = 256;

/// What is drawn.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Words {
    /// Any, as for a seed.
    Any,
    /// Elements of Field64. A word that is outside it is skipped.
    InField64,
}

/// Each lane's output.
pub(super) struct Streams(Vec<<XofHmacSha256Aes128 as Xof<32>>::SeedStream>);

impl Streams {
    /// The binder is `label`, then `data`.
    #[inline(always)]
    pub(super) fn new<L: Lanes>(tags: [&[u8]; MAX_LANES], seed: &[L], label: &[u8], data: &[&[L]]) -> Self {
        outline!(L, {
            let seeds = rows::to_records(seed);
            let mut xofs = Vec::from_iter(
                seeds
                    .bytes
                    .as_chunks()
                    .0
                    .iter()
                    .zip(tags)
                    .map(|(seed, tag)| XofHmacSha256Aes128::init(seed, &[tag])),
            );
            xofs.iter_mut().for_each(|xof| xof.update(label));
            for step in data.iter().flat_map(|words| words.chunks(STEP_WORDS)) {
                let records = rows::to_records(step);
                xofs.iter_mut().enumerate().for_each(|(lane, xof)| xof.update(records.get(lane)));
            }
            Self(xofs.into_iter().map(Xof::into_seed_stream).collect())
        })
    }

    /// Appends each lane's next `len` words.
    #[inline(always)]
    pub(super) fn draw<L: Lanes>(mut self, kind: Words, len: usize, out: &mut Vec<L>) {
        outline!(L, {
            let (mut buffer, mut words) = (vec![[0; 8]; L::N * len.min(STEP_WORDS)], Vec::new());
            for first in (0..len).step_by(STEP_WORDS) {
                let count = STEP_WORDS.min(len - first);
                for (stream, row) in self.0.iter_mut().zip(buffer.chunks_mut(count)) {
                    fill(|bytes| stream.fill_bytes(bytes), kind, row);
                }
                let row = |lane: usize| buffer[lane % L::N * count..][..count].as_flattened();
                rows::load(std::array::from_fn::<_, MAX_LANES, _>(row), &mut words);
                out.extend_from_slice(&words);
            }
        });
    }
}

/// Fills `row` with the next words of this kind.
#[inline(always)]
fn fill(mut stream: impl FnMut(&mut [u8]), kind: Words, row: &mut [[u8; 8]]) {
    let is_outside = |word: &[u8; 8]| u64::from_le_bytes(*word) >= Field::F64.modulus() as u64;
    stream(row.as_flattened_mut());
    // A fold has no branch for each word.
    while kind == Words::InField64 && row.iter().fold(false, |any, word| any | is_outside(word)) {
        let skipped = row.iter().position(is_outside).expect("there is one");
        row.copy_within(skipped + 1.., skipped);
        stream(row.last_mut().expect("it has that word"));
    }
}

#[test]
fn words_outside_the_field_are_skipped_unless_they_are_for_a_seed() {
    let p = Field::F64.modulus() as u64;
    for (kind, expected) in [(Words::InField64, [1, p - 1, 2, 3]), (Words::Any, [p, 1, u64::MAX, p - 1])] {
        let (mut source, mut row) = ([p, 1, u64::MAX, p - 1, p + 1, 2, 3].into_iter(), [[0; 8]; 4]);
        let stream =
            |bytes: &mut [u8]| bytes.as_chunks_mut().0.fill_with(|| source.next().unwrap().to_le_bytes());
        fill(stream, kind, &mut row);
        assert_eq!(row.map(u64::from_le_bytes), expected);
    }
}
