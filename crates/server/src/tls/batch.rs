//! X25519 for several handshakes at once, one in each vector lane.
//!
//! Every agreement has a private key of its own, which is wiped before the agreement is handed out.

use crypto::{hpke::x25519, simd::Backend};
use zeroize::Zeroizing;

pub struct Agreement {
    pub peer: [u8; 32],
    pub public: [u8; 32],
    /// On the heap, so that moving it leaves no copies.
    pub secret: Zeroizing<Vec<u8>>,
}

/// Gives `None` for a peer's key of low order.
pub fn agree(peers: &[[u8; 32]]) -> Vec<Option<Agreement>> {
    if peers.is_empty() {
        return Vec::new();
    }
    let backend = Backend::best();
    let keys = x25519::generate(backend, peers.len());
    let pairs = Vec::from_iter(keys.iter().zip(peers));
    let secrets = x25519::agree(backend, &pairs);
    Vec::from_iter(pairs.into_iter().enumerate().map(|(index, (key, &peer))| {
        Some(Agreement { peer, public: *key.public(), secret: secrets.get(index)?.to_vec().into() })
    }))
}
