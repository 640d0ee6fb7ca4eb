//! Multiples of P-256's base point, from a table: 42 additions and no doubling.
//!
//! An odd scalar is written in 43 odd digits from -63 to 63, so no digit is zero. They are added from the lowest, so the
//! sum so far is smaller than the next term. The two can therefore be neither equal nor opposite until the last addition,
//! and the formulas need no special case. In the last, two scalars in 2^256 get a denominator of zero, and no signature.

use std::sync::OnceLock;

use p256::{
    ProjectivePoint, Scalar,
    elliptic_curve::{
        BatchNormalize, Group, PrimeField, point::AffineCoordinates, subtle::ConditionallySelectable,
    },
};
use zeroize::Zeroizing;

use super::field::{Coordinate, Number, Words, bits, words};
use crate::simd::{Kernel, Kind, Lanes, MAX_LANES, unroll};

const DIGITS: usize = 43;
const DIGIT_BITS: usize = 6;
/// The positive digits.
const MULTIPLES: usize = 32;

/// Multiplies the base point by each scalar. It gives the numerators of the points' x, and their denominators.
pub(super) struct Multiply<'a>(pub &'a [Scalar]);

impl Kernel for Multiply<'_> {
    type Output = [Zeroizing<Vec<Coordinate>>; 2];

    #[inline(always)]
    fn run<L: Lanes>(self) -> Self::Output {
        static WIDE: OnceLock<Table> = OnceLock::new();
        static NARROW: OnceLock<Table> = OnceLock::new();
        match L::KIND {
            Kind::Ifma => multiply::<L, 5, 52>(WIDE.get_or_init(Table::new::<L, 5, 52>), self.0),
            _ => multiply::<L, 9, 29>(NARROW.get_or_init(Table::new::<L, 9, 29>), self.0),
        }
    }
}

/// Each digit's odd multiples of the base point, in Montgomery's form: about 100 KB.
struct Table {
    /// For each digit, coordinate and limb, a column for [`Lanes::look_up`] with that limb of every multiple.
    columns: Vec<u64>,
    one: Words,
}

impl Table {
    #[inline(never)]
    fn new<L: Lanes, const N: usize, const W: usize>() -> Self {
        let convert =
            |bytes| Number::<L, N, W>::montgomery(Coordinate::from_repr(bytes).expect("it is in range"));
        let (mut columns, mut unit) = (Vec::new(), ProjectivePoint::GENERATOR);
        for _ in 0..DIGITS {
            let (twice, mut next) = (unit.double(), unit);
            let multiples = [(); MULTIPLES].map(|()| {
                let after = next + twice;
                std::mem::replace(&mut next, after)
            });
            let points = ProjectivePoint::batch_normalize(&multiples).map(|at| [at.x(), at.y()].map(convert));
            for (coordinate, limb) in (0..2 * N).map(|column| (column / N, column % N)) {
                let column = points.map(|point| bits(&point[coordinate], limb * W, W));
                match W {
                    52 => columns.extend(column),
                    _ => columns.extend(column.chunks(2).map(|pair| pair[0] | pair[1] << 32)),
                }
            }
            unit = (0..DIGIT_BITS).fold(unit, |point, _| point.double());
        }
        Self { columns, one: Number::<L, N, W>::montgomery(Coordinate::ONE) }
    }
}

#[inline(always)]
fn multiply<L: Lanes, const N: usize, const W: usize>(
    table: &Table,
    scalars: &[Scalar],
) -> [Zeroizing<Vec<Coordinate>>; 2] {
    let column_words = table.columns.len() / (DIGITS * 2 * N);
    let mut results = [(); 2].map(|()| Zeroizing::new(Vec::with_capacity(scalars.len())));
    for scalars in scalars.chunks(L::N) {
        let odd = load_odd::<L>(scalars);
        let one = Number::<L, N, W>::constant(&table.one);
        let mut sum = Point { x: one, y: one, zz: one, zzz: one };
        for (position, row) in table.columns.chunks_exact(2 * N * column_words).enumerate() {
            // Six bits b of (k - 1) / 2 + 2^257 stand for the digit 2b - 63.
            let start = DIGIT_BITS * position + 1;
            let (word, shift) = (start / 64, start as u32 % 64);
            let digit = odd[word] >> shift | odd[word + 1] << 1 << (63 - shift);
            let negative = (digit >> 5 & L::splat(1)) - L::splat(1);
            let index = (digit ^ negative) & L::splat(MULTIPLES as u64 - 1);
            let (mut x, mut y) = (one, one);
            unroll!(i in N => {
                x.0[i] = index.look_up(&row[i * column_words..]);
                y.0[i] = index.look_up(&row[(N + i) * column_words..]);
            });
            // A product reads only the bits that a look-up defines.
            let (x, y) = (&x * &sum.zz, &y * &sum.zzz);
            if position == 0 {
                (sum.x, sum.y) = (x, y.less(negative, []));
            } else {
                sum = sum.add(x, y, negative);
            }
        }
        sum.x.append_to(&mut results[0], scalars.len());
        sum.zz.append_to(&mut results[1], scalars.len());
    }
    results
}

/// The words of each scalar or of its negative, whichever is odd, with bit 258 set.
///
/// Both give the same x. The signature must still be made with the scalar itself: with the odd one it would verify just
/// as well, but a bit of every nonce would be known.
#[inline(always)]
fn load_odd<L: Lanes>(scalars: &[Scalar]) -> [L; 5] {
    let mut all = [[1, 0, 0, 0]; MAX_LANES];
    for (odd, scalar) in all.iter_mut().zip(scalars) {
        *odd = words(&Scalar::conditional_select(&-*scalar, scalar, scalar.is_odd()).to_repr());
    }
    let mut loaded = [L::splat(1 << (258 - 256)); 5];
    for (index, word) in loaded[..4].iter_mut().enumerate() {
        *word = L::from_fn(|lane| all[lane][index]);
    }
    loaded
}

/// The point (x / zz, y / zzz), where zz³ = zzz².
struct Point<L, const N: usize, const W: usize> {
    x: Number<L, N, W>,
    y: Number<L, N, W>,
    zz: Number<L, N, W>,
    zzz: Number<L, N, W>,
}

impl<L: Lanes, const N: usize, const W: usize> Point<L, N, W> {
    /// Adds the point (x / zz, y / zzz), or subtracts it in the lanes of `negative`. These are the formulas that the
    /// Explicit-Formulas Database calls madd-2008-s.
    #[inline(always)]
    fn add(&self, x: Number<L, N, W>, y: Number<L, N, W>, negative: L) -> Self {
        let (no_lane, every_lane) = (L::zero(), L::splat(u64::MAX));
        let (p, r) = (x.less(no_lane, [&self.x]), y.less(negative, [&self.y]));
        let (pp, rr) = (&p * &p, &r * &r);
        let (ppp, q) = (&p * &pp, &self.x * &pp);
        let (zz, zzz) = (&self.zz * &pp, &self.zzz * &ppp);
        let x = rr.less(no_lane, [&ppp, &q, &q]);
        let y = Number::dot([(&r, &q.less(no_lane, [&x])), (&self.y.less(every_lane, []), &ppp)]);
        Self { x, y, zz, zzz }
    }
}
