//! From a Diffie-Hellman secret to an AES-GCM key and nonce (RFC 9180, sections 4.1 and 5.1).

use std::marker::PhantomData;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::hmac::{self, HMAC_SHA256};
use zeroize::Zeroize;

use super::Error;
use super::sha256::{Digests, Keys};
use super::x25519::fills_lanes;
use crate::simd::{Backend, Kernel, Lanes};

const SUITE: &[u8] = b"HPKE-v1HPKE\x00\x20\x00\x01\x00\x01";

/// What one sender and the recipient have after the key agreement.
pub(super) struct Exchange<'a> {
    pub dh: &'a [u8; 32],
    pub enc: &'a [u8; 32],
    pub recipient: &'a [u8; 32],
}

/// The key and nonce of one message.
#[derive(Clone, Default)]
pub(super) struct Cipher {
    key: [u8; 16],
    nonce: [u8; 12],
    /// The secret that was exported from the context, if one was asked for.
    pub(super) exported: [u8; 16],
}

impl Cipher {
    /// Encrypts in place, and appends the tag.
    pub(super) fn seal(&self, aad: &[u8], text: &mut Vec<u8>) {
        let (key, nonce) = self.prepare();
        key.seal_in_place_append_tag(nonce, Aad::from(aad), text).expect("a message is under 64 GB");
    }

    pub(super) fn open(&self, aad: &[u8], body: &[u8], tag: &[u8], out: &mut [u8]) -> Result<(), Error> {
        let (key, nonce) = self.prepare();
        key.open_separate_gather(nonce, Aad::from(aad), body, tag, out).map_err(|_| Error::BadCiphertext)
    }

    fn prepare(&self) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&AES_128_GCM, &self.key).expect("the key has 16 bytes");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key(self.nonce))
    }
}

impl Drop for Cipher {
    fn drop(&mut self) {
        self.key.zeroize();
        self.exported.zeroize();
    }
}

/// With `export`, which is the exporter context, each cipher also gets a secret (RFC 9180, section 5.3).
pub(super) fn derive(
    backend: Backend,
    info: &[u8],
    export: Option<&[u8]>,
    exchanges: &[Exchange<'_>],
) -> Vec<Cipher> {
    let labels = &Labels::new(info, export);
    let mut ciphers = vec![Cipher::default(); exchanges.len()];
    if fills_lanes(backend, exchanges.len()) {
        backend.run(Derive { labels, exchanges, ciphers: &mut ciphers });
        return ciphers;
    }
    let unsalted = Library::key(&[0; 32]);
    for (Exchange { dh, enc, recipient }, cipher) in exchanges.iter().zip(&mut ciphers) {
        let (key, nonce, exported) = labels.schedule::<Library>(&unsalted, [dh, enc, recipient]);
        cipher.key.copy_from_slice(&key[..16]);
        cipher.nonce.copy_from_slice(&nonce[..12]);
        if let Some(exported) = exported {
            cipher.exported.copy_from_slice(&exported[..16]);
        }
    }
    ciphers
}

/// The last steps' messages, which are the same for a whole batch.
struct Labels {
    key: Vec<u8>,
    nonce: Vec<u8>,
    /// For the exporter secret, and for the secret that is exported from it.
    export: Option<[Vec<u8>; 2]>,
}

impl Labels {
    fn new(info: &[u8], export: Option<&[u8]>) -> Self {
        let unsalted = Library::key(&[0; 32]);
        let psk_id_hash = Library::sign(&unsalted, SUITE, &[], b"psk_id_hash");
        let info_hash = Library::sign(&unsalted, &[SUITE, b"info_hash"].concat(), &[], info);
        let label = |length, name| [&[0, length], SUITE, name, &[0], &psk_id_hash, &info_hash].concat();
        let export = export.map(|context| [label(32, b"exp"), [&[0, 16], SUITE, b"sec", context].concat()]);
        Self { key: label(16, b"key"), nonce: label(12, b"base_nonce"), export }
    }

    /// No output is longer than a digest, so each HKDF step is one HMAC. An expansion ends in the counter, 1.
    fn schedule<H: Hmac>(
        &self,
        unsalted: &H::Key,
        [dh, enc, recipient]: [&H::Value; 3],
    ) -> (H::Value, H::Value, Option<H::Value>) {
        let prk = H::sign(unsalted, b"HPKE-v1KEM\x00\x20eae_prk", &[dh], &[]);
        let shared =
            H::sign(&H::key(&prk), b"\x00\x20HPKE-v1KEM\x00\x20shared_secret", &[enc, recipient], &[1]);
        let secret = H::key(&H::sign(&H::key(&shared), SUITE, &[], b"secret"));
        let expand = |key: &H::Key, label: &[u8]| H::sign(key, label, &[], &[1]);
        let exported =
            self.export.as_ref().map(|[exporter, label]| expand(&H::key(&expand(&secret, exporter)), label));
        (expand(&secret, &self.key), expand(&secret, &self.nonce), exported)
    }
}

/// HMAC-SHA256 with 32-byte keys, on one message or on a vector of them.
trait Hmac {
    type Key;
    type Value;

    fn key(value: &Self::Value) -> Self::Key;
    fn sign(key: &Self::Key, prefix: &[u8], values: &[&Self::Value], suffix: &[u8]) -> Self::Value;
}

struct Library;

impl Hmac for Library {
    type Key = hmac::Key;
    type Value = [u8; 32];

    fn key(value: &[u8; 32]) -> hmac::Key {
        hmac::Key::new(HMAC_SHA256, value)
    }

    fn sign(key: &hmac::Key, prefix: &[u8], values: &[&[u8; 32]], suffix: &[u8]) -> [u8; 32] {
        let mut context = hmac::Context::with_key(key);
        context.update(prefix);
        values.iter().for_each(|value| context.update(*value));
        context.update(suffix);
        context.sign().as_ref().try_into().expect("a digest has 32 bytes")
    }
}

struct Vector<L>(PhantomData<L>);

impl<L: Lanes> Hmac for Vector<L> {
    type Key = Keys<L>;
    type Value = Digests<L>;

    fn key(value: &Digests<L>) -> Keys<L> {
        Keys::new(value)
    }

    fn sign(key: &Keys<L>, prefix: &[u8], values: &[&Digests<L>], suffix: &[u8]) -> Digests<L> {
        key.sign(prefix, values, suffix)
    }
}

struct Derive<'a> {
    labels: &'a Labels,
    exchanges: &'a [Exchange<'a>],
    ciphers: &'a mut [Cipher],
}

impl Kernel for Derive<'_> {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(self) {
        let unsalted = Keys::<L>::new(&Digests::load(|_| &[0; 32]));
        for (exchanges, ciphers) in self.exchanges.chunks(2 * L::N).zip(self.ciphers.chunks_mut(2 * L::N)) {
            let exchange = |index: usize| &exchanges[index.min(exchanges.len() - 1)];
            let dh = Digests::load(|index| exchange(index).dh);
            let enc = Digests::load(|index| exchange(index).enc);
            let recipient = Digests::load(|index| exchange(index).recipient);
            let (keys, nonces, exported) =
                self.labels.schedule::<Vector<L>>(&unsalted, [&dh, &enc, &recipient]);
            for (index, cipher) in ciphers.iter_mut().enumerate() {
                keys.store(index, &mut cipher.key);
                nonces.store(index, &mut cipher.nonce);
                if let Some(exported) = &exported {
                    exported.store(index, &mut cipher.exported);
                }
            }
        }
    }
}
