//! Random keys almost never bring limbs near their bounds, so these tests set the limbs directly.

use std::ops::Range;

use num_bigint::{BigInt, Sign};
use rand::prelude::*;

use super::*;
use crate::hpke::x25519::field::tests::reduced;
use crate::simd::{Backend, Kernel, Kind};

/// The values that each limb may have.
type Bounds = [Range<u64>; 5];

const FACTOR: Bounds = [0..1 << 52, 0..1 << 52, 0..1 << 52, 0..1 << 52, 0..(1 << 47) + (1 << 7)];
const PLAIN: Bounds = [const { 0..1 << 56 }; 5];
const RAISED: Bounds = [const { 1 << 56..1 << 58 }; 5];

fn draw<L: Lanes>(bounds: &Bounds, rng: &mut StdRng) -> Limbs<L> {
    let style = rng.random_range(0..5);
    bounds.clone().map(|range| {
        L::from_fn(|_| match style {
            0 => range.end - 1,
            1 => range.start,
            2 => *[range.start, range.start + 1, range.end - 2, range.end - 1].choose(rng).unwrap(),
            // Near the top, where both halves of a product can be large.
            3 => range.end - rng.random_range(1..1 << 27),
            _ => rng.random_range(range.clone()),
        })
    })
}

/// A factor whose unread bits are set at random.
fn draw_factor<L: Lanes>(rng: &mut StdRng) -> Factor<L> {
    let mut limbs = draw::<L>(&FACTOR, rng);
    limbs[..4].iter_mut().for_each(|limb| *limb = *limb | L::from_fn(|_| rng.random()) << 52);
    Factor(limbs)
}

/// Checks the bounds too.
fn value<L: Lanes>(limbs: Limbs<L>, bounds: &Bounds, lane: usize) -> BigInt {
    let term = |i: usize| {
        let limb = limbs[i].to_array()[lane] & if *bounds == FACTOR && i < 4 { MASK_52 } else { u64::MAX };
        assert!(bounds[i].contains(&limb), "limb {i} is {limb:#x} on {:?}", L::KIND);
        BigInt::from(limb) << (52 * i)
    };
    reduced((0..5).map(term).sum())
}

fn compare<L: Lanes>(rng: &mut StdRng) {
    let [a, b] = [(); 2].map(|()| draw_factor::<L>(rng));
    let (raised, plain): (Raised<L>, Plain<L>) = (Product(draw(&RAISED, rng)), Product(draw(&PLAIN, rng)));
    for lane in 0..L::N {
        let [av, bv] = [a.0, b.0].map(|limbs| value(limbs, &FACTOR, lane));
        let (rv, pv) = (value(raised.0, &RAISED, lane), value(plain.0, &PLAIN, lane));
        let check = |name: &str, limbs: Limbs<L>, bounds: &Bounds, expected: BigInt| {
            assert_eq!(value(limbs, bounds, lane), reduced(expected), "{name} on {:?}", L::KIND);
        };
        check("*", a.multiply::<false>(b).0, &PLAIN, &av * &bv);
        check("raised *", a.multiply::<true>(b).0, &RAISED, &av * &bv);
        check("square", a.square::<false>().0, &PLAIN, &av * &av);
        check("raised square", a.square::<true>().0, &RAISED, &av * &av);
        check("multiples", Multiples::of(a).times(b).0, &PLAIN, &av * &bv);
        let weights: BigInt = (0..5).map(|i| BigInt::from(b.0[i].to_array()[lane] & MASK_52)).sum();
        check("largest multiples", Multiples([a; 5]).times(b).0, &PLAIN, &av * weights);
        check("+", (raised + plain).0, &FACTOR, &rv + &pv);
        check("-", (raised - plain).0, &FACTOR, &rv - &pv);
        check("factor", plain.factor().0, &FACTOR, pv);
        check("a24", a.times_a24_plus(raised).0, &FACTOR, &av * A24 + &rv);
        let words = a.to_radix_51().to_words();
        check("words", Factor::from_words(&words).0, &FACTOR, av.clone());
        let bytes = words.map(|word| word.to_array()[lane].to_le_bytes());
        assert_eq!(BigInt::from_bytes_le(Sign::Plus, bytes.as_flattened()), av);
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
fn limbs_of_52_bits_at_their_bounds_give_exact_results_within_bounds() {
    Backend::available().filter(|it| it.kind() != Kind::Avx2).for_each(|backend| backend.run(Compare));
}
