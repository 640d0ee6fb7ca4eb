use std::collections::HashSet;

use aws_lc_rs::{
    encoding::AsBigEndian,
    signature::{
        ECDSA_P256_SHA256_ASN1, ECDSA_P256_SHA256_ASN1_SIGNING, EcdsaKeyPair, KeyPair, UnparsedPublicKey,
    },
};
use p256::{NistP256, NonZeroScalar, U256};
use rand::{Rng, SeedableRng, rngs::StdRng};
use sha2::Digest;

use super::*;
use crate::side_channels::{assert_time_is_constant, stack_left_by};

fn scalar(bytes: [u8; 32]) -> Scalar {
    Scalar::reduce(&FieldBytes::from(bytes))
}

fn power_of_two(exponent: u64) -> Scalar {
    Scalar::from(2u64).pow_vartime(&U256::from_u64(exponent))
}

fn stock_der(key: &Key, nonce: Scalar, digest: &[u8; 32]) -> Vec<u8> {
    let [secret, nonce] = [*key.secret, nonce].map(|number| NonZeroScalar::new(number).unwrap());
    let (signature, _) = ecdsa_stock::hazmat::sign_prehashed::<NistP256>(&secret, &nonce, digest).unwrap();
    signature.to_der().as_bytes().into()
}

/// That a signature verifies proves little. It would also verify if an even nonce were replaced by its negative.
#[test]
fn each_signature_is_the_p256_crate_s_for_the_same_nonce() {
    let mut rng = StdRng::seed_from_u64(1);
    for backend in Backend::available() {
        let (mut even_nonces, mut lengths) = (0, HashSet::new());
        for count in (0..=17).chain([700]) {
            let key = Key::new(&rng.random()).unwrap();
            let digests = Vec::from_iter((0..count).map(|at| [[255; 32], [0; 32], rng.random()][at.min(2)]));
            let nonces = key.nonces(&rng.random(), &digests);
            let signatures = key.sign_with(backend, &digests, nonces.clone());
            assert_eq!(signatures.len(), count);
            for ((signature, &nonce), digest) in signatures.into_iter().zip(&*nonces).zip(&digests) {
                let der = signature.unwrap().to_der();
                assert_eq!(der, stock_der(&key, nonce, digest), "{backend:?}");
                even_nonces += u32::from(nonce.is_even().unwrap_u8());
                lengths.insert(der.len());
            }
        }
        assert!(even_nonces > 300 && lengths.len() >= 4, "{even_nonces}, {lengths:?}");
    }
}

#[test]
fn nonces_with_extreme_digits_give_the_same_signatures_too() {
    let key = Key::new(&[7; 32]).unwrap();
    let near = |power: Scalar| [power, -power, power + Scalar::ONE, power + power - Scalar::ONE];
    let nonces = Vec::from_iter((0..256).map(power_of_two).flat_map(near));
    let expected = Vec::from_iter(nonces.iter().map(|&nonce| stock_der(&key, nonce, &[9; 32])));
    for backend in Backend::available() {
        let signatures = key.sign_with(backend, &vec![[9; 32]; nonces.len()], nonces.clone().into());
        assert!(signatures.into_iter().map(|it| it.unwrap().to_der()).eq(expected.clone()), "{backend:?}");
    }
}

#[test]
fn a_nonce_that_cannot_be_used_gives_no_signature_and_spoils_no_other() {
    // The last digit is 15, and the others add up to the same point.
    let doubles = Scalar::from(30u64) * power_of_two(252);
    let (key, good) = (Key::new(&[7; 32]).unwrap(), scalar([5; 32]));
    for backend in Backend::available() {
        let signatures =
            key.sign_with(backend, &[[9; 32]; 4], vec![Scalar::ZERO, doubles, good, -doubles].into());
        let signatures = Vec::from_iter(signatures.into_iter().map(|it| it.map(Signature::to_der)));
        assert_eq!(signatures, [None, None, Some(stock_der(&key, good, &[9; 32])), None]);
    }
    assert!(Key::new(&[0; 32]).is_none() && Key::new(&[255; 32]).is_none());
}

#[test]
fn a_nonce_depends_on_the_key_the_randomness_and_the_digest() {
    let mut nonces = HashSet::new();
    for key in [[1; 32], [2; 32]].map(|bytes| Key::new(&bytes).unwrap()) {
        for fresh in [[1; FRESH_BYTES], [2; FRESH_BYTES]] {
            // In calls of their own, as on two clones of a machine.
            nonces.extend([[1; 32], [2; 32]].map(|digest| key.nonces(&fresh, &[digest])[0].to_repr()));
        }
    }
    assert_eq!(nonces.len(), 8);
    let sign = || Key::new(&[1; 32]).unwrap().sign(Backend::best(), &[[1; 32]])[0].unwrap().0[0];
    assert_ne!(sign(), sign(), "each call draws fresh randomness");
}

#[test]
fn aws_lc_accepts_signatures_under_its_own_key() {
    let pair = EcdsaKeyPair::generate(&ECDSA_P256_SHA256_ASN1_SIGNING).unwrap();
    let key = Key::new(pair.private_key().as_be_bytes().unwrap().as_ref().try_into().unwrap()).unwrap();
    let public = UnparsedPublicKey::new(&ECDSA_P256_SHA256_ASN1, pair.public_key().as_ref());
    let digests = Vec::from_iter((0..20).map(|message| Sha256::digest([message]).into()));
    for backend in Backend::available() {
        for (message, signature) in (0..).zip(key.sign(backend, &digests)) {
            public.verify(&[message], &signature.unwrap().to_der()).unwrap();
        }
    }
}

#[test]
fn the_stack_is_wiped_as_far_as_it_was_used() {
    let (key, digests) = (Key::new(&[7; 32]).unwrap(), [[9; 32]; 9]);
    for backend in Backend::available() {
        let used = stack_left_by(|| key.sign_with(backend, &digests, key.nonces(&[1; _], &digests)));
        assert!((1..STACK_BYTES).contains(&used), "{backend:?} uses {used} bytes");
        assert_eq!(stack_left_by(|| key.sign(backend, &digests)), 0, "{backend:?}");
    }
}

#[test]
#[ignore = "takes some seconds of CPU"]
fn the_time_does_not_depend_on_the_nonces() {
    let key = Key::new(&[7; 32]).unwrap();
    for backend in Backend::available().filter(|&backend| is_worth_batching(backend, 8)) {
        let sign = |nonces: &[Scalar; 8]| key.sign_with(backend, &[[9; 32]; 8], nonces.to_vec().into());
        assert_time_is_constant([Scalar::ONE; 8], || [(); 8].map(|()| scalar(rand::random())), sign);
    }
}
