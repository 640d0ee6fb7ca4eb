//! Field64 and Field128 in SIMD lanes.
//!
//! An element has `K` limbs: two for Field64 and three for Field128. A limb's [`width`] is what the back end multiplies
//! fastest. Products are Montgomery's, so they divide by `R = 2^(width · K)`. Shares stay as they are, and their
//! *weights* carry the factor `R`.
//!
//! `R` is at least 2^25 times the modulus `p`, and that room replaces most reductions. Sums are left
//! unreduced, and a sum of products is reduced once, to below `2p`. That holds while the products add up
//! to less than `2^25 p²`. The limit on a report's size keeps a sum under 2^18 terms, and each term of
//! a long sum is under `2^7 p²`. Field64 may have twice the terms, and has 2^13 times the room.

use dap::Field;

use crate::simd::{Kind, Lanes, unroll};

/// The bits of a limb: those of IFMA's multiplier, or one less for AVX2's doubles.
pub(super) const fn width(kind: Kind) -> u32 {
    if matches!(kind, Kind::Avx2) { 51 } else { 52 }
}

/// A constant, in the limbs of either field.
pub(super) type Limbs = [u64; 3];

pub(super) const fn limbs(value: u128, width: u32) -> Limbs {
    let mask = (1 << width) - 1;
    [value as u64 & mask, (value >> width) as u64 & mask, (value >> (2 * width)) as u64]
}

/// A field element in each lane, as any of its representatives below `R`.
#[derive(Clone, Copy)]
pub(super) struct Element<L, const K: usize>([L; K]);

impl<L: Lanes, const K: usize> Element<L, K> {
    /// The 64-bit words of an encoded element.
    pub(super) const WORDS: usize = K - 1;
    const P: u128 = if K == 2 { Field::F64.modulus() } else { Field::F128.modulus() };
    const WIDTH: u32 = width(L::KIND);
    const MASK: u64 = (1 << Self::WIDTH) - 1;
    const MODULUS: Limbs = limbs(Self::P, Self::WIDTH);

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

    /// Numbers of one limb.
    #[inline(always)]
    pub(super) fn small(value: L) -> Self {
        let mut out = Self::zero();
        out.0[0] = value;
        out
    }

    /// Element `index` of an encoded vector.
    #[inline(always)]
    pub(super) fn read(words: &[L], index: usize) -> Self {
        let (words, mask) = (&words[index * Self::WORDS..][..Self::WORDS], L::splat(Self::MASK));
        let mut out = Self::small(words[0] & mask);
        out.0[1] = words[0] >> Self::WIDTH;
        if K == 3 {
            out.0[1] = (out.0[1] | (words[1] << (64 - Self::WIDTH))) & mask;
            out.0[2] = words[1] >> (2 * Self::WIDTH - 64);
        }
        out
    }

    /// Part `number` of an encoded vector whose parts have `len` elements each.
    #[inline(always)]
    pub(super) fn part(words: &[L], number: usize, len: usize) -> &[L] {
        &words[number * len * Self::WORDS..][..len * Self::WORDS]
    }

    /// Appends the encoding of an element below `2p`.
    #[inline(always)]
    pub(super) fn write(self, words: &mut Vec<L>) {
        let limbs = self.canonical().0;
        words.push(limbs[0] | (limbs[1] << Self::WIDTH));
        if K == 3 {
            words.push((limbs[1] >> (64 - Self::WIDTH)) | (limbs[2] << (2 * Self::WIDTH - 64)));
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

    /// `2 · self + other`, whose limbs are not yet [carried](Self::carried). They have room for eleven rounds of this.
    #[inline(always)]
    pub(super) fn twice_plus(mut self, other: Self) -> Self {
        for i in 0..K {
            self.0[i] = self.0[i] + self.0[i] + other.0[i];
        }
        self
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
        // Each limb lends one unit to the one below, so only the top one can wrap, and its carry undoes that.
        for i in 0..K {
            let borrowed = if i < K - 1 { 1 << Self::WIDTH } else { 0 };
            let bias = multiple * Self::MODULUS[i] + borrowed - u64::from(i > 0);
            self.0[i] = self.0[i] + L::splat(bias) - other.0[i];
        }
        self.carried()
    }

    #[inline(always)]
    pub(super) fn carried(mut self) -> Self {
        carry(&mut self.0);
        self
    }

    /// From below `2p` to below `p`.
    #[inline(always)]
    fn canonical(mut self) -> Self {
        // Adding `R - p` reaches `R` just when `self` is `p` or more.
        let mut wrapped = self;
        for i in 0..K {
            wrapped.0[i] = wrapped.0[i] + L::splat(Self::MASK - Self::MODULUS[i] + u64::from(i == 0));
        }
        let (wrapped, mask) = (wrapped.carried(), L::splat(Self::MASK));
        let reached = mask.less_than(wrapped.0[K - 1]);
        for i in 0..K {
            self.0[i] = reached.select(wrapped.0[i] & mask, self.0[i]);
        }
        self
    }
}

/// A weight that many elements are multiplied by. It is kept divided by each power of a limb's base, so that a product takes
/// one step of the reduction and not `K`.
#[derive(Clone, Copy)]
pub(super) struct Multiplier<L, const K: usize>([Element<L, K>; K]);

impl<L: Lanes, const K: usize> Multiplier<L, K> {
    /// `weight` is below `2p`.
    #[inline(always)]
    pub(super) fn new(weight: Element<L, K>) -> Self {
        let mut quotients = [weight; K];
        for i in (1..K).rev() {
            let mut sum = Products::new();
            sum.columns[..K].copy_from_slice(&quotients[i].0);
            quotients[i - 1] = sum.reduce_by::<1>();
        }
        Self(quotients)
    }

    /// [`Element::times`] the weight, for an `element` below `4p`. The result is below `4p` too.
    #[inline(always)]
    pub(super) fn times(&self, element: Element<L, K>) -> Element<L, K> {
        let mut sum = Products::<L, K>::new();
        sum.add_limb_products(element, 0, |i| self.0[i]);
        sum.remove_offsets(const { Products::<L, K>::offsets(K, 0, 0) });
        sum.reduce_by::<1>()
    }
}

/// An unreduced sum of products.
#[derive(Clone, Copy)]
pub(super) struct Products<L, const K: usize> {
    /// The first `2K` are used. With doubles, they wrap, and hold an [offset](Self::OFFSETS) for each term.
    columns: [L; 6],
    terms: u64,
}

/// From here to twice this, doubles are 1 apart. So their low bits are whole numbers.
const TWO_52: f64 = (1u64 << 52) as f64;
/// From here to twice this, they are 2^51 apart. Adding it rounds a product to its high half.
const TWO_103: f64 = (1u128 << 103) as f64;

impl<L: Lanes, const K: usize> Products<L, K> {
    const USES_DOUBLES: bool = matches!(L::KIND, Kind::Avx2);
    /// A product adds less than `5 · 2^52` to a column, so 64 bits hold this many and a reduction.
    const TERMS_PER_CARRY: u64 = 512;
    /// What the bits of doubles add to each column for one term, besides the term itself.
    const OFFSETS: [u64; 6] = Self::offsets(K, 1, 0);

    /// The offsets of the products of so many `limbs`, each `stride` columns above the last, with each limb from `first` on.
    ///
    /// A low half is signed, and is kept with 2^51 added. So its high half is taken as one less.
    const fn offsets(limbs: usize, stride: usize, first: usize) -> [u64; 6] {
        let mut offsets = [0u64; 6];
        unroll!(i in K => { unroll!(j in K => {
            if Self::USES_DOUBLES && i < limbs && j >= first {
                let column = i * stride + j;
                offsets[column] = offsets[column].wrapping_add(TWO_52.to_bits());
                offsets[column + 1] = offsets[column + 1].wrapping_add(TWO_103.to_bits() + 1);
            }
        }) });
        offsets
    }

    #[inline(always)]
    pub(super) fn new() -> Self {
        Self { columns: [L::zero(); 6], terms: 0 }
    }

    #[inline(always)]
    pub(super) fn add(&mut self, a: Element<L, K>, b: Element<L, K>) {
        self.expect(1);
        self.add_expected(a, b);
    }

    /// Makes room for a few terms. Just so many calls of [`Self::add_expected`] must follow.
    #[inline(always)]
    pub(super) fn expect(&mut self, count: usize) {
        let count = count as u64;
        assert!(count <= Self::TERMS_PER_CARRY, "the columns have room for all the terms");
        if self.terms + count > Self::TERMS_PER_CARRY {
            self.remove_offsets([0; 6]);
            carry(&mut self.columns[..2 * K]);
        }
        self.terms += count;
    }

    #[inline(always)]
    pub(super) fn add_expected(&mut self, a: Element<L, K>, b: Element<L, K>) {
        self.add_limb_products(a, 1, |_| b);
    }

    /// Adds each limb of `a` times the element that has its number, each `stride` columns above the last.
    #[inline(always)]
    fn add_limb_products(&mut self, a: Element<L, K>, stride: usize, b: impl Fn(usize) -> Element<L, K>) {
        unroll!(i in K => { unroll!(j in K => {
            let (column, a, b) = (i * stride + j, Self::factor(a.0[i]), Self::factor(b(i).0[j]));
            if !Self::USES_DOUBLES && K == 2 && i + j == 2 {
                // A term is under `2^26 p²`, so the product of Field64's top limbs has no high half.
                self.columns[column] = self.columns[column].mul_add_low(a, b);
            } else {
                self.add_limb_product(column, a, b);
            }
        }) });
    }

    /// The sum divided by `R`, below `2p`.
    #[inline(always)]
    pub(super) fn reduce(self) -> Element<L, K> {
        self.reduce_by::<K>()
    }

    /// The sum divided by a limb's base, `STEPS` times. That is at most `p` above the quotient of the integers.
    #[inline(always)]
    fn reduce_by<const STEPS: usize>(mut self) -> Element<L, K> {
        let (modulus, mask) = (Element::<L, K>::MODULUS, L::splat(Element::<L, K>::MASK));
        // A step skips Field128's lowest limb.
        self.remove_offsets(const { Self::offsets(STEPS, 1, K - 2) });
        unroll!(i in STEPS => {
            // The multiple of `p` that clears this column's low bits.
            let mut multiple = L::zero() - self.columns[i];
            if K == 3 {
                // Field128's lowest limb is 1, so adding it just rounds the column up.
                self.columns[i] = self.columns[i] + mask;
            } else {
                // Field64's modulus is 1 - 2^32 in its low bits, and the inverse of that is 1 + 2^32.
                multiple = match Self::USES_DOUBLES {
                    true => multiple + (multiple << 32),
                    false => L::zero().mul_add_low(self.columns[i], L::splat(u64::wrapping_neg(1 + (1 << 32)))),
                };
            }
            // The integer multipliers ignore the high bits themselves.
            let multiple = if Self::USES_DOUBLES { Self::factor(multiple & mask) } else { multiple };
            unroll!(j in K => {
                if j >= K - 2 {
                    self.add_limb_product(i + j, multiple, Self::factor(L::splat(modulus[j])));
                }
            });
            self.columns[i + 1] = self.columns[i + 1] + (self.columns[i] >> width(L::KIND));
        });
        let mut out = Element::zero();
        out.0.copy_from_slice(&self.columns[STEPS..][..K]);
        out.carried()
    }

    /// Removes the offsets of the terms so far, and these `others`.
    #[inline(always)]
    fn remove_offsets(&mut self, others: [u64; 6]) {
        unroll!(k in 2 * K => {
            let offset = Self::OFFSETS[k].wrapping_mul(self.terms).wrapping_add(others[k]);
            self.columns[k] = self.columns[k] - L::splat(offset);
        });
        self.terms = 0;
    }

    /// A limb, in the form that the multiplier takes.
    #[inline(always)]
    fn factor(limb: L) -> L {
        let offset = L::splat(TWO_52.to_bits());
        if Self::USES_DOUBLES { (limb | offset).sub_doubles(offset) } else { limb }
    }

    /// With doubles, one fused multiply-add rounds the product, and a second recovers exactly what was rounded off.
    /// Every value is a whole number, so none is subnormal, and the time taken does not depend on it.
    #[inline(always)]
    fn add_limb_product(&mut self, column: usize, a: L, b: L) {
        let [low, high] = [self.columns[column], self.columns[column + 1]];
        [self.columns[column], self.columns[column + 1]] = if Self::USES_DOUBLES {
            let rounded = a.mul_add_doubles(b, L::splat(TWO_103.to_bits()));
            let rest =
                a.mul_add_doubles(b, L::splat((TWO_103 + 1.5 * TWO_52).to_bits()).sub_doubles(rounded));
            [(low + rest).pinned(), (high + rounded).pinned()]
        } else {
            [low.mul_add_low(a, b), high.mul_add_high(a, b)]
        };
    }
}

/// Brings every limb but the last within its width.
#[inline(always)]
fn carry<L: Lanes>(limbs: &mut [L]) {
    let width = width(L::KIND);
    for i in 1..limbs.len() {
        limbs[i] = limbs[i] + (limbs[i - 1] >> width);
        limbs[i - 1] = limbs[i - 1] & L::splat((1 << width) - 1);
    }
}
