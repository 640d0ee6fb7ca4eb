use std::collections::HashSet;

use ::hpke::aead::AesGcm128;
use ::hpke::kdf::HkdfSha256;
use ::hpke::kem::X25519HkdfSha256 as Kem;
use ::hpke::{Deserializable, OpModeR, OpModeS, Serializable};
use aws_lc_rs::digest;
use dap::{Aead, Kdf, KeyKind, Secret};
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
    let stored = PrivateKey::new(KeyKind::X25519, &key.to_secret()).unwrap();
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
fn nothing_is_sealed_to_a_low_order_key() {
    for config in low_order_points().into_iter().map(|key| HpkeConfig::x25519(1, key)) {
        assert_eq!(seal(&config, b"", b"", b"share"), Err(Error::UnsupportedConfig));
        assert!(Recipient::new(&config).is_err());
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
        let keys = [(); 3]
            .map(|()| PrivateKey::new(KeyKind::X25519, &Secret::new(rng.random::<[u8; 32]>())).unwrap());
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
    let supports = |config: &HpkeConfig| {
        assert_eq!(Recipient::new(config).is_ok(), config.is_usable());
        config.is_usable()
    };
    assert!(supports(&config));
    assert!(
        !supports(&KeyKind::XWing.config(1, &[0xff; 1216]))
            && !supports(&KeyKind::XWing.config(1, &[0; 1215]))
    );
    assert!(!supports(&HpkeConfig { aead_id: 0xffff, ..config.clone() }));
    assert!(!supports(&HpkeConfig { public_key: vec![9; 31], ..config }));
    assert_eq!(seal(&HpkeConfig::x25519(1, [0; 32]), b"", b"", b""), Err(Error::UnsupportedConfig));
    assert_eq!(PrivateKey::new(KeyKind::X25519, &Secret::new([1; 31])).unwrap_err(), Error::BadPrivateKey);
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
    let key = PrivateKey::derive(&Secret::new(b"cluster"), &Secret::new(b"key"), b"label");
    let expected = "e27cd08145a3535675518f631fb0e0a994f2e7d5fd42f6fedddc67fa41e783c6";
    assert_eq!(hex::encode(key.to_secret().expose()), expected);
}

/// Several keys of both kinds share each batch, and a quarter of the items are damaged or name another key.
#[test]
fn mixed_batches_open_as_with_the_stock_crate() {
    let rng = &mut StdRng::seed_from_u64(3);
    let kinds = [KeyKind::XWing, KeyKind::X25519, KeyKind::XWing];
    let keys = kinds.map(|kind| PrivateKey::new(kind, &Secret::new(rng.random::<[u8; 32]>())).unwrap());
    let (ring, mut outcomes) = (Keyring::from_iter((0..).zip(keys.clone())), HashSet::new());
    for (backend, count) in
        Backend::available().flat_map(|backend| [1, 2, 9, 70].map(|count| (backend, count)))
    {
        let mut encoded = Vec::new();
        for (id, key) in (0..).zip(&keys) {
            let (config, message) = (key.config(id), Message { aad: b"aad", plaintext: b"share" });
            encoded.extend(seal_batch_on(
                backend,
                &Recipient::new(&config).unwrap(),
                b"info",
                &vec![message; count],
            ));
            encoded.extend((1..count).map(|_| config.seal(b"info", b"aad", b"share").unwrap()));
        }
        encoded.shuffle(rng);
        for bytes in encoded.iter_mut().step_by(4) {
            let enc_end = bytes.len() - 4 - b"share".len() - TAG_BYTES;
            match rng.random_range(0..4) {
                0 => bytes[0] = (bytes[0] + 1) % 3,
                1 => bytes[enc_end - 32..enc_end].fill(0),
                _ => bytes[rng.random_range(3..enc_end)] ^= 1 << rng.random_range(0..8),
            }
        }
        let items = encoded
            .iter()
            .map(|bytes| Sealed { aad: b"aad", ciphertext: Ciphertext::decode(bytes).unwrap() });
        let items = Vec::from_iter(items);
        let opened = open_batch_on(backend, &ring, b"info", &items);
        for (at, Sealed { ciphertext, .. }) in items.iter().enumerate() {
            let key = &keys[usize::from(ciphertext.config_id)];
            let expected = key.config(0).open(&key.to_secret(), b"info", b"aad", ciphertext);
            assert_eq!(
                (opened.get(at).ok(), at % 4 == 0),
                (expected.as_deref(), expected.is_none()),
                "{backend:?}"
            );
            outcomes.insert((ciphertext.config_id, expected));
        }
    }
    assert_eq!(outcomes.len(), 6);
}

#[test]
fn a_key_of_another_suite_is_encrypted_to() {
    use ::hpke::{Kem, aead::ChaCha20Poly1305, kem::DhP256HkdfSha256 as P256};
    let (private, public) = P256::derive_keypair(&[7; 32]);
    let config = HpkeConfig::new(
        1,
        dap::Kem::DhP256HkdfSha256,
        Kdf::Sha256,
        Aead::ChaCha20Poly1305,
        &public.to_bytes(),
    );
    let sealed = seal(&config, b"info", b"aad", b"share").unwrap();
    let Ciphertext { enc, payload, .. } = Ciphertext::decode(&sealed).unwrap();
    let open = ::hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, P256>;
    let enc = Deserializable::from_bytes(enc).unwrap();
    assert_eq!(open(&OpModeR::Base, &private, &enc, b"info", payload, b"aad").unwrap(), b"share");
}

/// They pair X-Wing only with ChaCha20-Poly1305, so ours is followed as far as the shared secret.
#[test]
#[ignore = "needs the published vectors: a folder in SPLITSUM_VECTORS has hpke-pq-05/"]
fn published_vectors_of_hpke() {
    let folders =
        std::env::var_os("SPLITSUM_VECTORS").expect("SPLITSUM_VECTORS lists the folders of vectors");
    let file = std::env::split_paths(&folders)
        .find_map(|it| std::fs::read(it.join("hpke-pq-05/test-vectors.json")).ok());
    let vectors: Vec<serde_json::Value> = serde_json::from_slice(&file.unwrap()).unwrap();
    let (mut opened, mut decapsulated) = (0, 0);
    for vector in vectors {
        let bytes = |path| hex::decode(vector.pointer(path).unwrap().as_str().unwrap()).unwrap();
        let [kem_id, kdf_id, aead_id] =
            ["kem_id", "kdf_id", "aead_id"].map(|id| vector[id].as_u64().unwrap() as u16);
        let config = HpkeConfig { id: 0, kem_id, kdf_id, aead_id, public_key: bytes("/pkRm") };
        let [private, enc, info, aad, payload] =
            ["/skRm", "/enc", "/info", "/encryptions/0/aad", "/encryptions/0/ct"].map(bytes);
        if config.is_usable() {
            let sealed = Ciphertext { config_id: 0, enc: &enc, payload: &payload };
            assert_eq!(
                config.open(&Secret::new(&*private), &info, &aad, &sealed),
                Some(bytes("/encryptions/0/pt"))
            );
            opened += 1;
        }
        if kem_id == KeyKind::XWing.kem() as u16 {
            let key = x_wing::PrivateKey::expand(&private.try_into().unwrap());
            assert_eq!(key.public(), config.public_key);
            for backend in Backend::available() {
                let secrets = key.decapsulate(backend, &[enc[..].try_into().unwrap(); 9]);
                assert_eq!(secrets.concat(), bytes("/shared_secret").repeat(9));
            }
            decapsulated += 1;
        }
    }
    assert_eq!((opened, decapsulated), (11, 2));
}
