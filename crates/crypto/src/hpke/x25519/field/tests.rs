//! Random keys almost never bring limbs near their bounds, so these tests set the limbs directly.

use std::ops::RangeInclusive;

use num_bigint::BigInt;
use rand::prelude::*;

use super::*;
use crate::simd::{Backend, Kernel};

fn modulus() -> BigInt {
    (BigInt::from(1u8) << 255) - 19u8
}

pub(crate) fn reduced(value: BigInt) -> BigInt {
    (value % modulus() + modulus()) % modulus()
}

/// How one type's limbs are held, and the values that they may have.
#[derive(Clone)]
struct Layout {
    range: RangeInclusive<i64>,
    is_double: bool,
}

impl Layout {
    fn of_products<L: Lanes>() -> Self {
        if uses_doubles::<L>() {
            Self::of_factors::<L>()
        } else {
            Self { range: 0..=(1 << 61) - 1, is_double: false }
        }
    }

    fn of_factors<L: Lanes>() -> Self {
        let most = doubles::MAX_LIMB as i64;
        let range = if uses_doubles::<L>() { -most..=most } else { 0..=(1 << 52) - 1 };
        Self { range, is_double: uses_doubles::<L>() }
    }

    fn draw<L: Lanes>(&self, rng: &mut StdRng) -> [L; LIMBS] {
        let (style, least, most, full) =
            (rng.random_range(0..7), *self.range.start(), *self.range.end(), MASK as i64);
        std::array::from_fn(|i| {
            L::from_fn(|_| {
                let limb = match style {
                    0 => most,
                    1 => least,
                    2 if self.is_double => -(if i == 0 { rng.random_range(0..21) } else { 0 }),
                    2 => full - if i == 0 { rng.random_range(0..21) } else { 0 },
                    // The powers of two give products that lie halfway between two roundings.
                    3 => *[0, 1, 1 << 25, 3 << 25, 1 << 50, full, full + 1, least, most]
                        .choose(rng)
                        .unwrap()
                        .min(&most),
                    // Large limbs, whose products round off almost half a limb, all the same way.
                    4 | 5 if self.is_double => {
                        let size = (1 << 50) - ((style - 4) * 2 + 1) * (1 << 25) + rng.random_range(0..4);
                        if rng.random_ratio(1, 16) { -size } else { size }
                    }
                    _ => rng.random_range(self.range.clone()),
                };
                if self.is_double { (limb as f64).to_bits() } else { limb as u64 }
            })
        })
    }

    /// Checks the bounds too.
    fn value<L: Lanes>(&self, limbs: [L; LIMBS], lane: usize) -> BigInt {
        let term = |i: usize| {
            let bits = limbs[i].to_array()[lane];
            assert!(!self.is_double || f64::from_bits(bits).fract() == 0.0, "a limb is not whole");
            let limb = if self.is_double { f64::from_bits(bits) as i64 } else { bits as i64 };
            assert!(self.range.contains(&limb), "{limb} is out of bounds on {:?}", L::KIND);
            BigInt::from(limb) << (i as u32 * WIDTH)
        };
        reduced((0..LIMBS).map(term).sum())
    }
}

fn compare<L: Lanes>(rng: &mut StdRng) {
    let (product, factor) = (&Layout::of_products::<L>(), &Layout::of_factors::<L>());
    let [a, b] = [(); 2].map(|()| Factor::<L>(factor.draw(rng)));
    let [c, d] = [(); 2].map(|()| Product::<L>(product.draw(rng)));
    for lane in 0..L::N {
        let [av, bv] = [a.0, b.0].map(|limbs| factor.value(limbs, lane));
        let [cv, dv] = [c.0, d.0].map(|limbs| product.value(limbs, lane));
        let check = |name: &str, limbs: [L; LIMBS], layout: &Layout, expected: BigInt| {
            assert_eq!(layout.value(limbs, lane), reduced(expected), "{name} on {:?}", L::KIND);
        };
        check("*", (a * b).0, product, &av * &bv);
        check("square", a.square().fold().0, product, &av * &av);
        check("+", (c + d).0, factor, &cv + &dv);
        check("-", (c - d).0, factor, &cv - &dv);
        check("factor", c.factor().0, factor, cv.clone());
        if uses_doubles::<L>() {
            check("small", a.mul_small_add((1 << 17) - 1, c).0, factor, &av * ((1u32 << 17) - 1) + &cv);
        }
        check("words", Factor::from_words(a.to_words()).0, factor, av.clone());
        let words = a.to_words().map(|word| word.to_array()[lane].to_le_bytes());
        assert_eq!(BigInt::from_bytes_le(num_bigint::Sign::Plus, words.as_flattened()), av);
        assert_eq!(a.is_zero().to_array()[lane] != 0, av == BigInt::ZERO);
    }
}

struct Compare;

impl Kernel for Compare {
    type Output = ();

    fn run<L: Lanes>(self) {
        let mut rng = StdRng::seed_from_u64(1);
        (0..2_000).for_each(|_| compare::<L>(&mut rng));
    }
}

#[test]
fn limbs_at_their_bounds_give_exact_results_within_bounds() {
    Backend::available().for_each(|backend| backend.run(Compare));
}
