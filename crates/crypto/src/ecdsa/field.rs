//! Numbers modulo P-256's prime, p = 2^256 - 2^224 + 2^192 + 2^96 - 1, one in each SIMD lane.

use std::ops::Mul;

use p256::{
    FieldBytes, NistP256, U256,
    elliptic_curve::{PrimeField, hazmat::FieldArithmetic},
};

use crate::simd::{Lanes, MAX_LANES, outline, unroll};

/// The `p256` crate's form of a number.
pub(super) type Coordinate = <NistP256 as FieldArithmetic>::FieldElement;

/// A 256-bit number, as little-endian words.
pub(super) type Words = [u64; 4];

const P_PLUS_ONE: Words = [0, 1 << 32, 0, 0xffff_ffff_0000_0001];

/// `width` bits of a number, from bit `start`.
pub(super) const fn bits(words: &Words, start: usize, width: usize) -> u64 {
    let (word, shift) = (start / 64, start % 64);
    let next = if word < 3 { words[word + 1] } else { 0 };
    ((words[word] as u128 | (next as u128) << 64) >> shift) as u64 & ((1 << width) - 1)
}

/// The words of a big-endian number.
pub(super) fn words(bytes: &FieldBytes) -> Words {
    std::array::from_fn(|index| u64::from_be_bytes(bytes.as_slice().as_chunks().0[3 - index]))
}

/// A number below 1.2p in Montgomery's form, in `N` limbs of `W` bits: 5 of 52 with IFMA, and otherwise 9 of 29.
///
/// Either way Montgomery's radix is at least 2^260, so two products and a reduction come to under 2 × 1.44p / 16 + p.
#[derive(Clone, Copy)]
pub(super) struct Number<L, const N: usize, const W: usize>(pub [L; N]);

impl<L: Lanes, const N: usize, const W: usize> Number<L, N, W> {
    const MASK: u64 = (1 << W) - 1;

    /// The words of `value` in Montgomery's form.
    pub(super) fn montgomery(value: Coordinate) -> Words {
        let radix = Coordinate::from(2u64).pow_vartime(&U256::from_u64((N * W) as u64));
        words(&(value * radix).to_repr())
    }

    /// The same number in every lane.
    #[inline(always)]
    pub(super) fn constant(words: &Words) -> Self {
        let mut limbs = [L::zero(); N];
        unroll!(i in N => { limbs[i] = L::splat(bits(words, i * W, W)) });
        Self(limbs)
    }

    /// Appends the values of the first `count` lanes.
    #[inline(always)]
    pub(super) fn append_to(&self, out: &mut Vec<Coordinate>, count: usize) {
        // Leaving Montgomery's form brings a number to at most p.
        let plain = self * &Self::constant(&[1, 0, 0, 0]);
        let mut limbs = [[0; MAX_LANES]; N];
        unroll!(i in N => { limbs[i] = plain.0[i].to_array() });
        out.extend((0..count).map(|lane| {
            let mut words = [0; 5];
            for (i, limb) in limbs.iter().enumerate() {
                let wide = u128::from(limb[lane]) << (i * W % 64);
                words[i * W / 64] |= wide as u64;
                words[i * W / 64 + 1] |= (wide >> 64) as u64;
            }
            let bytes = [3, 2, 1, 0].map(|index| words[index].to_be_bytes());
            let bytes = FieldBytes::try_from(bytes.as_flattened()).expect("four words are 32 bytes");
            // Only p itself is out of range.
            Coordinate::from_repr(bytes).unwrap_or(Coordinate::ZERO)
        }));
    }

    /// The sum of one or two products, with one reduction.
    ///
    /// With 29-bit limbs a column takes at most 27 products of 58 bits, and with 52-bit ones 30 halves of 52 bits.
    #[inline(always)]
    pub(super) fn dot<const TERMS: usize>(terms: [(&Self, &Self); TERMS]) -> Self {
        let mut columns = [L::zero(); 18];
        unroll!(i in N => {
            unroll!(t in TERMS => {
                unroll!(j in N => { Self::mul_add(&mut columns, i + j, terms[t].0.0[i], terms[t].1.0[j]) });
            });
            // p is -1 modulo a limb, so the multiple of p that clears a column is that column's own low bits.
            let multiple = if W == 52 { columns[i] } else { columns[i] & L::splat(Self::MASK) };
            columns[i + 1] = columns[i + 1] + (columns[i] >> W as u32);
            unroll!(j in N => {
                let limb = bits(&P_PLUS_ONE, j * W, W);
                if W != 52 && limb.is_power_of_two() {
                    columns[i + j] = columns[i + j] + (multiple << limb.ilog2());
                } else if limb != 0 {
                    Self::mul_add(&mut columns, i + j, multiple, L::splat(limb));
                }
            });
        });
        let mut limbs = [L::zero(); N];
        unroll!(i in N => { limbs[i] = columns[N + i] });
        Self::carried(limbs)
    }

    /// `self`, negated in the lanes of the mask `negative`, less each of `others`. At most three are subtracted in all.
    #[inline(always)]
    pub(super) fn less<const TERMS: usize>(self, negative: L, others: [&Self; TERMS]) -> Self {
        let mut limbs = self.0;
        unroll!(i in N => {
            limbs[i] = (limbs[i] ^ negative) - negative;
            for other in others {
                limbs[i] = limbs[i] - other.0[i];
            }
            // 8p is added, with each limb borrowing from the next so that none stays below zero.
            let (lent, borrowed) = (if i + 1 < N { 16 << W } else { 0 }, if i > 0 { 16 } else { 8 });
            limbs[i] = limbs[i] + L::splat((8 * bits(&P_PLUS_ONE, i * W, W) + lent).wrapping_sub(borrowed));
        });
        // 2^256 is 2^224 - 2^192 - 2^96 + 1. The excess is at most 9, so this leaves less than 2^256 + 2^238.
        let excess = limbs[N - 1] >> (256 % W) as u32;
        limbs[N - 1] = limbs[N - 1] & L::splat((1 << (256 % W)) - 1);
        limbs[0] = limbs[0] + excess;
        limbs[96 / W] = limbs[96 / W] - (excess << (96 % W) as u32);
        limbs[192 / W] = limbs[192 / W] - (excess << (192 % W) as u32);
        limbs[224 / W] = limbs[224 / W] + (excess << (224 % W) as u32);
        Self::carried(limbs)
    }

    #[inline(always)]
    fn mul_add(columns: &mut [L; 18], at: usize, a: L, b: L) {
        if W == 52 {
            columns[at] = columns[at].mul_add_low(a, b);
            columns[at + 1] = columns[at + 1].mul_add_high(a, b);
        } else {
            columns[at] = (columns[at] + a.mul_32(b)).pinned();
        }
    }

    #[inline(always)]
    fn carried(mut limbs: [L; N]) -> Self {
        unroll!(i in N => {
            if i + 1 < N {
                limbs[i + 1] = limbs[i + 1] + (limbs[i] >> W as u32);
                limbs[i] = limbs[i] & L::splat(Self::MASK);
            }
        });
        Self(limbs)
    }
}

impl<L: Lanes, const N: usize, const W: usize> Mul for &Number<L, N, W> {
    type Output = Number<L, N, W>;

    /// Nine limbs make too much code to repeat at every product.
    #[inline(always)]
    fn mul(self, other: Self) -> Number<L, N, W> {
        if W == 52 { Number::dot([(self, other)]) } else { outline!(L, Number::dot([(self, other)])) }
    }
}
