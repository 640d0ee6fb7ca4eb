//! Products of 51-bit limbs on the floating-point multiplier, which on AVX2 is far wider than the integer one.
//!
//! A factor's limb is an `f64` that holds a whole number, at most a little over 2^50 either side of zero. One fused
//! multiply-add rounds a product to a multiple of 2^51, and a second recovers exactly what was rounded off. Each result
//! lies between two fixed powers of two, so its bits are the number plus a constant, and can be added as integers.
//! (Emmart, Zheng and Weems, *Faster Modular Exponentiation Using Double Precision Floating Point Arithmetic on the
//! GPU*, 2018. Here the limbs are signed, so that the usual rounding mode will do.)
//!
//! Every value is a whole number, so none is subnormal, and the time taken does not depend on it.

use super::{LIMBS, WIDTH, carry_once, fold_51, limb_of_p};
use crate::simd::{Lanes, unroll};

/// Half of a limb's range.
const HALF: u64 = 1 << (WIDTH - 1);
/// The largest size of a factor's limb. Twice the product of two is under 2^102.
#[cfg(test)]
pub(super) const MAX_LIMB: u64 = HALF + (1 << 17);

/// Doubles from here to twice this are 1 apart.
const TWO_52: f64 = (1u64 << 52) as f64;
/// The middle of that range. Adding it to a number under 2^51 in size puts that number in the low bits.
const LOW: f64 = 1.5 * TWO_52;
/// The middle of the range in which doubles are 2^51 apart.
const HIGH: f64 = LOW * (1u64 << WIDTH) as f64;
/// The multiple of p that keeps a product's limbs above zero. They are under 2^58 in size before it is added.
const BIAS: u64 = 1 << 8;

#[inline(always)]
fn splat<L: Lanes>(value: f64) -> L {
    L::splat(value.to_bits())
}

/// The ten columns of a product. They wrap, and each also holds the bits of one [`LOW`] or [`HIGH`] for each half that
/// was added to it.
struct Columns<L> {
    sums: [L; 2 * LIMBS],
    /// Those bits, added up. The compiler works them out.
    offsets: [u64; 2 * LIMBS],
}

impl<L: Lanes> Columns<L> {
    #[inline(always)]
    fn new() -> Self {
        Self { sums: [L::zero(); 2 * LIMBS], offsets: [0; 2 * LIMBS] }
    }

    /// Adds `a * b`, which is under 2^102 in size, to `column` and the next.
    #[inline(always)]
    fn add(&mut self, column: usize, a: L, b: L) {
        let high = a.mul_add_doubles(b, splat::<L>(HIGH).pinned());
        let low = a.mul_add_doubles(b, splat::<L>(HIGH + LOW).sub_doubles(high));
        self.sums[column] = (self.sums[column] + low).pinned();
        self.sums[column + 1] = (self.sums[column + 1] + high).pinned();
        self.offsets[column] = self.offsets[column].wrapping_add(LOW.to_bits());
        self.offsets[column + 1] = self.offsets[column + 1].wrapping_add(HIGH.to_bits());
    }

    #[inline(always)]
    fn into_limbs(self) -> [L; LIMBS] {
        let mut limbs = fold_51(self.sums);
        unroll!(i in LIMBS => {
            let offset = self.offsets[i].wrapping_add(self.offsets[i + LIMBS].wrapping_mul(19));
            limbs[i] = limbs[i] + L::splat(limb_of_p(i, BIAS).wrapping_sub(offset));
        });
        limbs
    }
}

#[inline(always)]
pub(super) fn mul<L: Lanes>(a: &[L; LIMBS], b: &[L; LIMBS]) -> [L; LIMBS] {
    let mut columns = Columns::new();
    unroll!(i in LIMBS => { unroll!(j in LIMBS => { columns.add(i + j, a[i], b[j]) }) });
    columns.into_limbs()
}

#[inline(always)]
pub(super) fn square<L: Lanes>(a: &[L; LIMBS]) -> [L; LIMBS] {
    let mut columns = Columns::new();
    unroll!(i in LIMBS => {
        let twice = a[i].mul_add_doubles(splat(2.0), L::zero());
        unroll!(j in LIMBS => {
            if i <= j {
                columns.add(i + j, if i < j { twice } else { a[i] }, a[j]);
            }
        });
    });
    columns.into_limbs()
}

/// `a * small + addend`, with limbs under 2^62.
#[inline(always)]
pub(super) fn mul_small_add<L: Lanes>(a: &[L; LIMBS], small: u64, addend: [L; LIMBS]) -> [L; LIMBS] {
    let mut columns = Columns::new();
    unroll!(i in LIMBS => {
        columns.sums[i] = columns.sums[i] + addend[i];
        columns.add(i, a[i], splat(small as f64));
    });
    columns.into_limbs()
}

/// Carries limbs that are under 2^63, so that each is centred on zero.
#[inline(always)]
pub(super) fn from_integers<L: Lanes>(mut limbs: [L; LIMBS]) -> [L; LIMBS] {
    unroll!(i in LIMBS => { limbs[i] = limbs[i] + L::splat(HALF) });
    let mut limbs = carry_once(limbs);
    unroll!(i in LIMBS => { limbs[i] = (limbs[i] | splat(TWO_52)).sub_doubles(splat(TWO_52 + HALF as f64)) });
    limbs
}

/// The same number modulo p, in limbs from zero to 2^52.
#[inline(always)]
pub(super) fn to_integers<L: Lanes>(a: &[L; LIMBS]) -> [L; LIMBS] {
    let mut limbs = *a;
    unroll!(i in LIMBS => { limbs[i] = a[i].sub_doubles(splat(-LOW)) - splat(LOW) + L::splat(limb_of_p(i, 1)) });
    limbs
}
