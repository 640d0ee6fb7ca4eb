//! The key exchanges that take their X25519 from a batch.

use std::cell::Cell;

use rustls::{
    Error, NamedGroup, PeerMisbehaved, ProtocolVersion,
    crypto::{ActiveKeyExchange, CompletedKeyExchange, SupportedKxGroup, aws_lc_rs::kx_group},
};

use super::batch::{self, Agreement};

const INVALID_SHARE: Error = Error::PeerMisbehaved(PeerMisbehaved::InvalidKeyShare);

thread_local! {
    /// rustls cannot wait for a batch, so a handshake's agreement is made first and left here.
    static PREPARED: Cell<Option<Agreement>> = const { Cell::new(None) };
}

/// Lets `handshake` use `agreement`, at most once, and only for the key that it was made with.
pub fn with_agreement<T>(agreement: Option<Agreement>, handshake: impl FnOnce() -> T) -> T {
    PREPARED.set(agreement);
    let outcome = handshake();
    PREPARED.set(None);
    outcome
}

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
            prepared.or_else(|| batch::agree(&[peer]).remove(0)).ok_or(INVALID_SHARE)?;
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
