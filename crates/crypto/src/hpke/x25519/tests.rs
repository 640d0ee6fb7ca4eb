use std::ops::Range;

use num_bigint::BigUint;
use rand::prelude::*;

use super::*;

/// Batch sizes on both sides of a vector, a hash vector and a shared inversion.
pub(crate) const SIZES: [usize; 14] = [0, 1, 2, 3, 4, 5, 8, 9, 16, 17, 64, 65, 256, 515];

fn encode(number: BigUint) -> [u8; 32] {
    let mut bytes = number.to_bytes_le();
    bytes.resize(32, 0);
    bytes.try_into().unwrap()
}

fn two_to(power: u32) -> BigUint {
    BigUint::from(1u8) << power
}

/// Every encoding of a point whose order divides 8, on the curve or its twist.
pub(crate) fn low_order_points() -> Vec<[u8; 32]> {
    let p = two_to(255) - 19u8;
    let [zero, one, eighth, other_eighth] = [
        "0",
        "1",
        "325606250916557431795983626356110631294008115727848805560023387167927233504",
        "39382357235489614581723060781553021112529911719440698176882885853963445705823",
    ]
    .map(|digits| digits.parse().unwrap());
    let points = [zero, one, eighth, other_eighth, &p - 1u8, &p + 1u8, p];
    points.into_iter().flat_map(|u| [encode(&u + two_to(255)), encode(u)]).collect()
}

/// Small numbers, numbers around p and every power of two, and each with the ignored top bit set.
fn edge_values() -> Vec<[u8; 32]> {
    let ends = (0..40u8).flat_map(|n| [n.into(), two_to(255) - 1u8 - n]);
    let powers = (1..255).flat_map(|power| [two_to(power), two_to(power) - 1u8]);
    ends.chain(powers).flat_map(|u| [encode(&u + two_to(255)), encode(u)]).collect()
}

fn library(scalar: &[u8; 32], point: &[u8; 32]) -> [u8; 32] {
    agree(Backend::PORTABLE, &[(&KeyPair::from_secret(scalar), point)]).all()[0]
}

/// Runs the kernel itself, even where a batch would go to the library.
fn multiply(backend: Backend, scalars: &[[u8; 32]], points: Points<'_>) -> Vec<[u8; 32]> {
    let mut results = vec![[0xaa; 32]; scalars.len()];
    backend.run(Multiply { scalars: &Vec::from_iter(scalars), points, results: &mut results });
    results
}

fn compare_ladders(scalars: &[[u8; 32]], points: &[[u8; 32]]) {
    let expected = Vec::from_iter(scalars.iter().zip(points).map(|(scalar, point)| library(scalar, point)));
    for backend in Backend::available() {
        assert_eq!(
            multiply(backend, scalars, Points::Each(&Vec::from_iter(points))),
            expected,
            "{backend:?}"
        );
    }
}

/// RFC 7748, section 5.2.
#[test]
fn a_thousand_iterations_reach_the_published_value() {
    for backend in Backend::available() {
        let (mut scalar, mut point) = (encode(9u8.into()), encode(9u8.into()));
        for _ in 0..1_000 {
            (scalar, point) = (multiply(backend, &[scalar], Points::Each(&[&point]))[0], scalar);
        }
        assert_eq!(hex::encode(scalar), "684cf59ba83309552800ef566f2f4d3c1c3887c49360e3875f2eb94d99532c51");
    }
}

#[test]
fn edge_points_and_scalars_match_the_library() {
    let mut rng = StdRng::seed_from_u64(1);
    let edges = edge_values();
    let random = Vec::from_iter(edges.iter().map(|_| rng.random()));
    compare_ladders(&random, &edges);
    compare_ladders(&edges, &random);
}

#[test]
fn a_low_order_peer_fails_alone() {
    let low = low_order_points();
    for backend in Backend::available() {
        let keys = generate(backend, 3 * low.len());
        let peer = |index: usize| if index % 3 == 1 { &low[index / 3] } else { keys[0].public() };
        let shared =
            agree(backend, &Vec::from_iter(keys.iter().enumerate().map(|(index, key)| (key, peer(index)))));
        for (index, key) in keys.iter().enumerate() {
            let expected = (index % 3 != 1).then(|| library(keys[0].secret(), key.public()));
            assert_eq!(shared.get(index), expected.as_ref(), "item {index} on {backend:?}");
        }
    }
}

#[test]
fn generated_keys_have_the_librarys_public_keys() {
    for (backend, size) in Backend::available().flat_map(|backend| SIZES.map(|size| (backend, size))) {
        let keys = generate(backend, size);
        assert_eq!(keys.len(), size);
        keys.iter().for_each(|key| assert_eq!(key.public(), KeyPair::from_secret(key.secret()).public()));
    }
}

#[test]
fn every_window_matches_the_library_in_a_table() {
    let scalars = Vec::from_iter((0..=255).map(|byte| [byte; 32]).chain(edge_values()));
    let expected = Vec::from_iter(scalars.iter().map(|scalar| *KeyPair::from_secret(scalar).public()));
    for backend in Backend::available() {
        assert_eq!(
            multiply(backend, &scalars, Points::Fixed(BASE.table(backend).unwrap())),
            expected,
            "{backend:?}"
        );
    }
}

/// Half of all keys are on the twist, and most of the rest are outside the prime-order subgroup.
#[test]
fn any_peer_agrees_as_in_the_library_with_or_without_a_table() {
    let p = two_to(255) - 19u8;
    let keys = generate(Backend::PORTABLE, 5);
    for public in edge_values().into_iter().take(200).chain(low_order_points()) {
        let u = BigUint::from_bytes_le(&public) % two_to(255);
        let on_curve = (u.pow(3) + u.pow(2) * 486_662u32 + &u).modpow(&(&p >> 1), &p) != &p - 1u8;
        assert_eq!(Table::new(&public, Kind::Ifma).is_some(), on_curve, "{u}");
        let expected = Vec::from_iter(keys.iter().map(|key| library(key.secret(), &public)));
        let peer = Peer::new(public);
        Backend::available()
            .for_each(|backend| assert_eq!(peer.agree(backend, &keys).all(), expected, "{u}"));
    }
}

#[test]
fn random_batches_match_the_library() {
    compare_random(0..SIZES.len() as u64);
}

#[test]
#[ignore = "the same comparison on many more seeds takes a minute"]
fn many_random_batches_match_the_library() {
    compare_random(100..10_000);
}

fn compare_random(seeds: Range<u64>) {
    let special = [edge_values(), low_order_points()];
    for seed in seeds {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut value =
            || *special.get(rng.random_range(0..10)).and_then(|set| set.choose(rng)).unwrap_or(&rng.random());
        let size = SIZES[seed as usize % SIZES.len()];
        let (scalars, points): (Vec<_>, Vec<_>) = (0..size).map(|_| (value(), value())).unzip();
        compare_ladders(&scalars, &points);
        let point = value();
        let expected = Vec::from_iter(scalars.iter().map(|scalar| library(scalar, &point)));
        for backend in Backend::available() {
            if let Some(table) = Table::new(&point, backend.kind()) {
                assert_eq!(multiply(backend, &scalars, Points::Fixed(&table)), expected, "seed {seed}");
            }
        }
    }
}
