//! Arithmetic on limbs that are doubles, since AVX2's floating-point multiplier is far wider than its integer one.
//!
//! A limb is an `f64` that holds a whole number, of at most [`MAX_LIMB`] either side of zero. The bounds below count in
//! Q = 2^50, which is about that. Every whole number up to 8Q is a double, so sums within that bound are exact.
//!
//! One fused multiply-add rounds a product to a multiple of 2^51, and a second recovers exactly what was rounded off.
//! (Emmart, Zheng and Weems, *Faster Modular Exponentiation Using Double Precision Floating Point Arithmetic on the
//! GPU*, 2018. Here the limbs are signed, so that the usual rounding mode will do.) The first also adds the product to
//! those before it, so each costs four instructions.
//!
//! Every value is a whole number, so none is subnormal, and the time taken does not depend on it.

use super::{LIMBS, WIDTH, limb_of_p};
use crate::simd::{Lanes, unroll};

/// The largest size of a limb: half of its range, and the largest carry.
#[cfg_attr(not(test), expect(dead_code))]
pub(super) const MAX_LIMB: u64 = (1 << (WIDTH - 1)) + (1 << 21);

/// What one limb counts for in the limb below: 2Q.
const RADIX: f64 = (1u64 << WIDTH) as f64;
/// 12Q². From 8Q² to 16Q², doubles are [`RADIX`] apart. So adding this rounds away a number's low limb.
const ROUNDER: f64 = 3.0 * RADIX * RADIX;
/// How many products of Q² can be added to [`ROUNDER`] within that range.
const PRODUCTS_PER_CHAIN: u32 = 3;

#[inline(always)]
fn splat<L: Lanes>(value: f64) -> L {
    L::splat(value.to_bits())
}

/// Adds up the products of one column. Their high halves are in a *chain* that starts from [`ROUNDER`].
struct Column<L> {
    /// The chain so far.
    high: L,
    /// How many products of Q² it holds.
    load: u32,
    /// A full chain. The next starts from minus [`ROUNDER`], so that the two starts cancel.
    full: Option<L>,
    /// The chain of the column below, until it has been added to `low`, and where it started.
    below: Option<(L, f64)>,
    /// The low halves, of at most Q each, and the column below's high halves, of Q / 2 each.
    low: Option<L>,
}

impl<L: Lanes> Column<L> {
    #[inline(always)]
    fn above(below: Option<(L, f64)>) -> Self {
        Self { high: splat(ROUNDER), load: 0, full: None, below, low: None }
    }

    /// Adds `a * b`, which is at most `load` times Q².
    #[inline(always)]
    fn add(&mut self, a: L, b: L, load: u32) {
        if self.load + load > PRODUCTS_PER_CHAIN {
            (self.full, self.high, self.load) = (Some(self.high), splat(-ROUNDER), 0);
        }
        // The first low half takes away the start of the chain below, which is 6Q here, at no cost.
        let before = match self.below {
            Some((_, start)) => splat(ROUNDER - start / RADIX),
            None => self.high,
        };
        self.high = a.mul_add_doubles(b, self.high).pinned();
        self.load += load;
        let low = a.mul_add_doubles(b, before.sub_doubles(self.high));
        let sum = match (self.below.take(), self.low) {
            (Some((below, _)), _) => below.mul_add_doubles(splat(1.0 / RADIX), low),
            (None, Some(sum)) => sum.add_doubles(low),
            (None, None) => low,
        };
        self.low = Some(sum.pinned());
    }

    /// The high halves, and the start that is still in them.
    #[inline(always)]
    fn chain(&self) -> (L, f64) {
        match self.full {
            Some(full) => (self.high.add_doubles(full), 0.0),
            None => (self.high, ROUNDER),
        }
    }
}

/// The ten columns of `a * b`. They are at most 1, 2.5, 4, 5.5, 7, 6.5, 5, 3.5, 2 and 0.5 times Q, near enough.
#[inline(always)]
pub(super) fn columns<L: Lanes, const IS_SQUARE: bool>(a: &[L; LIMBS], b: &[L; LIMBS]) -> [L; 2 * LIMBS] {
    let (mut columns, mut below) = ([L::zero(); 2 * LIMBS], None);
    unroll!(k in 2 * LIMBS - 1 => {
        let mut column = Column::above(below);
        unroll!(i in LIMBS => { unroll!(j in LIMBS => {
            if i + j == k && IS_SQUARE && i < j {
                column.add(a[i].add_doubles(a[i]), b[j], 2);
            } else if i + j == k && (!IS_SQUARE || i == j) {
                column.add(a[i], b[j], 1);
            }
        }) });
        (columns[k], below) = (column.low.expect("every column has a product"), Some(column.chain()));
    });
    let (high, start) = below.expect("there is a last column");
    columns[2 * LIMBS - 1] = high.mul_add_doubles(splat(1.0 / RADIX), splat(-start / RADIX));
    columns
}

/// Adds 19 times each upper column to its lower one, and carries.
#[inline(always)]
pub(super) fn fold<L: Lanes>(columns: &[L; 2 * LIMBS]) -> [L; LIMBS] {
    let mut halves = [Halves::zero(); LIMBS];
    unroll!(i in 4 => { halves[i] = Halves::of_product(columns[i + LIMBS], 19.0, columns[i]) });
    // The middle column is too large for that. But with 20, what could pass 8Q is a multiple of four, and so exact.
    halves[4] = Halves::of_product(columns[9], 20.0, columns[4].sub_doubles(columns[9]));
    join(halves)
}

/// `a * small + addend`, for `small` below 2^17.
#[inline(always)]
pub(super) fn mul_small_add<L: Lanes>(a: &[L; LIMBS], small: u64, addend: &[L; LIMBS]) -> [L; LIMBS] {
    let mut halves = [Halves::zero(); LIMBS];
    unroll!(i in LIMBS => { halves[i] = Halves::of_product(a[i], small as f64, addend[i]) });
    join(halves)
}

/// Brings limbs of up to 8Q within their bound.
#[inline(always)]
pub(super) fn carry<L: Lanes>(limbs: [L; LIMBS]) -> [L; LIMBS] {
    let mut halves = [Halves::zero(); LIMBS];
    unroll!(i in LIMBS => {
        let minus_high = minus_rounded(limbs[i]);
        halves[i] = Halves { low: limbs[i].add_doubles(minus_high), minus_high };
    });
    join(halves)
}

/// A limb that has been split into a part that stays, and a multiple of [`RADIX`] that is carried.
#[derive(Clone, Copy)]
struct Halves<L> {
    low: L,
    minus_high: L,
}

impl<L: Lanes> Halves<L> {
    #[inline(always)]
    fn zero() -> Self {
        Self { low: L::zero(), minus_high: L::zero() }
    }

    /// Splits `a * small + addend`, where `addend` is at most 6Q. An estimate chooses the high half, so the low half is
    /// exact, but passes Q by the estimate's error, of at most 2^14.
    #[inline(always)]
    fn of_product(a: L, small: f64, addend: L) -> Self {
        let minus_high = minus_rounded(a.mul_add_doubles(splat(small), addend));
        Self { low: a.mul_add_doubles(splat(small), minus_high).add_doubles(addend).pinned(), minus_high }
    }
}

/// The nearest multiple of [`RADIX`], negated.
#[inline(always)]
fn minus_rounded<L: Lanes>(value: L) -> L {
    splat::<L>(ROUNDER).sub_doubles(value.add_doubles(splat(ROUNDER)))
}

/// Adds each high half, which is at most about 2^16, to the next limb. 2^255 is 19.
#[inline(always)]
fn join<L: Lanes>(halves: [Halves<L>; LIMBS]) -> [L; LIMBS] {
    let mut limbs = [L::zero(); LIMBS];
    unroll!(i in LIMBS => {
        let weight = splat(if i == 0 { -19.0 } else { -1.0 } / RADIX);
        limbs[i] = halves[(i + LIMBS - 1) % LIMBS].minus_high.mul_add_doubles(weight, halves[i].low).pinned();
    });
    limbs
}

/// The same number, from integers under 2^52. Doubles from 2^52 to 2^53 hold those in their low bits.
#[inline(always)]
pub(super) fn from_integers<L: Lanes>(mut limbs: [L; LIMBS]) -> [L; LIMBS] {
    unroll!(i in LIMBS => { limbs[i] = (limbs[i] | splat(2.0 * RADIX)).sub_doubles(splat(2.0 * RADIX)) });
    carry(limbs)
}

/// The same number modulo p, in integers from zero to 2^52.
#[inline(always)]
pub(super) fn to_integers<L: Lanes>(a: &[L; LIMBS]) -> [L; LIMBS] {
    let (mut limbs, middle) = (*a, splat(3.0 * RADIX));
    unroll!(i in LIMBS => { limbs[i] = a[i].add_doubles(middle) - middle + L::splat(limb_of_p(i, 1)) });
    limbs
}
