//! The key exchanges that take their X25519 from a batch.

use std::cell::Cell;

use rustls::{
    Error, NamedGroup, PeerMisbehaved, ProtocolVersion,
    crypto::{ActiveKeyExchange, CompletedKeyExchange, SupportedKxGroup, aws_lc_rs::kx_group},
};

use super::batch::{self, Agreement};

const INVALID_SHARE: Error = Error::PeerMisbehaved(PeerMisbehaved::InvalidKeyShare);

tokio::task_local! {
    /// rustls cannot wait for a batch, so a handshake's agreement is made first and left here.
    static PREPARED: Cell<Option<Agreement>>;
}

/// Lets `handshake` use `agreement`, at most once, and only for the key that it was made with.
pub(super) fn with_agreement<F: Future>(
    agreement: Option<Agreement>,
    handshake: F,
) -> impl Future<Output = F::Output> {
    PREPARED.scope(Cell::new(agreement), handshake)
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
        let prepared = PREPARED.try_with(Cell::take).ok().flatten().filter(|prepared| prepared.peer == peer);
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
