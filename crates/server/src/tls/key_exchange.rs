//! Key exchanges for `rustls` whose X25519 is computed for several handshakes at once, with SIMD.
//!
//! The caller finds the clients' keys in their hellos, calls [`agree`] for all of them, and then runs each
//! handshake inside [`with_agreement`]. A handshake without a prepared agreement makes its own. Every
//! agreement has a private key of its own, which is wiped before the agreement is handed out.

use std::cell::Cell;

use crypto::{hpke::x25519, simd::Backend};
use rustls::{
    Error, NamedGroup, PeerMisbehaved, ProtocolVersion,
    crypto::{ActiveKeyExchange, CompletedKeyExchange, SupportedKxGroup, aws_lc_rs::kx_group},
};
use zeroize::Zeroizing;

const INVALID_SHARE: Error = Error::PeerMisbehaved(PeerMisbehaved::InvalidKeyShare);

thread_local! {
    /// rustls cannot wait for a batch, so a handshake's agreement is made first and left here.
    static PREPARED: Cell<Option<Agreement>> = const { Cell::new(None) };
}

/// The result of one X25519 exchange with a fresh private key.
pub(crate) struct Agreement {
    /// The client's public key.
    pub peer: [u8; 32],
    /// The public key to send back.
    pub public: [u8; 32],
    /// The shared secret. It is on the heap, so that moving it leaves no copies.
    pub secret: Zeroizing<Vec<u8>>,
}

/// Makes an agreement with each of `peers`, in order. It is `None` for a key of low order.
pub(crate) fn agree(peers: &[[u8; 32]]) -> Vec<Option<Agreement>> {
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

/// Lets `handshake` use `agreement`, at most once, and only for the key that it was made with.
pub(crate) fn with_agreement<T>(agreement: Option<Agreement>, handshake: impl FnOnce() -> T) -> T {
    PREPARED.set(agreement);
    let outcome = handshake();
    PREPARED.set(None);
    outcome
}

/// Plain X25519, which uses the prepared agreement if there is one.
#[derive(Debug)]
pub(super) struct X25519;

impl SupportedKxGroup for X25519 {
    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }

    /// For TLS 1.2, in which the server's key goes first.
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        kx_group::X25519.start()
    }

    fn start_and_complete(&self, share: &[u8]) -> Result<CompletedKeyExchange, Error> {
        let peer = share.try_into().map_err(|_| INVALID_SHARE)?;
        let prepared = PREPARED.take().filter(|prepared| prepared.peer == peer);
        let Agreement { public, secret, .. } =
            prepared.or_else(|| agree(&[peer]).remove(0)).ok_or(INVALID_SHARE)?;
        Ok(CompletedKeyExchange { group: self.name(), pub_key: public.into(), secret: secret[..].into() })
    }
}

/// The post-quantum hybrid. ML-KEM's part comes first in both shares and in the secret.
#[derive(Debug)]
pub(super) struct X25519Mlkem768;

impl SupportedKxGroup for X25519Mlkem768 {
    fn name(&self) -> NamedGroup {
        NamedGroup::X25519MLKEM768
    }

    fn usable_for_version(&self, version: ProtocolVersion) -> bool {
        kx_group::X25519MLKEM768.usable_for_version(version)
    }

    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        kx_group::X25519MLKEM768.start()
    }

    fn start_and_complete(&self, share: &[u8]) -> Result<CompletedKeyExchange, Error> {
        let (lattice, curve) = share.split_last_chunk::<32>().ok_or(INVALID_SHARE)?;
        let lattice = kx_group::MLKEM768.start_and_complete(lattice)?;
        let curve = X25519.start_and_complete(curve)?;
        Ok(CompletedKeyExchange {
            group: self.name(),
            pub_key: [lattice.pub_key, curve.pub_key].concat(),
            secret: [lattice.secret.secret_bytes(), curve.secret.secret_bytes()].concat().into(),
        })
    }
}
