use ::hpke::aead::AesGcm128;
use ::hpke::kdf::HkdfSha256;
use ::hpke::kem::X25519HkdfSha256 as Kem;
use ::hpke::{Deserializable, OpModeR, OpModeS, Serializable};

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
    let good = Ciphertext { config_id: 1, enc: &enc, payload: &payload };
    let items = [
        Ciphertext { config_id: 2, ..good },
        Ciphertext { enc: &[0; 32], ..good },
        Ciphertext { enc: &enc[1..], ..good },
        Ciphertext { payload: &payload[..15], ..good },
        Ciphertext { payload: &payload[1..], ..good },
        good,
    ]
    .map(|ciphertext| Sealed { aad: b"aad", ciphertext });
    let opened = open_batch(&Keyring::from_iter([(1, key)]), b"info", &items);
    let bad = Err(Error::BadCiphertext);
    assert_eq!(
        Vec::from_iter(opened.iter()),
        [Err(Error::UnknownKey), bad, bad, bad, bad, Ok(&b"share"[..])]
    );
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
