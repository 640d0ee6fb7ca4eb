//! Polynomials of 256 coefficients modulo q = 3329, and their number-theoretic transform.
//!
//! Each SIMD lane has a polynomial of its own, four signed 16-bit coefficients to a word. So six of the transform's
//! seven layers are between whole words, and need no shuffle. Coefficients are reduced only where a bound requires it.

use crate::simd::{Lanes, outline};

pub(super) const Q: i16 = 3329;
/// The inverse of q modulo 2^16.
const Q_INVERSE: i16 = -3327;
/// 2^16 modulo q, which is one in Montgomery's form.
const ONE: i16 = -1044;
/// 2^32 / 128 modulo q. A Montgomery product by it undoes the inner product's factor and the transform's own.
const RESCALE: i16 = 1441;
/// 2^26 / q, rounded up.
const BARRETT: i16 = 20159;
const LOW_HALF: u64 = 0xffff_ffff;
pub(super) const EVEN_QUARTERS: u64 = 0x0000_ffff_0000_ffff;

pub(super) type Polynomial<L> = [L; 64];

/// A transformed polynomial, in the two forms that a product needs. Each pair of coefficients (a, b) is a residue
/// modulo X² - γ, and is kept as (a, γb) and as (b, a).
pub(super) type Factor<L> = [[L; 2]; 64];

/// Four factors in Montgomery's form, and the same divided by q modulo 2^16.
type Twiddle = [u64; 2];

/// A table with one twiddle for each word.
macro_rules! twiddles {
    ($i:ident => $factors:expr) => {{
        let (mut all, mut $i) = ([[0; 2]; 64], 0);
        while $i < 64 {
            all[$i] = twiddle($factors);
            $i += 1;
        }
        all
    }};
}

/// For the layers between words.
static ACROSS: [Twiddle; 64] = twiddles!(i => [zeta(i, ONE); 4]);
/// For the layer within a word.
static WITHIN: [Twiddle; 64] = twiddles!(i => { let z = zeta(64 + i, ONE); [z, z, -z, -z] });
/// Multiplies each pair's second coefficient by its γ.
static TWIST: [Twiddle; 64] = twiddles!(i => { let z = zeta(64 + i, ONE); [ONE, z, ONE, -z] });
/// For the inverse transform's layer within a word.
static BACK_WITHIN: [Twiddle; 64] =
    twiddles!(i => { let z = zeta(127 - i, RESCALE); [RESCALE, RESCALE, z, z] });

const fn quarters([a, b, c, d]: [i16; 4]) -> u64 {
    a as u16 as u64 | (b as u16 as u64) << 16 | (c as u16 as u64) << 32 | (d as u16 as u64) << 48
}

/// `scale` times the `index`th root of unity, in the order of FIPS 203's appendix A. It is within q / 2 of zero.
const fn zeta(index: usize, scale: i16) -> i16 {
    let q = Q as i32;
    let (mut value, mut power) = (scale as i32, (index as u8).reverse_bits() >> 1);
    while power > 0 {
        (value, power) = (value * 17 % q, power - 1);
    }
    ((value + 3 * q / 2) % q - q / 2) as i16
}

const fn twiddle([a, b, c, d]: [i16; 4]) -> Twiddle {
    const fn over_q(x: i16) -> i16 {
        x.wrapping_mul(Q_INVERSE)
    }
    [quarters([a, b, c, d]), quarters([over_q(a), over_q(b), over_q(c), over_q(d)])]
}

/// `value` in every coefficient.
#[inline(always)]
pub(super) fn all<L: Lanes>(value: i16) -> L {
    L::splat(quarters([value; 4]))
}

/// Montgomery's product. It is within 0.75q of zero, for any `x`.
#[inline(always)]
fn times<L: Lanes>(x: L, [factor, over_q]: Twiddle) -> L {
    let multiple = x.mul_low_quarters(L::splat(over_q)).mul_high_quarters(all(Q));
    x.mul_high_quarters(L::splat(factor)).sub_quarters(multiple)
}

/// Barrett's reduction of any coefficients, to between 0 and q inclusive.
#[inline(always)]
pub(super) fn reduce<L: Lanes>(x: L) -> L {
    // The second product is an arithmetic shift by ten bits.
    let quotient = x.mul_high_quarters(all(BARRETT)).mul_high_quarters(all(64));
    x.sub_quarters(quotient.mul_low_quarters(all(Q)))
}

/// Sixteen numbers of 12 bits.
#[inline(always)]
pub(super) fn unpack<L: Lanes>([a, b, c]: [L; 3]) -> [L; 4] {
    let mut parts = [a, a >> 48 | b << 16, b >> 32 | c << 32, c >> 16];
    for part in &mut parts {
        let halves = L::splat(LOW_HALF).select(*part, *part << 8);
        *part = L::splat(EVEN_QUARTERS).select(halves, halves << 4) & all(0xfff);
    }
    parts
}

/// Three layers of the transform or its inverse, on the eight words that are `stride` apart from `first`.
#[inline(always)]
fn three_layers<L: Lanes, const INVERSE: bool>(p: &mut Polynomial<L>, first: usize, stride: usize) {
    let mut v = [L::zero(); 8];
    for i in 0..8 {
        v[i] = p[first + i * stride];
    }
    macro_rules! butterflies {
        ($gap:literal: $($i:literal)*) => {$(
            let (a, b, blocks) = (v[$i], v[$i + $gap], 32 / ($gap * stride));
            let block = (first + $i * stride) / (2 * $gap * stride);
            (v[$i], v[$i + $gap]) = if INVERSE {
                (a.add_quarters(b), times(b.sub_quarters(a), ACROSS[2 * blocks - 1 - block]))
            } else {
                let turned = times(b, ACROSS[blocks + block]);
                (a.add_quarters(turned), a.sub_quarters(turned))
            };
        )*};
    }
    if INVERSE {
        butterflies!(1: 0 2 4 6);
        butterflies!(2: 0 1 4 5);
        butterflies!(4: 0 1 2 3);
    } else {
        butterflies!(4: 0 1 2 3);
        butterflies!(2: 0 1 4 5);
        butterflies!(1: 0 2 4 6);
    }
    for i in 0..8 {
        // The inverse's sums double in each layer, and 16 bits hold 9.8q. The last four words have just been multiplied,
        // and the first four are reduced, so three more layers end within 8q.
        p[first + i * stride] = if INVERSE && stride == 1 && i < 4 { reduce(v[i]) } else { v[i] };
    }
}

/// Transforms `p`, whose coefficients are within q of zero, and spoils it. Each of the seven layers adds at most 0.75q.
pub(super) fn transform<L: Lanes>(p: &mut Polynomial<L>, out: &mut Factor<L>) {
    outline!(L, {
        for first in 0..8 {
            three_layers::<L, false>(p, first, 8);
        }
        for block in 0..8 {
            three_layers::<L, false>(p, 8 * block, 1);
        }
        for i in 0..64 {
            let (low, swapped) = (L::splat(LOW_HALF), p[i].rotate_left(32));
            let x = low.select(p[i], swapped).add_quarters(times(low.select(swapped, p[i]), WITHIN[i]));
            out[i] = [times(x, TWIST[i]), reduce(x).rotate_right_halves(16)];
        }
    });
}

/// Sets `p` to the inverse transform of the inner product of `a`, whose coefficients have 12 bits, and `y`.
pub(super) fn inner_product<L: Lanes>(p: &mut Polynomial<L>, a: &[Polynomial<L>; 3], y: &[Factor<L>; 3]) {
    outline!(L, {
        for i in 0..64 {
            // Each half sums six products, and stays below 2^27.
            let (mut first, mut second) = (L::zero(), L::zero());
            for j in 0..3 {
                first = first.add_halves(a[j][i].dot_quarters(y[j][i][0]));
                second = second.add_halves(a[j][i].dot_quarters(y[j][i][1]));
            }
            // One Montgomery reduction brings both within q of zero.
            let even = L::splat(EVEN_QUARTERS);
            let (low, high) = (even.select(first, second << 16), even.select(first >> 16, second));
            let x = high.sub_quarters(low.mul_low_quarters(all(Q_INVERSE)).mul_high_quarters(all(Q)));
            let swapped = x.rotate_left(32);
            let sums = L::splat(LOW_HALF).select(x.add_quarters(swapped), x.sub_quarters(swapped));
            p[i] = times(sums, BACK_WITHIN[i]);
        }
        for block in 0..8 {
            three_layers::<L, true>(p, 8 * block, 1);
        }
        for first in 0..8 {
            three_layers::<L, true>(p, first, 8);
        }
    });
}

/// Compress_10 of four coefficients from 0 to q, in 40 bits. A product stands in for the division, whose time may
/// depend on its operand.
#[inline(always)]
pub(super) fn compress_10<L: Lanes>(x: L) -> L {
    // BARRETT is a little too large, so the quotient is one too many if the product's low half is below that error.
    let low = x.mul_low_quarters(all(BARRETT.wrapping_mul(8)));
    let borrow = low.sub_quarters(x + all(15)).and_not(low) >> 15 & all(1);
    let eighths = (x << 3).mul_high_quarters(all(BARRETT)).sub_quarters(borrow);
    let rounded = eighths.add_quarters(all(4)) >> 3 & all(1023);
    let halves = rounded.dot_quarters(L::splat(quarters([1, 1024, 1, 1024])));
    L::splat(0xf_ffff).select(halves, halves >> 12)
}

/// Compress_4 of four coefficients from 0 to q, in 16 bits.
#[inline(always)]
pub(super) fn compress_4<L: Lanes>(x: L) -> L {
    let rounded = (x.mul_high_quarters(all(BARRETT)) + all(32)) >> 6 & all(15);
    let halves = rounded.dot_quarters(L::splat(quarters([1, 16, 256, 4096])));
    (halves | halves >> 32) & L::splat(0xffff)
}

/// Compress_1 of four coefficients from 0 to q, in four bits.
#[inline(always)]
pub(super) fn compress_1<L: Lanes>(x: L) -> L {
    // Between a quarter and three quarters of q, just one of these differences is negative.
    let bits = (x.sub_quarters(all(Q / 4 + 1)) ^ x.sub_quarters(all(3 * Q / 4 + 1))) >> 15 & all(1);
    let halves = bits | bits >> 15;
    (halves | halves >> 30) & L::splat(15)
}

/// Decompress of each lane's four lowest numbers, which have 4 or 10 `bits` each.
#[inline(always)]
pub(super) fn decompress<L: Lanes>(packed: L, bits: u32) -> L {
    let halves = L::splat(LOW_HALF).select(packed, packed << (32 - 2 * bits));
    let numbers = L::splat(EVEN_QUARTERS).select(halves, halves << (16 - bits)) & all((1 << bits) - 1);
    // The product is twice the result, rounded down.
    ((numbers << (15 - bits)).mul_high_quarters(all(4 * Q)) + all(1)) >> 1 & all(0xfff)
}
