//! SHA-256's compression by the processor's own instructions, for two messages at a time.
//!
//! They beat AVX2, which needs three instructions for each rotation. One message alone would leave them idle half of
//! the time. They come only in SSE's encoding, so nothing here is compiled with AVX.
#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::mem::transmute;

use super::ROUNDS;

/// Which of the state's words the instructions want in each place.
pub(super) const STATE_ORDER: [usize; 8] = [5, 4, 1, 0, 7, 6, 3, 2];

/// Eight little-endian words.
type Words = [u8; 32];

/// Proof that this processor has the instructions.
#[derive(Clone, Copy)]
pub(super) struct Extensions(());

impl Extensions {
    pub(super) fn detect() -> Option<Self> {
        (is_x86_feature_detected!("sha") && is_x86_feature_detected!("ssse3")).then_some(Self(()))
    }

    /// Compresses the block that is `firsts[i]` and `seconds[i]` into `states[i]`. Their number is even.
    pub(super) fn compress(self, states: &mut [Words], firsts: &[Words], seconds: &[Words]) {
        // SAFETY: `detect` has found the instructions.
        unsafe { compress(states, firsts, seconds) }
    }
}

#[inline(never)]
#[target_feature(enable = "sha,ssse3")]
fn compress(states: &mut [Words], firsts: &[Words], seconds: &[Words]) {
    // SAFETY: the sizes agree, and all these types admit every bit pattern.
    let (vectors, constants) = unsafe {
        (|words| transmute::<Words, [__m128i; 2]>(words), transmute::<[u32; 64], [__m128i; 16]>(ROUNDS))
    };
    for (at, pair) in (0..).step_by(2).zip(states.as_chunks_mut::<2>().0) {
        let mut working = pair.map(vectors);
        let mut schedules = [at, at + 1].map(|at| {
            let ([a, b], [c, d]) = (vectors(firsts[at]), vectors(seconds[at]));
            [a, b, c, d]
        });
        sixteen!(step => for ([abef, cdgh], schedule) in working.iter_mut().zip(&mut schedules) {
            let [a, b, c, d] = *schedule;
            let input = _mm_add_epi32(a, constants[step]);
            *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, input);
            *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_shuffle_epi32::<0x0e>(input));
            let partial = _mm_add_epi32(_mm_sha256msg1_epu32(a, b), _mm_alignr_epi8::<4>(d, c));
            *schedule = [b, c, d, _mm_sha256msg2_epu32(partial, d)];
        });
        for (state, [abef, cdgh]) in pair.iter_mut().zip(working) {
            let [first, second] = vectors(*state);
            // SAFETY: as above.
            *state = unsafe {
                transmute::<[__m128i; 2], Words>([_mm_add_epi32(first, abef), _mm_add_epi32(second, cdgh)])
            };
        }
    }
}
