use std::{collections::HashSet, env, fs, path::Path};

use aws_lc_rs::kem::DecapsulationKey;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::Value;

use super::*;
use crate::side_channels::{assert_time_is_constant, stack_left_by};

fn key_pair() -> (DecapsulationKey, Key) {
    let private = DecapsulationKey::generate(&ML_KEM_768).unwrap();
    let public = private.encapsulation_key().unwrap().key_bytes().unwrap().as_ref().try_into().unwrap();
    (private, public)
}

fn with_coefficient(mut key: Key, at: usize, value: u16) -> Key {
    let (pair, shift) = (key[at * 3 / 2..].first_chunk_mut().unwrap(), at % 2 * 4);
    *pair = (u16::from_le_bytes(*pair) & !(0xfff << shift) | value << shift).to_le_bytes();
    key
}

/// Decapsulation encrypts the message again, and gives another secret if one byte of the ciphertext differs.
#[test]
fn aws_lc_would_have_made_the_same_ciphertexts_and_secrets() {
    for backend in Backend::available() {
        for count in (0..=17).chain([100]) {
            let pairs = Vec::from_iter((0..count).map(|_| key_pair()));
            let results =
                encapsulate_in_lanes(backend, &Vec::from_iter(pairs.iter().map(|(_, public)| public)));
            assert_eq!(results.len(), count);
            for ((private, _), result) in pairs.iter().zip(results) {
                let Encapsulated { ciphertext, secret } = result.unwrap();
                assert_eq!(
                    private.decapsulate(ciphertext[..].into()).unwrap().as_ref(),
                    *secret,
                    "{backend:?}"
                );
            }
        }
    }
}

/// A client need not make its key honestly, and these have the coefficients that come nearest to overflowing.
#[test]
fn extreme_keys_give_what_the_ml_kem_crate_gives() {
    let mut rng = StdRng::seed_from_u64(1);
    let keys = Vec::from_iter((0..200).map(|round| {
        let choices = [[0, 0], [3328, 3328], [0, 3328], [1664, 1665]][round % 4];
        (0..768).fold(rng.random(), |key, at| with_coefficient(key, at, choices[rng.random_range(0..2)]))
    }));
    let messages = Vec::from_iter((0..keys.len()).map(|round| [[0; 32], [255; 32], rng.random()][round % 3]));
    for backend in Backend::available() {
        let results = backend.run(Encapsulate { keys: &Vec::from_iter(&keys), messages: &messages });
        for ((key, message), result) in keys.iter().zip(&messages).zip(results) {
            let stock = ml_kem::EncapsulationKey768::new(key.into()).unwrap();
            let (ciphertext, secret) = stock.encapsulate_deterministic(message.into());
            let result = result.unwrap();
            assert_eq!((&result.ciphertext[..], &result.secret[..]), (&ciphertext[..], &secret[..]));
        }
    }
}

#[test]
fn a_key_with_any_coefficient_out_of_range_is_refused_and_spoils_no_other() {
    let (private, good) = key_pair();
    let bad = Vec::from_iter((0..768).map(|at| with_coefficient(good, at, [3329, 3330, 4095][at % 3])));
    assert!(encapsulate_alone(&good).is_some() && bad.iter().all(|key| encapsulate_alone(key).is_none()));
    // In threes, so that each kind falls on every lane.
    let keys = Vec::from_iter(bad.as_chunks().0.iter().flat_map(|[first, second]| [first, &good, second]));
    for backend in Backend::available() {
        for [first, middle, second] in encapsulate_in_lanes(backend, &keys).as_chunks().0 {
            assert!(first.is_none() && second.is_none(), "{backend:?}");
            let Encapsulated { ciphertext, secret } = middle.as_ref().unwrap();
            assert_eq!(private.decapsulate(ciphertext[..].into()).unwrap().as_ref(), **secret);
        }
    }
}

/// With one key, a secret depends on its message alone. Reuse would pass every vector and every handshake.
#[test]
fn each_lane_of_each_batch_gets_fresh_randomness() {
    let (key, mut secrets) = (key_pair().1, HashSet::new());
    for backend in Backend::available() {
        for count in [1, 1, 8, 8, 35] {
            for result in encapsulate_in_lanes(backend, &vec![&key; count]) {
                assert!(secrets.insert(*result.unwrap().secret), "{backend:?}");
            }
        }
    }
}

/// A changed bit mostly leaves the message as it was, so only encrypting it again finds the change.
#[test]
fn sound_damaged_and_extreme_ciphertexts_decapsulate_as_in_the_ml_kem_crate() {
    use ml_kem::Decapsulate;
    let mut rng = StdRng::seed_from_u64(2);
    for count in [0, 1, 2, 7, 9, 4 * size_of::<Ciphertext>()] {
        let seed: [u8; 64] = rng.random();
        let (ours, stock) =
            (PrivateKey::from_seed(&seed), ml_kem::DecapsulationKey768::from_seed(seed.into()));
        let ciphertexts = Vec::from_iter((0..count).map(|at| {
            let message: [u8; 32] = rng.random();
            let mut ciphertext = stock.encapsulation_key().encapsulate_deterministic(&message.into()).0.0;
            match at % 4 {
                1 => ciphertext[at / 4] ^= 1 << rng.random_range(0..8),
                2 if at < 1024 => ciphertext.fill((at / 4) as u8),
                2 => ciphertext = rng.random(),
                _ => {}
            }
            ciphertext
        }));
        let expected = Vec::from_iter(ciphertexts.iter().map(|it| stock.decapsulate(it.into()).0));
        for backend in Backend::available() {
            assert!(*ours.decapsulate(backend, &Vec::from_iter(&ciphertexts)) == expected, "{backend:?}");
        }
    }
}

#[test]
fn decapsulation_leaves_nothing_on_the_stack() {
    let key = PrivateKey::from_seed(&[7; 64]);
    for backend in Backend::available().filter(|&backend| backend != Backend::PORTABLE) {
        assert_eq!(stack_left_by(|| key.decapsulate(backend, &[&[9; _]; 9])), 0, "{backend:?}");
    }
}

#[test]
#[ignore = "takes some seconds of CPU"]
fn the_time_does_not_show_whether_a_ciphertext_is_valid() {
    let key = PrivateKey::from_seed(&[7; 64]);
    let valid = encapsulate_alone(&key.public()).unwrap().ciphertext;
    for backend in Backend::available().filter(|&backend| backend != Backend::PORTABLE) {
        assert_time_is_constant(valid, rand::random, |it| key.decapsulate(backend, &[it; 4]));
    }
}

struct Rounding;

impl Kernel for Rounding {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(self) {
        for x in i16::MIN..=i16::MAX {
            let reduced = reduce(all::<L>(x));
            let exact = |bits: u32| ((x.rem_euclid(Q) as u64) << (bits + 1)).div_euclid(Q as u64).div_ceil(2);
            let four = |bits: u32| (0..4).map(|at| (exact(bits) % (1 << bits)) << (at * bits)).sum::<u64>();
            assert_eq!(
                [compress_10(reduced), compress_4(reduced), polynomial::compress_1(reduced)]
                    .map(|it| it.to_array()[0]),
                [four(10), four(4), four(1)]
            );
        }
        for (bits, x) in [4, 10].into_iter().flat_map(|bits| (0..1u64 << bits).map(move |x| (bits, x))) {
            let packed = (0..4).fold(u64::MAX, |packed, _| packed << bits | x);
            let exact = ((x * Q as u64) >> (bits - 1)).div_ceil(2);
            assert_eq!(
                polynomial::decompress(L::splat(packed), bits).to_array()[0],
                exact * 0x1_0001_0001_0001
            );
        }
    }
}

#[test]
fn every_coefficient_is_compressed_exactly() {
    Backend::available().for_each(|backend| backend.run(Rounding));
}

#[test]
fn the_stack_is_wiped_as_far_as_it_was_used() {
    let key = key_pair().1;
    for backend in Backend::available() {
        let used = stack_left_by(|| backend.run(Encapsulate { keys: &[&key; 9], messages: &[[7; 32]; 9] }));
        assert!((4096..STACK_BYTES).contains(&used), "{backend:?} uses {used} bytes");
        assert_eq!(stack_left_by(|| encapsulate_in_lanes(backend, &[&key; 9])), 0, "{backend:?}");
    }
}

#[test]
#[ignore = "takes some seconds of CPU"]
fn the_time_does_not_depend_on_the_messages() {
    let key = key_pair().1;
    for backend in Backend::available().filter(|&backend| backend != Backend::PORTABLE) {
        let run = |messages: &[[u8; 32]; 8]| backend.run(Encapsulate { keys: &[&key; 8], messages });
        assert_time_is_constant([[0; 32]; 8], rand::random, run);
    }
}

#[test]
#[ignore = "needs NIST's vectors, which are not in the repository"]
fn published_vectors_of_ml_kem() {
    let folder = env::var("SPLITSUM_VECTORS").expect("SPLITSUM_VECTORS names the folder of the vectors");
    let file = fs::read(Path::new(&folder).join("ml-kem/internalProjection.json")).unwrap();
    let file: Value = serde_json::from_slice(&file).unwrap();
    let is_ours =
        |group: &&Value| group["parameterSet"] == "ML-KEM-768" && group["function"] == "encapsulation";
    let groups = file["testGroups"].as_array().unwrap().iter().filter(is_ours);
    let tests = Vec::from_iter(groups.flat_map(|group| group["tests"].as_array().unwrap()));
    assert!(tests.len() >= 25);
    let bytes = |test: &Value, name: &str| hex::decode(test[name].as_str().unwrap()).unwrap();
    let keys = Vec::from_iter(tests.iter().map(|test| Key::try_from(bytes(test, "ek")).unwrap()));
    let messages = Vec::from_iter(tests.iter().map(|test| bytes(test, "m").try_into().unwrap()));
    for backend in Backend::available() {
        let results = backend.run(Encapsulate { keys: &Vec::from_iter(&keys), messages: &messages });
        for (test, result) in tests.iter().zip(results) {
            let Encapsulated { ciphertext, secret } = result.unwrap();
            assert_eq!((ciphertext.to_vec(), secret.to_vec()), (bytes(test, "c"), bytes(test, "k")));
        }
    }
}
