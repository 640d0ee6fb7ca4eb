//! Polynomials that are drawn from a seed: the public matrix, and the secret noise.

use super::{
    LAST_BIT, RATE_256, SHAKE_PADDING,
    polynomial::{EVEN_QUARTERS, Polynomial, Q, all, unpack},
};
use crate::{
    keccak::permute,
    simd::{Lanes, MAX_LANES, outline},
};

/// The words of a block of SHAKE128.
const RATE_128: usize = 21;

/// For each lane, room for a polynomial's 256 coefficients, and for 32 that overrun it.
pub(super) type Rows = [[u8; 2 * (256 + 32)]; MAX_LANES];

/// Adds SamplePolyCBD (algorithm 8, with η = 2) of SHAKE256 of `seed` and `counter` to `sum`.
pub(super) fn add_noise<L: Lanes>(sum: &mut Polynomial<L>, seed: &[L; 4], counter: usize) {
    outline!(L, {
        let mut state = [L::zero(); 25];
        state[..4].copy_from_slice(seed);
        (state[4], state[RATE_256 - 1]) = (L::splat(counter as u64 | SHAKE_PADDING << 8), L::splat(LAST_BIT));
        permute::<L, 24>(&mut state);
        for (sums, &word) in sum.as_chunks_mut::<4>().0.iter_mut().zip(&state) {
            // Each nibble becomes two of its bits less the other two, plus 2 so that it borrows nothing.
            let pairs = (word & all(0x5555)) + (word >> 1 & all(0x5555));
            let mut nibbles = (pairs & all(0x3333)) + all(0x2222) - (pairs >> 2 & all(0x3333));
            for sum in sums {
                let four = nibbles & L::splat(0xffff);
                let halves = four | four << 24;
                let spread = L::splat(EVEN_QUARTERS).select(halves, halves << 12) & all(15);
                *sum = sum.add_quarters(spread).sub_quarters(all(2));
                nibbles = nibbles >> 16;
            }
        }
    });
}

/// SampleNTT (algorithm 7) of `seed` and `place`, which are public. Each lane rejects different numbers, so those that
/// are kept are gathered a lane at a time, in `rows`.
pub(super) fn uniform<L: Lanes>(out: &mut Polynomial<L>, seed: &[L], place: [u8; 2], rows: &mut Rows) {
    outline!(L, {
        let mut state = [L::zero(); 25];
        state[..4].copy_from_slice(seed);
        state[4] = L::splat(u64::from(u16::from_le_bytes(place)) | SHAKE_PADDING << 16);
        state[RATE_128 - 1] = L::splat(LAST_BIT);
        let mut counts = [0; MAX_LANES];
        while counts[..L::N].iter().any(|&count| count < 256) {
            permute::<L, 24>(&mut state);
            // A block is three and a half rows of numbers. The rest of the last row is q, which is rejected.
            let mut candidates = [[[0; 64]; MAX_LANES]; 4];
            for (part, candidates) in candidates.iter_mut().enumerate() {
                let (words, mut numbers) = (&state[6 * part..], [all(Q); 8]);
                numbers[..4].copy_from_slice(&unpack([words[0], words[1], words[2]]));
                if part < 3 {
                    numbers[4..].copy_from_slice(&unpack([words[3], words[4], words[5]]));
                }
                L::store_rows(
                    numbers,
                    #[inline(always)]
                    |lane, row| candidates[lane] = row,
                );
            }
            for candidates in &candidates {
                for lane in 0..L::N {
                    let room = rows[lane][2 * counts[lane].min(256)..].first_chunk_mut();
                    counts[lane] +=
                        L::keep_below(&candidates[lane], Q as u16, room.expect("a row has slack"));
                }
            }
        }
        for (part, words) in out.as_chunks_mut().0.iter_mut().enumerate() {
            *words = L::load_rows(
                #[inline(always)]
                |lane| &rows[lane].as_chunks().0[part],
            );
        }
    });
}
