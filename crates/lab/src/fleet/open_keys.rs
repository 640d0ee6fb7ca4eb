//! A TLS key exchange that costs a server what a browser's does, and costs the client almost nothing.
//!
//! **It keeps nothing secret:** its private keys are known to all. That is harmless for a fleet of browsers, whose
//! reports are made up and which send no credential. Nothing else may use it.
//!
//! - The X25519 private key is in effect 1. Its public key is the base point, and the shared secret is the server's
//!   public key.
//! - The ML-KEM-768 private key and its error are zero, and so is the public vector *t*. The server's message can then
//!   be read straight from the second part of its ciphertext (FIPS 203, algorithm 15).
//!
//! A server's arithmetic takes the same time for any key. If it goes wrong, the handshake still fails.

use std::sync::LazyLock;

use aws_lc_rs::digest::{Context, SHA3_256, SHA3_512, digest};
use rustls::{
    Error, NamedGroup, PeerMisbehaved, ProtocolVersion,
    crypto::{ActiveKeyExchange, SharedSecret, SupportedKxGroup},
};

/// The encoded vector *t*, which a 32-byte seed follows in an ML-KEM-768 public key.
const VECTOR_BYTES: usize = 1152;
pub(super) const SEED_BYTES: usize = 32;
const LATTICE_KEY_BYTES: usize = VECTOR_BYTES + SEED_BYTES;
/// The two parts of an ML-KEM-768 ciphertext. The second has four bits for each bit of the message.
const U_BYTES: usize = 960;
const V_BYTES: usize = 128;
const CURVE_KEY_BYTES: usize = 32;
/// The first byte of X25519's base point. The others are zero.
const BASE_POINT: u8 = 9;

/// SHA3-256 after the vector *t*, which is eight of a public key's nine blocks.
static HASH_OF_VECTOR: LazyLock<Context> = LazyLock::new(|| {
    let mut hash = Context::new(&SHA3_256);
    hash.update(&[0; VECTOR_BYTES]);
    hash
});

/// X25519MLKEM768 with known private keys.
#[derive(Debug)]
pub(super) struct OpenKeys;

impl SupportedKxGroup for OpenKeys {
    fn name(&self) -> NamedGroup {
        NamedGroup::X25519MLKEM768
    }

    fn usable_for_version(&self, version: ProtocolVersion) -> bool {
        version == ProtocolVersion::TLSv1_3
    }

    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let mut share = Box::new(Share([0; _]));
        // A fresh seed, so that a server can save nothing by remembering what it has expanded.
        rand::fill(&mut share.0[VECTOR_BYTES..LATTICE_KEY_BYTES]);
        share.0[LATTICE_KEY_BYTES] = BASE_POINT;
        Ok(share)
    }
}

/// The two public keys.
struct Share([u8; LATTICE_KEY_BYTES + CURVE_KEY_BYTES]);

impl ActiveKeyExchange for Share {
    fn group(&self) -> NamedGroup {
        NamedGroup::X25519MLKEM768
    }

    fn pub_key(&self) -> &[u8] {
        &self.0
    }

    fn complete(self: Box<Self>, theirs: &[u8]) -> Result<SharedSecret, Error> {
        let seed = self.0[VECTOR_BYTES..].first_chunk().expect("the seed follows the vector");
        Ok(shared_secret(seed, theirs).ok_or(PeerMisbehaved::InvalidKeyShare)?[..].into())
    }

    /// Browsers offer the X25519 key on its own too.
    fn hybrid_component(&self) -> Option<(NamedGroup, &[u8])> {
        Some((NamedGroup::X25519, &self.0[LATTICE_KEY_BYTES..]))
    }

    fn complete_hybrid_component(self: Box<Self>, theirs: &[u8]) -> Result<SharedSecret, Error> {
        Ok(theirs.into())
    }
}

/// Where the seed is in a message that holds one of these shares.
pub(super) fn find_seed(message: &[u8]) -> Option<usize> {
    let start = [&(size_of::<Share>() as u16).to_be_bytes()[..], &[0; VECTOR_BYTES]].concat();
    Some(message.windows(start.len()).position(|window| window == start)? + start.len())
}

/// The secret that the server's share, `theirs`, has agreed with the one that had this `seed`.
pub(super) fn shared_secret(seed: &[u8; SEED_BYTES], theirs: &[u8]) -> Option<[u8; 64]> {
    let (v, curve_key) = theirs.get(U_BYTES..)?.split_first_chunk::<V_BYTES>()?;
    let curve_key: [u8; CURVE_KEY_BYTES] = curve_key.try_into().ok()?;
    // ML-KEM's secret is the first half of G(message, H(public key)) (FIPS 203, algorithm 17).
    let mut input = [0; 64];
    for (bit, coefficient) in v.iter().flat_map(|pair| [pair & 15, pair >> 4]).enumerate() {
        let is_near_half = (4..12).contains(&coefficient);
        input[bit / 8] |= u8::from(is_near_half) << (bit % 8);
    }
    let mut key_hash = HASH_OF_VECTOR.clone();
    key_hash.update(seed);
    input[32..].copy_from_slice(key_hash.finish().as_ref());
    let mut secret: [u8; 64] = digest(&SHA3_512, &input).as_ref().try_into().ok()?;
    secret[32..].copy_from_slice(&curve_key);
    Some(secret)
}

#[cfg(test)]
mod tests {
    use rustls::crypto::aws_lc_rs::kx_group;

    use super::*;

    #[test]
    fn a_stock_server_arrives_at_the_same_secret() {
        for _ in 0..200 {
            let ours = OpenKeys.start().unwrap();
            let theirs = kx_group::X25519MLKEM768.start_and_complete(ours.pub_key()).unwrap();
            assert_eq!(ours.complete(&theirs.pub_key).unwrap().secret_bytes(), theirs.secret.secret_bytes());

            let ours = OpenKeys.start().unwrap();
            let theirs = kx_group::X25519.start_and_complete(ours.hybrid_component().unwrap().1).unwrap();
            let secret = ours.complete_hybrid_component(&theirs.pub_key).unwrap();
            assert_eq!(secret.secret_bytes(), theirs.secret.secret_bytes());
        }
    }
}
