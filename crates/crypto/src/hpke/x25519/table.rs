//! Multiples of one public point, worked out ahead: 42 additions then stand in for 255 ladder steps.
//!
//! The points are on the Edwards curve -x² + y² = 1 + dx²y², which maps to Curve25519 by
//! u = (1 + y) / (1 - y). Its addition law has no exceptions, so points outside the prime-order subgroup
//! need no care. (Hisil, Wong, Carter and Dawson, *Twisted Edwards Curves Revisited*, 2008.)

use std::array::from_fn;

use super::field::{Factor, Product, Words, invert_all};
use super::multiply::load;
use crate::simd::{Backend, Kernel, Kind, Lanes, outline, unroll};

const D: [u64; 4] = [0x75eb4dca135978a3, 0x00700a4d4141d8ab, 0x8cc740797779e898, 0x52036cee2b6ffe73];
const HALF: [u64; 4] = [0xfffffffffffffff7, 0xffffffffffffffff, 0xffffffffffffffff, 0x3fffffffffffffff];
const SQRT_MINUS_ONE: [u64; 4] =
    [0xc4ee1b274a0ea0b0, 0x2f431806ad2fe478, 0x2b4d00993dfbd7a7, 0x2b8324804fc1df0b];
const ONE: [u64; 4] = [1, 0, 0, 0];

/// A clamped scalar's bits from 3 to 254 are taken in windows of six.
const WINDOWS: usize = 42;
/// A window's value less 31.5 is a half of an odd number, of either sign. So it takes only this many multiples, and none is zero.
const MULTIPLES: usize = 32;

/// The words of (y + x) / 2, (y - x) / 2 and dxy, each as [`Lanes::look_up`] reads it: every multiple's word with IFMA, and
/// otherwise every low half and then every high half.
#[repr(align(64))]
struct Row([[[u64; MULTIPLES]; 4]; 3]);

/// It takes 129 KB, and serves one kind of back end.
pub(super) struct Table {
    /// The words of x, y, z and t of 2^254 - 4 times the point, which makes up for each window's 31.5.
    start: [[u64; 4]; 4],
    /// Row `i` holds the odd multiples of `4 * 64^i` times the point.
    rows: Vec<Row>,
}

impl Table {
    /// Gives `None` if `u` is on the curve's twist, which has no Edwards form of this shape.
    pub(super) fn new(u: &[u8; 32], kind: Kind) -> Option<Self> {
        Backend::PORTABLE.run(Build(u, kind))
    }

    /// Multiplies by a clamped scalar. Returns u as a fraction.
    pub(super) fn multiply<L: Lanes>(&self, scalar: &Words<L>) -> (Factor<L>, Factor<L>) {
        outline!(L, {
            let ([x, y, z, t], part) = (self.start, Product::constant);
            let mut sum = Point { x: part(x), y: part(y), z: part(z), t: part(t) };
            let words = [scalar[0], scalar[1], scalar[2], scalar[3], L::zero()];
            for (position, row) in (3..).step_by(6).zip(&self.rows) {
                let (word, shift) = (position as usize / 64, position % 64);
                let window = words[word] >> shift | words[word + 1] << (64 - shift);
                let negative = (window >> 5 & L::splat(1)) - L::splat(1);
                sum = sum.add(look_up(row, (window ^ negative) & L::splat(31)), sum.z, negative);
            }
            (sum.z + sum.y, sum.z - sum.y)
        })
    }
}

/// Reads the whole row, whatever the lanes want from it.
#[inline(always)]
fn look_up<L: Lanes>(row: &Row, multiple: L) -> [Factor<L>; 3] {
    let mut words = [[L::zero(); 4]; 3];
    unroll!(part in 3 => { unroll!(word in 4 => {
        let all = &row.0[part][word];
        words[part][word] = match L::KIND {
            Kind::Ifma => multiple.look_up(all),
            _ => multiple.look_up(all) & L::splat(0xffff_ffff) | multiple.look_up(&all[MULTIPLES / 2..]) << 32,
        };
    }) });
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
struct Build<'a>(&'a [u8; 32], Kind);

impl Kernel for Build<'_> {
    type Output = Option<Table>;

    #[inline(always)]
    fn run<L: Lanes>(self) -> Option<Table> {
        let mut unit = Point::<L>::from_montgomery(Product::from_words(load(&[self.0])))?;
        let mut points = Vec::new();
        let double = |point: Point<L>| point.plus(&point);
        unit = double(double(unit));
        for _ in 0..WINDOWS {
            let step = double(unit);
            points.extend(std::iter::successors(Some(unit), |point| Some(point.plus(&step))).take(MULTIPLES));
            unit = unit.plus(&points[points.len() - 1]);
        }
        let start =
            points.chunks(MULTIPLES).map(|row| row[MULTIPLES - 1]).reduce(|sum, last| sum.plus(&last))?;
        let mut inverses = Vec::from_iter(points.iter().map(|point| point.z.factor()));
        let mut scratch = inverses.clone();
        invert_all(&mut inverses, &mut scratch);
        let words = |part: Factor<L>| part.to_words().map(|word| word.to_array()[0]);
        let entries = points.iter().zip(&inverses).map(|(point, inverse)| point.entry(inverse).map(words));
        let row = |entries: &[[[u64; 4]; 3]]| {
            Row(from_fn(|part| from_fn(|word| arrange(self.1, from_fn(|at| entries[at][part][word])))))
        };
        let rows = Vec::from_iter(entries).chunks(MULTIPLES).map(row).collect();
        Some(Table { start: [start.x, start.y, start.z, start.t].map(|part| words(part.factor())), rows })
    }
}

/// See [`Row`].
fn arrange(kind: Kind, words: [u64; MULTIPLES]) -> [u64; MULTIPLES] {
    let half = |at: usize| words[at % MULTIPLES] >> (at / MULTIPLES * 32) & 0xffff_ffff;
    if kind == Kind::Ifma { words } else { from_fn(|at| half(2 * at) | half(2 * at + 1) << 32) }
}
