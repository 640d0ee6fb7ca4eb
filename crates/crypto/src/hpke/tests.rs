use std::collections::HashSet;

use ::hpke::aead::AesGcm128;
use ::hpke::kdf::HkdfSha256;
use ::hpke::kem::X25519HkdfSha256 as Kem;
use ::hpke::{Deserializable, OpModeR, OpModeS, Serializable};
use aws_lc_rs::digest;
use rand::prelude::*;

use super::x25519::tests::{SIZES, low_order_points};
use super::*;

fn reference_seal(config: &HpkeConfig, info: &[u8], aad: &[u8], plaintext: &[u8]) -> (Vec<u8>, Vec<u8>) {
    let public = Deserializable::from_bytes(&config.public_key).unwrap();
    let (enc, payload) =
        ::hpke::single_shot_seal::<AesGcm128, HkdfSha256, Kem>(&OpModeS::Base, &public, info, plaintext, aad)
            .unwrap();
    (enc.to_bytes().to_vec(), payload)
}

fn reference_open(key: &PrivateKey, info: &[u8], aad: &[u8], sealed: &Ciphertext<'_>) -> Option<Vec<u8>> {
    let key = Deserializable::from_bytes(key.to_secret().expose()).unwrap();
    let enc = Deserializable::from_bytes(sealed.enc).ok()?;
    ::hpke::single_shot_open::<AesGcm128, HkdfSha256, Kem>(
        &OpModeR::Base,
        &key,
        &enc,
        info,
        sealed.payload,
        aad,
    )
    .ok()
}

#[test]
fn the_reference_opens_what_is_sealed() {
    let key = PrivateKey::generate();
    let sealed = seal(&key.config(7), b"info", b"aad", b"share").unwrap();
    let sealed = Ciphertext::decode(&sealed).unwrap();
    assert_eq!(sealed.config_id, 7);
    assert_eq!(reference_open(&key, b"info", b"aad", &sealed).unwrap(), b"share");
    let stored = PrivateKey::from_secret(&key.to_secret()).unwrap();
    assert_eq!(open(&stored, b"info", b"aad", &sealed).unwrap(), b"share");
    assert_eq!(open(&key, b"other", b"aad", &sealed), Err(Error::BadCiphertext));
}

#[test]
fn a_bad_item_fails_alone() {
    let key = PrivateKey::generate();
    let (enc, payload) = reference_seal(&key.config(1), b"info", b"aad", b"share");
    let keys = Keyring::from_iter([(1, key)]);
    let good = Ciphertext { config_id: 1, enc: &enc, payload: &payload };
    let cases = [
        (Ciphertext { config_id: 2, ..good }, Err(Error::UnknownKey)),
        (Ciphertext { enc: &[0; 32], ..good }, Err(Error::BadCiphertext)),
        (good, Ok(&b"share"[..])),
        (Ciphertext { enc: &enc[1..], ..good }, Err(Error::BadCiphertext)),
        (Ciphertext { payload: &payload[..15], ..good }, Err(Error::BadCiphertext)),
        (Ciphertext { payload: &payload[1..], ..good }, Err(Error::BadCiphertext)),
        (good, Ok(&b"share"[..])),
    ];
    let (items, expected): (Vec<_>, Vec<_>) = cases
        .repeat(9)
        .into_iter()
        .map(|(ciphertext, outcome)| (Sealed { aad: b"aad", ciphertext }, outcome))
        .unzip();
    for backend in Backend::available() {
        assert_eq!(Vec::from_iter(open_batch_on(backend, &keys, b"info", &items).iter()), expected);
    }
}

/// With a low-order key the shared secret is zero, so anybody can make a ciphertext whose tag is right.
#[test]
fn a_low_order_sender_is_refused_even_with_a_valid_tag() {
    let key = PrivateKey::generate();
    let recipient = &key.config(1).public_key.try_into().unwrap();
    let keys = Keyring::from_iter([(1, key)]);
    for enc in &low_order_points() {
        let mut payload = b"share".to_vec();
        schedule::derive(Backend::PORTABLE, b"", None, &[Exchange { dh: &[0; 32], enc, recipient }])[0].seal(
            Backend::PORTABLE,
            b"",
            &mut payload,
        );
        let items = [Sealed { aad: b"", ciphertext: Ciphertext { config_id: 1, enc, payload: &payload } }; 4];
        for backend in Backend::available() {
            let opened = open_batch_on(backend, &keys, b"", &items);
            assert_eq!(Vec::from_iter(opened.iter()), [Err(Error::BadCiphertext); 4]);
        }
    }
}

#[test]
fn a_batch_of_any_size_is_sealed_under_distinct_keys() {
    let mut rng = StdRng::seed_from_u64(1);
    let key = PrivateKey::generate();
    let recipient = Recipient::new(&key.config(3)).unwrap();
    let mut ephemerals = HashSet::new();
    for (backend, size) in Backend::available().flat_map(|backend| SIZES.map(|size| (backend, size))) {
        let info = bytes(&mut rng, 100);
        let texts = Vec::from_iter((0..size).map(|_| (bytes(&mut rng, 100), bytes(&mut rng, 2000))));
        let messages = Vec::from_iter(texts.iter().map(|(aad, plaintext)| Message { aad, plaintext }));
        let sealed = seal_batch_on(backend, &recipient, &info, &messages);
        assert_eq!(sealed.len(), size);
        for (sealed, Message { aad, plaintext }) in sealed.iter().zip(messages) {
            let sealed = Ciphertext::decode(sealed).unwrap();
            assert_eq!(reference_open(&key, &info, aad, &sealed).unwrap(), plaintext);
            assert!(ephemerals.insert(sealed.enc.to_vec()));
        }
    }
}

#[test]
fn damaged_batches_open_as_in_the_reference() {
    compare_opening(0..SIZES.len() as u64);
}

#[test]
#[ignore = "the same comparison on many more seeds takes a minute"]
fn many_damaged_batches_open_as_in_the_reference() {
    compare_opening(100..8_000);
}

fn compare_opening(seeds: Range<u64>) {
    let (mut accepted, mut refused) = (0, 0);
    for seed in seeds {
        let rng = &mut StdRng::seed_from_u64(seed);
        let keys =
            [(); 3].map(|()| PrivateKey::from_secret(&dap::Secret::new(rng.random::<[u8; 32]>())).unwrap());
        let info = bytes(rng, 200);
        let parts =
            Vec::from_iter((0..SIZES[seed as usize % SIZES.len()]).map(|_| damaged(rng, &keys, &info)));
        let items = Vec::from_iter(parts.iter().map(|(config_id, [aad, enc, payload])| Sealed {
            aad,
            ciphertext: Ciphertext { config_id: *config_id, enc, payload },
        }));
        let expected = Vec::from_iter(items.iter().map(|Sealed { aad, ciphertext }| {
            let key = keys.get(usize::from(ciphertext.config_id)).ok_or(Error::UnknownKey)?;
            reference_open(key, &info, aad, ciphertext).ok_or(Error::BadCiphertext)
        }));
        let keys = Keyring::from_iter((0..).zip(keys));
        for backend in Backend::available() {
            let opened = open_batch_on(backend, &keys, &info, &items);
            let opened = Vec::from_iter(opened.iter().map(|text| text.map(Vec::from)));
            assert_eq!(opened, expected, "seed {seed} on {backend:?}");
        }
        accepted += expected.iter().flatten().count();
        refused += expected.iter().filter(|text| text.is_err()).count();
    }
    assert!(accepted > 100 && refused > 100, "{accepted} accepted and {refused} refused");
}

/// A key ID, associated data, ephemeral key and payload, with one of them spoilt half of the time.
fn damaged(rng: &mut StdRng, keys: &[PrivateKey], info: &[u8]) -> (u8, [Vec<u8>; 3]) {
    let mut id = rng.random_range(0..keys.len());
    let aad = bytes(rng, 200);
    let (enc, payload) = reference_seal(&keys[id].config(0), info, &aad, &bytes(rng, 2000));
    let mut parts = [aad, enc, payload];
    let part = parts.choose_mut(rng).unwrap();
    match rng.random_range(0..12) {
        0 => id = rng.random_range(0..=keys.len()),
        1 => part.choose_mut(rng).into_iter().for_each(|byte| *byte ^= 1 << rng.random_range(0..8)),
        2 => part.truncate(rng.random_range(0..40)),
        3 => part.push(rng.random()),
        4 => parts[1] = low_order_points().choose(rng).unwrap().into(),
        // The same point, but the key schedule binds its encoding.
        5 => parts[1][31] ^= 0x80,
        _ => {}
    }
    (id as u8, parts)
}

fn bytes(rng: &mut StdRng, most: usize) -> Vec<u8> {
    let most = if rng.random() { most } else { 17 };
    (0..rng.random_range(0..most)).map(|_| rng.random()).collect()
}

#[test]
fn unusable_keys_are_refused() {
    let config = PrivateKey::generate().config(1);
    assert!(supports(&config));
    assert!(!supports(&HpkeConfig { aead_id: 2, ..config.clone() }));
    assert!(!supports(&HpkeConfig { public_key: vec![9; 31], ..config }));
    assert_eq!(seal(&HpkeConfig::x25519(1, [0; 32]), b"", b"", b""), Err(Error::UnsupportedConfig));
    assert_eq!(PrivateKey::from_secret(&dap::Secret::new([1; 31])).unwrap_err(), Error::BadPrivateKey);
}

#[test]
fn report_ids_hash_as_in_the_library() {
    let mut rng = StdRng::seed_from_u64(1);
    for size in SIZES {
        let ids = Vec::from_iter((0..size).map(|_| rng.random()));
        let expected = Vec::from_iter(ids.iter().map(|id: &[u8; 16]| digest::digest(&digest::SHA256, id)));
        let expected = Vec::from_iter(expected.iter().map(AsRef::as_ref));
        Backend::available().for_each(|backend| assert_eq!(sha256_batch(backend, &ids), expected));
    }
}

#[test]
fn keys_and_plaintexts_print_nothing_of_themselves() {
    let opened = super::Plaintexts { bytes: vec![7], end: 1, items: vec![Ok(0..1)] };
    let (key, pair) = (super::PrivateKey::generate(), super::x25519::KeyPair::generate());
    assert_eq!(format!("{key:?} {pair:?} {opened:?}"), "PrivateKey(..) KeyPair(..) Plaintexts(..)");
}

/// Clients pin derived keys, so the derivation can never change. The value is from Python's `hmac`.
#[test]
fn a_derived_key_is_the_hkdf_of_its_two_secrets() {
    let key = PrivateKey::derive(&dap::Secret::new(b"cluster"), &dap::Secret::new(b"key"), b"label");
    let expected = "e27cd08145a3535675518f631fb0e0a994f2e7d5fd42f6fedddc67fa41e783c6";
    assert_eq!(hex::encode(key.to_secret().expose()), expected);
}
