//! Random keys almost never bring limbs near their bounds, so these tests set the limbs directly.

use num_bigint::BigUint;
use rand::prelude::*;

use super::*;
use crate::simd::{Backend, Kernel};

fn modulus() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

/// The largest limbs of a product and of a factor.
fn bounds<const K: usize>() -> ([u64; K], [u64; K]) {
    if K == 5 {
        return ([(1 << 61) - 1; K], [(1 << 52) - 1; K]);
    }
    let product = std::array::from_fn(|i| (1 << width::<K>(i)) + (1 << 17));
    (product, product.map(|limb| 3 * limb))
}

fn draw<L: Lanes, const K: usize>(rng: &mut StdRng, bounds: [u64; K]) -> [L; K] {
    let style = rng.random_range(0..4);
    std::array::from_fn(|i| {
        let full: u64 = (1 << width::<K>(i)) - 1;
        L::from_fn(|_| match style {
            0 => bounds[i],
            1 => full - if i == 0 { rng.random_range(0..21) } else { 0 },
            2 => *[0, 1, full, full + 1, bounds[i]].choose(rng).unwrap(),
            _ => rng.random_range(0..=bounds[i]),
        })
    })
}

fn value<L: Lanes, const K: usize>(limbs: [L; K], lane: usize) -> BigUint {
    (0..K).map(|i| BigUint::from(limbs[i].to_array()[lane]) << start::<K>(i)).sum::<BigUint>() % modulus()
}

fn compare<L: Lanes, const K: usize>(rng: &mut StdRng) {
    let (product, factor) = bounds::<K>();
    let [a, b] = [(); 2].map(|()| Factor::<L, K>(draw(rng, factor)));
    let [c, d] = [(); 2].map(|()| Product::<L, K>(draw(rng, product)));
    for lane in 0..L::N {
        let [av, bv, cv, dv] = [a.0, b.0, c.0, d.0].map(|limbs| value(limbs, lane));
        let check = |name: &str, limbs: [L; K], bounds: [u64; K], expected: BigUint| {
            assert_eq!(value(limbs, lane), expected % modulus(), "{name}, {K} limbs, {:?}", L::KIND);
            assert!((0..K).all(|i| limbs[i].to_array()[lane] <= bounds[i]), "{name} is out of bounds");
        };
        check("*", (a * b).0, product, &av * &bv);
        check("square", a.square().0, product, &av * &av);
        check("+", (c + d).0, factor, &cv + &dv);
        check("-", (c - d).0, factor, &cv + modulus() - &dv);
        check("factor", c.factor().0, factor, cv.clone());
        check("small", a.mul_small_add((1 << 17) - 1, c).0, factor, &av * ((1u32 << 17) - 1) + &cv);
        let words = a.to_words().map(|word| word.to_array()[lane].to_le_bytes());
        assert_eq!(BigUint::from_bytes_le(words.as_flattened()), av);
        assert_eq!(a.is_zero().to_array()[lane] != 0, av == BigUint::ZERO);
    }
}

struct Compare;

impl Kernel for Compare {
    type Output = ();

    fn run<L: Lanes>(self) {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..1_000 {
            compare::<L, 5>(&mut rng);
            compare::<L, 10>(&mut rng);
        }
    }
}

#[test]
fn limbs_at_their_bounds_give_exact_results_within_bounds() {
    Backend::available().for_each(|backend| backend.run(Compare));
}
