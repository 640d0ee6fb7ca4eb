//! The keys of the Leader's Oblivious HTTP gateway.
//!
//! Each of the cluster's HPKE keys has a gateway key with the same ID and the same life, so nothing more is stored.
//! Using either counts as using both.

use crypto::hpke::{
    Keyring, PrivateKey,
    oblivious::{ResponseKey, open_requests},
};
use dap::HpkeConfig;
use state::control::{ClusterMetadata, KeyState};

/// Sets a gateway key apart from everything else that is derived from the cluster's secret. Clients pin these keys, so
/// it can never change.
const KEY_LABEL: &[u8] = b"splitsum ohttp gateway key";

/// The binary HTTP message in an encapsulated request, and the key for its response.
pub type Opened = (Vec<u8>, ResponseKey);

/// The gateway's keys, as of one version of the cluster's metadata.
pub struct GatewayKeys {
    /// The key that clients are told to use.
    pub advertised: HpkeConfig,
    /// Every key that is not closed.
    open: Keyring,
}

impl GatewayKeys {
    /// The cluster's own secret goes into each key, because another server knows the HPKE keys that were imported.
    pub(crate) fn derive(metadata: &ClusterMetadata, hpke_keys: &Keyring) -> Self {
        let mut advertised = None;
        let mut open = Vec::new();
        for key in metadata.keys.iter().filter(|key| key.state != KeyState::Closed) {
            let private = PrivateKey::derive(&metadata.identity.secret, &key.secret, KEY_LABEL);
            if key.state == KeyState::Advertised {
                advertised = Some(private.config(key.id));
            }
            open.push((key.id, private));
        }
        let advertised = advertised.expect("one key is always advertised");
        Self { advertised, open: Keyring::from_iter(open).succeeding(Some(hpke_keys)) }
    }

    /// Decrypts a batch of encapsulated requests. It is `None` for each that no open key decrypts.
    pub fn open(&self, requests: &[impl AsRef<[u8]>]) -> Vec<Option<Opened>> {
        open_requests(&self.open, requests).into_iter().map(Result::ok).collect()
    }
}
