//! TurboSHAKE128 (RFC 9861) in SIMD lanes. All lanes absorb and squeeze the same number of bytes.

use crate::simd::{Lanes, outline};

const RATE_WORDS: usize = 21;

/// The domain separation byte of the VDAF drafts.
const DOMAIN: u64 = 1;

/// The last 12 of Keccak's 24 round constants.
const ROUND_CONSTANTS: [u64; 12] = [
    0x0000_0000_8000_808b,
    0x8000_0000_0000_008b,
    0x8000_0000_0000_8089,
    0x8000_0000_0000_8003,
    0x8000_0000_0000_8002,
    0x8000_0000_0000_0080,
    0x0000_0000_0000_800a,
    0x8000_0000_8000_000a,
    0x8000_0000_8000_8081,
    0x8000_0000_0000_8080,
    0x0000_0000_8000_0001,
    0x8000_0000_8000_8008,
];

/// How far ρ rotates the word at `x + 5y`.
const ROTATIONS: [u32; 25] =
    [0, 1, 62, 28, 27, 36, 44, 6, 55, 20, 3, 10, 43, 25, 39, 41, 45, 15, 21, 8, 18, 2, 61, 56, 14];

/// A sponge that is taking input.
pub(super) struct Absorbing<L> {
    state: [L; 25],
    /// The bytes absorbed since the last permutation.
    position: usize,
}

impl<L: Lanes> Absorbing<L> {
    #[inline(always)]
    pub(super) fn new() -> Self {
        Self { state: [L::zero(); 25], position: 0 }
    }

    /// Absorbs the same bytes in every lane.
    #[inline(always)]
    pub(super) fn bytes(&mut self, bytes: &[u8]) {
        let (words, rest) = bytes.as_chunks();
        for word in words {
            self.absorb(L::splat(u64::from_le_bytes(*word)), 8);
        }
        self.absorb(L::splat(rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte))), rest.len());
    }

    #[inline(always)]
    pub(super) fn words(&mut self, words: &[L]) {
        for &word in words {
            self.absorb(word, 8);
        }
    }

    #[inline(always)]
    pub(super) fn finish(&mut self) -> Squeezing<'_, L> {
        let (index, shift) = (self.position / 8, self.position % 8 * 8);
        self.state[index] = self.state[index] ^ L::splat(DOMAIN << shift);
        self.state[RATE_WORDS - 1] = self.state[RATE_WORDS - 1] ^ L::splat(1 << 63);
        Squeezing { state: &mut self.state, used: RATE_WORDS }
    }

    /// Absorbs a word's low `len` bytes. Its others are zero.
    #[inline(always)]
    fn absorb(&mut self, word: L, len: usize) {
        let (index, shift) = (self.position / 8, self.position as u32 % 8 * 8);
        self.state[index] = self.state[index] ^ (word << shift);
        self.position += len;
        let mut next = index + 1;
        if self.position >= 8 * RATE_WORDS {
            permute(&mut self.state);
            self.position -= 8 * RATE_WORDS;
            next = 0;
        }
        // What did not fit, which is zero if the word ended where it began.
        self.state[next] = self.state[next] ^ (word >> 1 >> (63 - shift));
    }
}

/// A sponge that is giving output.
pub(super) struct Squeezing<'a, L> {
    pub(super) state: &'a mut [L; 25],
    /// The words given since the last permutation.
    pub(super) used: usize,
}

impl<L: Lanes> Squeezing<'_, L> {
    /// Appends the next `count` words.
    #[inline(always)]
    pub(super) fn words(&mut self, mut count: usize, out: &mut Vec<L>) {
        while count > 0 {
            if self.used == RATE_WORDS {
                permute(self.state);
                self.used = 0;
            }
            let take = count.min(RATE_WORDS - self.used);
            out.extend_from_slice(&self.state[self.used..][..take]);
            self.used += take;
            count -= take;
        }
    }
}

/// Repeats a statement for 0 to 4. A loop would not always be unrolled, and the state must be in registers.
macro_rules! five {
    ($i:ident => $body:expr) => {
        five!($i => $body; 0 1 2 3 4)
    };
    ($i:ident => $body:expr; $($value:literal)*) => {{
        $({
            let $i: usize = $value;
            $body;
        })*
    }};
}

/// Keccak-p[1600, 12].
#[inline(always)]
fn permute<L: Lanes>(state: &mut [L; 25]) {
    outline!(L, {
        let mut a = *state;
        for constant in ROUND_CONSTANTS {
            let (mut parity, mut turned, mut b) = ([L::zero(); 5], [L::zero(); 5], a);
            five!(x => parity[x] = a[x].xor3(a[x + 5], a[x + 10]).xor3(a[x + 15], a[x + 20]));
            five!(x => turned[x] = parity[(x + 1) % 5].rotate_left(1));
            five!(y => five!(x => {
                let word = a[x + 5 * y].xor3(parity[(x + 4) % 5], turned[x]);
                b[y + 5 * ((2 * x + 3 * y) % 5)] = word.rotate_left(ROTATIONS[x + 5 * y]);
            }));
            five!(y => five!(x => {
                a[x + 5 * y] = b[x + 5 * y].chi(b[(x + 1) % 5 + 5 * y], b[(x + 2) % 5 + 5 * y]);
            }));
            a[0] = a[0] ^ L::splat(constant);
        }
        *state = a;
    });
}
