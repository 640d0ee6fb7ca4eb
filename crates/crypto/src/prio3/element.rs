//! Field64 and Field128 in SIMD lanes.
//!
//! An element has `K` limbs of 52 bits: two for Field64 and three for Field128. Products are Montgomery's,
//! so they divide by `R = 2^(52K)`. Shares stay as they are, and their *weights* carry the factor `R`.
//!
//! `R` is at least 2^28 times the modulus `p`, and that room replaces most reductions. Sums are left
//! unreduced, and a sum of products is reduced once, to below `2p`. That holds while the products add up
//! to less than `2^28 p²`. The limit on a report's size keeps a sum under 2^18 terms, and each term of
//! a long sum is under `2^7 p²`.

use dap::Field;

use crate::simd::{Lanes, MASK_52};

/// A constant, in the limbs of either field.
pub(super) type Limbs = [u64; 3];

pub(super) const fn limbs(value: u128) -> Limbs {
    [value as u64 & MASK_52, (value >> 52) as u64 & MASK_52, (value >> 104) as u64]
}

/// A field element in each lane, as any of its representatives below `R`.
#[derive(Clone, Copy)]
pub(super) struct Element<L, const K: usize>([L; K]);

impl<L: Lanes, const K: usize> Element<L, K> {
    /// The 64-bit words of an encoded element.
    pub(super) const WORDS: usize = K - 1;
    const P: u128 = if K == 2 { Field::F64.modulus() } else { Field::F128.modulus() };
    const MODULUS: Limbs = limbs(Self::P);

    #[inline(always)]
    pub(super) fn zero() -> Self {
        Self([L::zero(); K])
    }

    #[inline(always)]
    pub(super) fn splat(value: Limbs) -> Self {
        let mut out = Self::zero();
        for (limb, value) in out.0.iter_mut().zip(value) {
            *limb = L::splat(value);
        }
        out
    }

    /// Numbers below 2^52.
    #[inline(always)]
    pub(super) fn small(value: L) -> Self {
        let mut out = Self::zero();
        out.0[0] = value;
        out
    }

    /// Element `index` of an encoded vector.
    #[inline(always)]
    pub(super) fn read(words: &[L], index: usize) -> Self {
        let (words, mask) = (&words[index * Self::WORDS..][..Self::WORDS], L::splat(MASK_52));
        let mut out = Self::small(words[0] & mask);
        out.0[1] = words[0] >> 52;
        if K == 3 {
            out.0[1] = (out.0[1] | (words[1] << 12)) & mask;
            out.0[2] = words[1] >> 40;
        }
        out
    }

    /// Appends the encoding of an element below `2p`.
    #[inline(always)]
    pub(super) fn write(self, words: &mut Vec<L>) {
        let limbs = self.canonical().0;
        words.push(limbs[0] | (limbs[1] << 52));
        if K == 3 {
            words.push((limbs[1] >> 12) | (limbs[2] << 40));
        }
    }

    /// The mask of the lanes where any integer of an encoded vector is `p` or more.
    #[inline(always)]
    pub(super) fn out_of_range(words: &[L]) -> L {
        // Only the top word of `p - 1` is not zero.
        let top = L::splat(((Self::P - 1) >> (64 * (Self::WORDS - 1))) as u64);
        let mut mask = L::zero();
        for element in words.chunks_exact(Self::WORDS) {
            let high = element[Self::WORDS - 1];
            mask = mask | top.less_than(high);
            if K == 3 {
                mask = mask | top.equals(high).and_not(element[0].equals(L::zero()));
            }
        }
        mask
    }

    /// The mask of the lanes where an element below `2p` is zero.
    #[inline(always)]
    pub(super) fn is_zero(self) -> L {
        let mut any = L::zero();
        for limb in self.canonical().0 {
            any = any | limb;
        }
        any.equals(L::zero())
    }

    #[inline(always)]
    pub(super) fn plus(mut self, other: Self) -> Self {
        for i in 0..K {
            self.0[i] = self.0[i] + other.0[i];
        }
        self.carried()
    }

    /// Subtracts an element below `2p`, such as a product. The result is at most `2p` above `self`.
    #[inline(always)]
    pub(super) fn minus(self, other: Self) -> Self {
        self.minus_from_multiple(other, 2)
    }

    /// Subtracts an element below `p`. The result is at most `p` above `self`.
    #[inline(always)]
    pub(super) fn minus_canonical(self, other: Self) -> Self {
        self.minus_from_multiple(other, 1)
    }

    /// `self · other / R`, below `2p`.
    #[inline(always)]
    pub(super) fn times(self, other: Self) -> Self {
        let mut product = Products::new();
        product.add(self, other);
        product.reduce()
    }

    #[inline(always)]
    fn minus_from_multiple(mut self, other: Self, multiple: u64) -> Self {
        // Each limb lends 2^52 to the one below, so only the top one can wrap, and its carry undoes that.
        for i in 0..K {
            let borrowed = if i < K - 1 { 1 << 52 } else { 0 };
            let bias = multiple * Self::MODULUS[i] + borrowed - u64::from(i > 0);
            self.0[i] = self.0[i] + L::splat(bias) - other.0[i];
        }
        self.carried()
    }

    #[inline(always)]
    fn carried(mut self) -> Self {
        carry(&mut self.0);
        self
    }

    /// From below `2p` to below `p`.
    #[inline(always)]
    fn canonical(mut self) -> Self {
        // Adding `R - p` reaches `R` just when `self` is `p` or more.
        let mut wrapped = self;
        for i in 0..K {
            wrapped.0[i] = wrapped.0[i] + L::splat(MASK_52 - Self::MODULUS[i] + u64::from(i == 0));
        }
        let (wrapped, mask) = (wrapped.carried(), L::splat(MASK_52));
        let reached = mask.less_than(wrapped.0[K - 1]);
        for i in 0..K {
            self.0[i] = reached.select(wrapped.0[i] & mask, self.0[i]);
        }
        self
    }
}

/// An unreduced sum of products.
#[derive(Clone, Copy)]
pub(super) struct Products<L, const K: usize> {
    /// The first `2K` are used.
    columns: [L; 6],
    terms: u32,
}

impl<L: Lanes, const K: usize> Products<L, K> {
    /// A product adds less than `5 · 2^52` to a column, so 64 bits hold this many and a reduction.
    const TERMS_PER_CARRY: u32 = 512;

    #[inline(always)]
    pub(super) fn new() -> Self {
        Self { columns: [L::zero(); 6], terms: 0 }
    }

    #[inline(always)]
    pub(super) fn add(&mut self, a: Element<L, K>, b: Element<L, K>) {
        for i in 0..K {
            for j in 0..K {
                self.add_limb_product(i + j, a.0[i], b.0[j]);
            }
        }
        self.terms += 1;
        if self.terms == Self::TERMS_PER_CARRY {
            carry(&mut self.columns[..2 * K]);
            self.terms = 0;
        }
    }

    /// The sum divided by `R`, below `2p`.
    #[inline(always)]
    pub(super) fn reduce(mut self) -> Element<L, K> {
        let modulus = Element::<L, K>::MODULUS;
        let mut out = Element::zero();
        for i in 0..K {
            // The multiple of `p` that clears this column's low 52 bits.
            let mut multiple = L::zero() - self.columns[i];
            if K == 3 {
                // Field128's lowest limb is 1, so adding it just rounds the column up.
                self.columns[i] = self.columns[i] + L::splat(MASK_52);
            } else {
                // Field64's modulus is 1 - 2^32 in its low bits, and the inverse of that is 1 + 2^32.
                multiple = multiple + (multiple << 32);
                self.add_limb_product(i, multiple, L::splat(modulus[0]));
            }
            for (j, &limb) in modulus[..K].iter().enumerate().skip(1) {
                self.add_limb_product(i + j, multiple, L::splat(limb));
            }
            self.columns[i + 1] = self.columns[i + 1] + (self.columns[i] >> 52);
        }
        out.0.copy_from_slice(&self.columns[K..2 * K]);
        out.carried()
    }

    #[inline(always)]
    fn add_limb_product(&mut self, column: usize, a: L, b: L) {
        self.columns[column] = self.columns[column].mul_add_low(a, b);
        self.columns[column + 1] = self.columns[column + 1].mul_add_high(a, b);
    }
}

/// Brings every limb but the last below 2^52.
#[inline(always)]
fn carry<L: Lanes>(limbs: &mut [L]) {
    for i in 1..limbs.len() {
        limbs[i] = limbs[i] + (limbs[i - 1] >> 52);
        limbs[i - 1] = limbs[i - 1] & L::splat(MASK_52);
    }
}
