//! From a Diffie-Hellman secret to an AES-GCM key and nonce (RFC 9180, sections 4.1 and 5.1).

use aws_lc_rs::aead::{AES_128_GCM, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::hmac::{self, HMAC_SHA256, Tag};

const KEM: &[u8] = b"HPKE-v1KEM\x00\x20";
const SUITE: &[u8] = b"HPKE-v1HPKE\x00\x20\x00\x01\x00\x01";

/// The part of the key schedule that depends on `info` alone.
pub struct Schedule {
    context: Vec<u8>,
}

impl Schedule {
    pub fn new(info: &[u8]) -> Self {
        let psk_id_hash = mac(&[], &[SUITE, b"psk_id_hash"]);
        let info_hash = mac(&[], &[SUITE, b"info_hash", info]);
        Self { context: [&[0], psk_id_hash.as_ref(), info_hash.as_ref()].concat() }
    }

    pub fn derive(&self, dh: &[u8; 32], enc: &[u8; 32], recipient: &[u8; 32]) -> (LessSafeKey, Nonce) {
        let prk = mac(&[], &[KEM, b"eae_prk", dh]);
        let shared = mac(prk.as_ref(), &[&[0, 32], KEM, b"shared_secret", enc, recipient, &[1]]);
        let secret = mac(shared.as_ref(), &[SUITE, b"secret"]);
        let key = mac(secret.as_ref(), &[&[0, 16], SUITE, b"key", &self.context, &[1]]);
        let nonce = mac(secret.as_ref(), &[&[0, 12], SUITE, b"base_nonce", &self.context, &[1]]);
        let key = UnboundKey::new(&AES_128_GCM, &key.as_ref()[..16]).expect("the key has 16 bytes");
        let nonce = Nonce::try_assume_unique_for_key(&nonce.as_ref()[..12]).expect("the nonce has 12 bytes");
        (LessSafeKey::new(key), nonce)
    }
}

fn mac(key: &[u8], parts: &[&[u8]]) -> Tag {
    let mut context = hmac::Context::with_key(&hmac::Key::new(HMAC_SHA256, key));
    parts.iter().for_each(|part| context.update(part));
    context.sign()
}
