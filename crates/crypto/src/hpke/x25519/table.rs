//! Multiples of one public point, worked out ahead: 64 additions then stand in for 255 ladder steps.
//!
//! The points are on the Edwards curve -x² + y² = 1 + dx²y², which maps to Curve25519 by
//! u = (1 + y) / (1 - y). Its addition law has no exceptions, so points outside the prime-order subgroup
//! need no care. (Hisil, Wong, Carter and Dawson, *Twisted Edwards Curves Revisited*, 2008.)

use super::field::{Factor, Product, Words, invert_all};
use super::multiply::load;
use crate::simd::{Backend, Kernel, Lanes, outline};

const D: [u64; 4] = [0x75eb4dca135978a3, 0x00700a4d4141d8ab, 0x8cc740797779e898, 0x52036cee2b6ffe73];
const HALF: [u64; 4] = [0xfffffffffffffff7, 0xffffffffffffffff, 0xffffffffffffffff, 0x3fffffffffffffff];
const SQRT_MINUS_ONE: [u64; 4] =
    [0xc4ee1b274a0ea0b0, 0x2f431806ad2fe478, 0x2b4d00993dfbd7a7, 0x2b8324804fc1df0b];
const ONE: [u64; 4] = [1, 0, 0, 0];

/// The words of (y + x) / 2, (y - x) / 2 and dxy.
type Entry = [[u64; 4]; 3];

const IDENTITY: Entry = [HALF, HALF, [0; 4]];

/// Row `i` holds 1 to 8 times `16^i` times the point: 48 KB in all.
pub(super) struct Table(Vec<[Entry; 8]>);

impl Table {
    /// Gives `None` if `u` is on the curve's twist, which has no Edwards form of this shape.
    pub(super) fn new(u: &[u8; 32]) -> Option<Self> {
        Backend::PORTABLE.run(Build(u))
    }

    /// Multiplies by a scalar below 2^255, in digits from -7 to 8. Returns u as a fraction.
    pub(super) fn multiply<L: Lanes>(&self, scalar: &Words<L>) -> (Factor<L>, Factor<L>) {
        outline!(L, {
            let (zero, one) = (Product::constant([0; 4]), Product::constant(ONE));
            let mut sum = Point { x: zero, y: one, z: one, t: zero };
            let mut carry = L::zero();
            for (position, row) in self.0.iter().enumerate() {
                let digit = ((scalar[position / 16] >> (position % 16 * 4) as u32) & L::splat(15)) + carry;
                carry = (digit + L::splat(7)) >> 4;
                let negative = L::zero() - carry;
                let entry = look_up(row, negative.select(L::splat(16) - digit, digit));
                sum = sum.add(entry, sum.z, negative);
            }
            (sum.z + sum.y, sum.z - sum.y)
        })
    }
}

/// Reads the whole row, whatever the lanes want from it.
#[inline(always)]
fn look_up<L: Lanes>(row: &[Entry; 8], multiple: L) -> [Factor<L>; 3] {
    let mut words = [[L::zero(); 4]; 3];
    for (word, value) in words.as_flattened_mut().iter_mut().zip(IDENTITY.as_flattened()) {
        *word = L::splat(*value);
    }
    for (index, entry) in row.iter().enumerate() {
        let wanted = multiple.equals(L::splat(index as u64 + 1));
        for (word, value) in words.as_flattened_mut().iter_mut().zip(entry.as_flattened()) {
            *word = wanted.select(L::splat(*value), *word);
        }
    }
    [Factor::from_words(words[0]), Factor::from_words(words[1]), Factor::from_words(words[2])]
}

/// The point (x / z, y / z), with t = xy / z.
#[derive(Clone, Copy)]
struct Point<L> {
    x: Product<L>,
    y: Product<L>,
    z: Product<L>,
    t: Product<L>,
}

impl<L: Lanes> Point<L> {
    /// Adds an entry, or subtracts it in the lanes of `negative`. `zz` is the product of the two points' z.
    #[inline(always)]
    fn add(self, [plus, minus, dxy]: [Factor<L>; 3], zz: Product<L>, negative: L) -> Self {
        let a = (self.y - self.x) * Factor::select(negative, plus, minus);
        let b = (self.y + self.x) * Factor::select(negative, minus, plus);
        let c = self.t.factor() * dxy;
        let (e, h, below, above) = (b - a, b + a, zz - c, zz + c);
        let (f, g) = (Factor::select(negative, above, below), Factor::select(negative, below, above));
        Self { x: e * f, y: g * h, z: f * g, t: e * h }
    }

    /// The point's entry, with each part multiplied by `scale` times z.
    fn entry(&self, scale: &Factor<L>) -> [Factor<L>; 3] {
        let half = scale.times(&Factor::constant(HALF));
        let dt = self.t.factor().times(&Factor::constant(D));
        [(self.y + self.x).times(&half), (self.y - self.x).times(&half), dt.times(scale)]
    }

    fn plus(&self, other: &Self) -> Self {
        let entry = other.entry(&Factor::constant(ONE));
        outline!(L, self.add(entry, self.z.factor() * other.z.factor(), L::zero()))
    }

    /// One of the two points with this u. They are each other's negatives, so their multiples share u too.
    fn from_montgomery(u: Product<L>) -> Option<Self> {
        let is_zero = |value: Factor<L>| value.is_zero().top_bits() & 1 == 1;
        let widen = |value: Factor<L>| Product::<L>::from_words(value.to_words());
        let one = Product::constant(ONE);
        let y = (u - one).times(&(u + one).invert());
        let yy = y.times(&y);
        let xx = (widen(yy) - one).times(&(widen(yy.times(&Factor::constant(D))) + one).invert());
        let candidate = xx.root_candidate();
        let x = [candidate, candidate.times(&Factor::constant(SQRT_MINUS_ONE))]
            .into_iter()
            .find(|x| is_zero(widen(x.times(x)) - widen(xx)))?;
        // u = -1 is on the twist, though its y comes out as that of a point.
        (!is_zero(u + one)).then(|| Self { x: widen(x), y: widen(y), z: one, t: widen(x.times(&y)) })
    }
}

/// Works in the first lane only, and on public values.
struct Build<'a>(&'a [u8; 32]);

impl Kernel for Build<'_> {
    type Output = Option<Table>;

    #[inline(always)]
    fn run<L: Lanes>(self) -> Option<Table> {
        let mut unit = Point::<L>::from_montgomery(Product::from_words(load(&[self.0])))?;
        let mut points = Vec::new();
        for _ in 0..64 {
            points.extend(std::iter::successors(Some(unit), |point| Some(point.plus(&unit))).take(8));
            let eightfold = &points[points.len() - 1];
            unit = eightfold.plus(eightfold);
        }
        let mut inverses = Vec::from_iter(points.iter().map(|point| point.z.factor()));
        let mut scratch = inverses.clone();
        invert_all(&mut inverses, &mut scratch);
        let words = |part: Factor<L>| part.to_words().map(|word| word.to_array()[0]);
        let entries = points.iter().zip(&inverses).map(|(point, inverse)| point.entry(inverse).map(words));
        Some(Table(Vec::from_iter(entries).as_chunks().0.into()))
    }
}
