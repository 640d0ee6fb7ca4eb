//! Arithmetic modulo p = 2^255 - 19, one number in each lane.
//!
//! A number has `K` limbs: five of 51 bits for a 52-bit multiplier, or ten of 25½ bits for a 32-bit one.
//! Carries are the main cost besides multiplying, so two types track where they are needed. Only
//! [`Factor`]s are multiplied, and only [`Product`]s are added:
//!
//! | Limbs | A product's limb | A factor's limb | Carried |
//! |---|---|---|---|
//! | 5 | under 2^61 | under 2^52 | on becoming a factor |
//! | 10 | its width, and a little | three times that | on becoming a product |

#[cfg(test)]
mod tests;

use std::ops::{Add, Mul, Sub};

use crate::simd::{Lanes, outline};

/// A little-endian 256-bit number in each lane.
pub(super) type Words<L> = [L; 4];

#[derive(Clone, Copy)]
pub(super) struct Factor<L, const K: usize>([L; K]);

#[derive(Clone, Copy)]
pub(super) struct Product<L, const K: usize>([L; K]);

/// A loop of up to ten rounds that is always unrolled, so that limbs stay in registers.
macro_rules! unroll {
    ($index:ident in $count:expr => $body:block) => {{
        unroll!($index, $count, $body, 0 1 2 3 4 5 6 7 8 9);
    }};
    ($index:ident, $count:expr, $body:block, $($round:literal)*) => {
        $(if const { $round < $count } {
            let $index: usize = const { $round % $count };
            $body
        })*
    };
}

impl<L: Lanes, const K: usize> Factor<L, K> {
    /// Ignores bit 255.
    #[inline(always)]
    pub(super) fn from_words(words: Words<L>) -> Self {
        let mut limbs = [L::zero(); K];
        unroll!(i in K => {
            let (word, shift) = (start::<K>(i) as usize / 64, start::<K>(i) % 64);
            limbs[i] = words[word] >> shift;
            if shift + width::<K>(i) > 64 {
                limbs[i] = limbs[i] | words[word + 1] << (64 - shift);
            }
            limbs[i] = limbs[i] & mask::<L, K>(i);
        });
        Self(limbs)
    }

    #[inline(always)]
    pub(super) fn constant(words: [u64; 4]) -> Self {
        Self(Product::constant(words).0)
    }

    /// The number's one representative below p.
    pub(super) fn to_words(self) -> Words<L> {
        outline!(L, {
            let mut limbs = self.0;
            let excess = carry_through(&mut limbs);
            limbs[0] = limbs[0] + times_19(excess);
            // The number is now below 2p, and is p or more just if adding 19 reaches bit 255.
            let mut trial = limbs;
            trial[0] = trial[0] + L::splat(19);
            limbs[0] = limbs[0] + times_19(carry_through(&mut trial));
            carry_through(&mut limbs);

            let mut words = [L::zero(); 4];
            unroll!(i in K => {
                let (word, shift) = (start::<K>(i) as usize / 64, start::<K>(i) % 64);
                words[word] = words[word] | limbs[i] << shift;
                if shift + width::<K>(i) > 64 {
                    words[word + 1] = limbs[i] >> (64 - shift);
                }
            });
            words
        })
    }

    /// The mask of the lanes that hold zero.
    #[inline(always)]
    pub(super) fn is_zero(self) -> L {
        let [a, b, c, d] = self.to_words();
        (a | b | c | d).equals(L::zero())
    }

    #[inline(always)]
    pub(super) fn select(mask: L, set: Self, mut clear: Self) -> Self {
        unroll!(i in K => { clear.0[i] = mask.select(set.0[i], clear.0[i]) });
        clear
    }

    #[inline(always)]
    pub(super) fn square(self) -> Product<L, K> {
        Product(if const { K == 5 } { square_51(&self.0) } else { square_25(&self.0) })
    }

    /// `self * small + addend`, for `small` below 2^17.
    #[inline(always)]
    pub(super) fn mul_small_add(self, small: u64, addend: Product<L, K>) -> Self {
        let (small, mut sum) = (L::splat(small), addend.0);
        if const { K == 5 } {
            unroll!(i in K => {
                let (next, weight) = if i + 1 < K { (i + 1, 2) } else { (0, 38) };
                let high = L::zero().mul_add_high(self.0[i], small);
                sum[i] = sum[i].mul_add_low(self.0[i], small);
                sum[next] = sum[next].mul_add_low(high, L::splat(weight));
            });
        } else {
            unroll!(i in K => { sum[i] = sum[i] + self.0[i].mul_32(small) });
        }
        Self(carry_once(sum))
    }

    /// A product that is compiled once, for code outside the inner loops.
    pub(super) fn times(&self, other: &Self) -> Self {
        outline!(L, (*self * *other).factor())
    }

    /// `self^(p - 2)`: the inverse, or zero for zero.
    pub(super) fn invert(&self) -> Self {
        let (ones_250, eleventh) = self.power_chain();
        ones_250.square_times(5).times(&eleventh)
    }

    /// `self^((p + 3) / 8)`, whose square is `±self` if `self` has a root.
    pub(super) fn root_candidate(&self) -> Self {
        self.power_chain().0.square_times(2).times(self).times(self)
    }

    /// `self^(2^250 - 1)` and `self^11`. In `ones_n` the exponent is n ones.
    fn power_chain(&self) -> (Self, Self) {
        let second = self.square_times(1);
        let ninth = second.square_times(2).times(self);
        let eleventh = ninth.times(&second);
        let ones_5 = eleventh.square_times(1).times(&ninth);
        let ones_10 = ones_5.square_times(5).times(&ones_5);
        let ones_20 = ones_10.square_times(10).times(&ones_10);
        let ones_40 = ones_20.square_times(20).times(&ones_20);
        let ones_50 = ones_40.square_times(10).times(&ones_10);
        let ones_100 = ones_50.square_times(50).times(&ones_50);
        let ones_200 = ones_100.square_times(100).times(&ones_100);
        (ones_200.square_times(50).times(&ones_50), eleventh)
    }

    fn square_times(&self, count: u32) -> Self {
        outline!(L, {
            let mut power = *self;
            for _ in 0..count {
                power = power.square().factor();
            }
            power
        })
    }
}

/// Inverts numbers that are not zero, for the price of one inversion and three products each.
/// `scratch` is at least as long as `values`.
pub(super) fn invert_all<L: Lanes, const K: usize>(
    values: &mut [Factor<L, K>],
    scratch: &mut [Factor<L, K>],
) {
    let mut running = outline!(L, Factor::constant([1, 0, 0, 0]));
    for (value, before) in values.iter().zip(&mut *scratch) {
        *before = running;
        running = running.times(value);
    }
    running = running.invert();
    for (value, before) in values.iter_mut().zip(scratch).rev() {
        (*value, running) = (running.times(before), running.times(value));
    }
}

impl<L: Lanes, const K: usize> Product<L, K> {
    /// Ignores bit 255.
    #[inline(always)]
    pub(super) fn from_words(words: Words<L>) -> Self {
        Self(Factor::from_words(words).0)
    }

    #[inline(always)]
    pub(super) fn constant([a, b, c, d]: [u64; 4]) -> Self {
        Self::from_words([L::splat(a), L::splat(b), L::splat(c), L::splat(d)])
    }

    #[inline(always)]
    pub(super) fn factor(self) -> Factor<L, K> {
        Factor(if const { K == 5 } { carry_once(self.0) } else { self.0 })
    }
}

impl<L: Lanes, const K: usize> Mul for Factor<L, K> {
    type Output = Product<L, K>;

    #[inline(always)]
    fn mul(self, other: Self) -> Product<L, K> {
        Product(if const { K == 5 } { mul_51(&self.0, &other.0) } else { mul_25(&self.0, &other.0) })
    }
}

impl<L: Lanes, const K: usize> Add for Product<L, K> {
    type Output = Factor<L, K>;

    #[inline(always)]
    fn add(mut self, other: Self) -> Factor<L, K> {
        unroll!(i in K => { self.0[i] = self.0[i] + other.0[i] });
        self.factor()
    }
}

impl<L: Lanes, const K: usize> Sub for Product<L, K> {
    type Output = Factor<L, K>;

    /// Adds a multiple of p whose limbs exceed any product's, so that no limb goes below zero.
    #[inline(always)]
    fn sub(mut self, other: Self) -> Factor<L, K> {
        let multiple = if K == 5 { 1 << 11 } else { 2 };
        unroll!(i in K => {
            let limb_of_p = (1 << width::<K>(i)) - if i == 0 { 19 } else { 1 };
            self.0[i] = self.0[i] + L::splat(multiple * limb_of_p) - other.0[i];
        });
        self.factor()
    }
}

/// The multiplier splits at bit 52 and limbs at bit 51, so high halves count double in the next column.
#[inline(always)]
fn mul_51<L: Lanes, const K: usize>(a: &[L; K], b: &[L; K]) -> [L; K] {
    let mut columns = [L::zero(); 10];
    unroll!(i in 5 => { unroll!(j in 5 => { columns[i + j + 1] = columns[i + j + 1].mul_add_high(a[i], b[j]) }) });
    unroll!(k in 10 => { columns[k] = columns[k] + columns[k] });
    unroll!(i in 5 => { unroll!(j in 5 => { columns[i + j] = columns[i + j].mul_add_low(a[i], b[j]) }) });
    fold_51(columns)
}

/// Gathers the terms that count four times, doubles, adds those that count twice, and doubles again.
#[inline(always)]
fn square_51<L: Lanes, const K: usize>(a: &[L; K]) -> [L; K] {
    let mut columns = [L::zero(); 10];
    unroll!(i in 5 => { unroll!(j in 5 => {
        if i < j {
            columns[i + j + 1] = columns[i + j + 1].mul_add_high(a[i], a[j]);
        }
    }) });
    unroll!(k in 10 => { columns[k] = columns[k] + columns[k] });
    unroll!(i in 5 => { unroll!(j in 5 => {
        if i < j {
            columns[i + j] = columns[i + j].mul_add_low(a[i], a[j]);
        } else if i == j {
            columns[i + j + 1] = columns[i + j + 1].mul_add_high(a[i], a[j]);
        }
    }) });
    unroll!(k in 10 => { columns[k] = columns[k] + columns[k] });
    unroll!(i in 5 => { columns[2 * i] = columns[2 * i].mul_add_low(a[i], a[i]) });
    fold_51(columns)
}

/// 2^255 is 19. Columns are under 15 * 2^52, so limbs are under 2^61.
#[inline(always)]
fn fold_51<L: Lanes, const K: usize>(columns: [L; 10]) -> [L; K] {
    let mut limbs = [L::zero(); K];
    unroll!(i in 5 => { limbs[i] = columns[i] + times_19(columns[i + 5]) });
    limbs
}

/// Odd limbs start half a bit late, so the product of two counts double. 19 times a factor's limb fits in
/// 32 bits, and a column in 63.
#[inline(always)]
fn mul_25<L: Lanes, const K: usize>(a: &[L; K], b: &[L; K]) -> [L; K] {
    let (mut columns, mut wrapped) = ([L::zero(); K], *b);
    unroll!(j in K => { wrapped[j] = b[j].mul_32(L::splat(19)) });
    unroll!(i in K => { unroll!(j in K => {
        let left = a[i] << (i & j & 1) as u32;
        let right = if i + j < K { b[j] } else { wrapped[j] };
        columns[(i + j) % K] = columns[(i + j) % K] + left.mul_32(right);
    }) });
    carry_25(columns)
}

#[inline(always)]
fn square_25<L: Lanes, const K: usize>(a: &[L; K]) -> [L; K] {
    let (mut columns, mut wrapped) = ([L::zero(); K], *a);
    unroll!(j in K => { wrapped[j] = a[j].mul_32(L::splat(19)) });
    unroll!(i in K => { unroll!(j in K => {
        if i <= j {
            let left = a[i] << ((i & j & 1) as u32 + u32::from(i < j));
            let right = if i + j < K { a[j] } else { wrapped[j] };
            columns[(i + j) % K] = columns[(i + j) % K] + left.mul_32(right);
        }
    }) });
    carry_25(columns)
}

/// Two chains of carries side by side. Limbs 1 and 6 end at most 2^17 over their width.
#[inline(always)]
fn carry_25<L: Lanes, const K: usize>(mut limbs: [L; K]) -> [L; K] {
    unroll!(step in 6 => { unroll!(chain in 2 => {
        let i = (step + 5 * chain) % K;
        let excess = limbs[i] >> width::<K>(i);
        limbs[i] = limbs[i] & mask::<L, K>(i);
        limbs[(i + 1) % K] = limbs[(i + 1) % K] + if i + 1 < K { excess } else { times_19(excess) };
    }) });
    limbs
}

/// Moves every limb's excess into the next, all at once. Each excess is under 2^20.
#[inline(always)]
fn carry_once<L: Lanes, const K: usize>(limbs: [L; K]) -> [L; K] {
    let mut carried = limbs;
    unroll!(i in K => {
        let below = (i + K - 1) % K;
        let (kept, excess) = (limbs[i] & mask::<L, K>(i), limbs[below] >> width::<K>(below));
        carried[i] = match i {
            0 if K == 5 => kept.mul_add_low(excess, L::splat(19)),
            0 => kept + excess.mul_32(L::splat(19)),
            _ => kept + excess,
        };
    });
    carried
}

/// Brings every limb within its width, and returns what is left over above bit 255.
#[inline(always)]
fn carry_through<L: Lanes, const K: usize>(limbs: &mut [L; K]) -> L {
    let mut excess = L::zero();
    unroll!(i in K => {
        let sum = limbs[i] + excess;
        (limbs[i], excess) = (sum & mask::<L, K>(i), sum >> width::<K>(i));
    });
    excess
}

#[inline(always)]
fn times_19<L: Lanes>(value: L) -> L {
    (value << 4) + (value << 1) + value
}

#[inline(always)]
fn start<const K: usize>(limb: usize) -> u32 {
    (255 * limb).div_ceil(K) as u32
}

#[inline(always)]
fn width<const K: usize>(limb: usize) -> u32 {
    start::<K>(limb + 1) - start::<K>(limb)
}

#[inline(always)]
fn mask<L: Lanes, const K: usize>(limb: usize) -> L {
    L::splat((1 << width::<K>(limb)) - 1)
}
