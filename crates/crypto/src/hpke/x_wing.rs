//! X-Wing (draft-ietf-hpke-pq's MLKEM768-X25519) in batches: both mechanisms' secrets, hashed together.

use aws_lc_rs::digest::{Context, SHA3_256};
use dap::KeyKind;
use shake::{ExtendableOutput, Shake256};
use zeroize::Zeroizing;

use super::x25519::{self, KeyPair, Peer};
use crate::{mlkem, simd::Backend};

/// An encapsulated key: ML-KEM's ciphertext, and then the sender's X25519 key.
pub(super) type Enc = [u8; KeyKind::XWing.enc_bytes()];
/// A batch's shared secrets, in order.
pub(super) type Secrets = Zeroizing<Vec<[u8; 32]>>;

const LABEL: &[u8] = br"\.//^\";

/// The two private keys that a seed expands to.
pub(super) struct PrivateKey {
    lattice: mlkem::PrivateKey,
    curve: KeyPair,
}

impl PrivateKey {
    pub(super) fn expand(seed: &[u8; 32]) -> Self {
        let mut seeds = Zeroizing::new([0; 96]);
        Shake256::digest_xof(seed, &mut *seeds);
        let (lattice, curve) = split(&*seeds).expect("the parts fill it");
        Self { lattice: mlkem::PrivateKey::from_seed(lattice), curve: KeyPair::from_secret(curve) }
    }

    pub(super) fn public(&self) -> Vec<u8> {
        [&self.lattice.public()[..], self.curve.public()].concat()
    }

    /// It never fails. An X25519 key of low order gives zeros, and ML-KEM's secret then stands alone.
    pub(super) fn decapsulate(&self, backend: Backend, encs: &[&Enc]) -> Secrets {
        let (ciphertexts, senders): (Vec<_>, Vec<_>) =
            encs.iter().map(|enc| split(*enc).expect("the parts fill it")).unzip();
        let lattice = self.lattice.decapsulate(backend, &ciphertexts);
        let curve = x25519::agree(backend, &Vec::from_iter(senders.iter().map(|&it| (&self.curve, it))));
        let secret = |i: usize| combine([&lattice[i], &curve.all()[i], senders[i], self.curve.public()]);
        Zeroizing::new((0..encs.len()).map(secret).collect())
    }
}

/// A public key that has been checked.
pub(super) struct PublicKey {
    lattice: Box<mlkem::Key>,
    curve: Peer,
}

impl PublicKey {
    pub(super) fn new(bytes: &[u8]) -> Option<Self> {
        let (lattice, curve) = split(bytes)?;
        mlkem::encapsulate(Backend::PORTABLE, &[lattice]).remove(0)?;
        Some(Self { lattice: Box::new(*lattice), curve: Peer::new(*curve) })
    }

    /// Makes `count` fresh secrets, each with its [`Enc`].
    pub(super) fn encapsulate(&self, backend: Backend, count: usize) -> (Vec<Vec<u8>>, Secrets) {
        let lattice = mlkem::encapsulate(backend, &vec![&*self.lattice; count]);
        let lattice = |i: usize| lattice[i].as_ref().expect("the key was checked");
        let senders = x25519::generate(backend, count);
        let curve = self.curve.agree(backend, &senders);
        let enc = |i: usize| [&lattice(i).ciphertext[..], senders[i].public()].concat();
        let secret = |i: usize| {
            combine([&lattice(i).secret, &curve.all()[i], senders[i].public(), &self.curve.public])
        };
        ((0..count).map(enc).collect(), Zeroizing::new((0..count).map(secret).collect()))
    }
}

/// ML-KEM's part of a seed, a key or an [`Enc`], and X25519's.
fn split<const LATTICE: usize>(bytes: &[u8]) -> Option<(&[u8; LATTICE], &[u8; 32])> {
    let (lattice, curve) = bytes.split_first_chunk()?;
    Some((lattice, curve.try_into().ok()?))
}

/// The shared secret, from ML-KEM's, X25519's, the sender's X25519 key and the recipient's.
fn combine(parts: [&[u8; 32]; 4]) -> [u8; 32] {
    let mut hash = Context::new(&SHA3_256);
    parts.into_iter().for_each(|part| hash.update(part));
    hash.update(LABEL);
    hash.finish().as_ref().try_into().expect("a digest has 32 bytes")
}
