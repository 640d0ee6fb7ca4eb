//! Private keys, and the public keys that messages are sealed to.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use aws_lc_rs::agreement::{self, UnparsedPublicKey, X25519};
use dap::{HpkeConfig, Secret};
use zeroize::Zeroizing;

use super::Error;

/// An X25519 private key. Clones share one copy, which is wiped with the last of them.
#[derive(Clone)]
pub struct PrivateKey(Arc<Pair>);

struct Pair {
    secret: Zeroizing<[u8; 32]>,
    parsed: agreement::PrivateKey,
    public: [u8; 32],
}

impl PrivateKey {
    pub fn generate() -> Self {
        let mut secret = Zeroizing::new([0; 32]);
        aws_lc_rs::rand::fill(&mut *secret).expect("the system has randomness");
        Self::new(secret)
    }

    pub fn from_secret(secret: &Secret) -> Result<Self, Error> {
        Ok(Self::new(Zeroizing::new(secret.expose().try_into().map_err(|_| Error::BadPrivateKey)?)))
    }

    pub fn to_secret(&self) -> Secret {
        Secret::new(self.0.secret.as_slice())
    }

    /// The public half, as it is advertised under `id`.
    pub fn config(&self, id: u8) -> HpkeConfig {
        HpkeConfig::x25519(id, self.0.public)
    }

    fn new(secret: Zeroizing<[u8; 32]>) -> Self {
        let parsed =
            agreement::PrivateKey::from_private_key(&X25519, &*secret).expect("any 32 bytes are a key");
        let public = parsed.compute_public_key().expect("every key has a public half");
        let public = public.as_ref().try_into().expect("X25519 public keys have 32 bytes");
        Self(Arc::new(Pair { secret, parsed, public }))
    }

    pub(super) fn public(&self) -> &[u8; 32] {
        &self.0.public
    }

    /// The shared secret, unless `peer` is of low order.
    pub(super) fn agree(&self, peer: &[u8; 32]) -> Option<Zeroizing<[u8; 32]>> {
        let copy = |shared: &[u8]| shared.try_into().map(Zeroizing::new).map_err(|_| ());
        agreement::agree(&self.0.parsed, UnparsedPublicKey::new(&X25519, peer), (), copy).ok()
    }
}

impl fmt::Debug for PrivateKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("PrivateKey(..)")
    }
}

/// Private keys by configuration ID.
#[derive(Clone, Debug, Default)]
pub struct Keyring(BTreeMap<u8, PrivateKey>);

impl Keyring {
    pub fn contains(&self, id: u8) -> bool {
        self.0.contains_key(&id)
    }

    pub(super) fn get(&self, id: u8) -> Option<&PrivateKey> {
        self.0.get(&id)
    }
}

impl FromIterator<(u8, PrivateKey)> for Keyring {
    fn from_iter<I: IntoIterator<Item = (u8, PrivateKey)>>(keys: I) -> Self {
        Self(keys.into_iter().collect())
    }
}

/// A checked public key. Keep it between batches.
#[derive(Clone, Debug)]
pub struct Recipient {
    pub(super) id: u8,
    pub(super) public: [u8; 32],
}

impl Recipient {
    /// Refuses other cipher suites, and keys of low order.
    pub fn new(config: &HpkeConfig) -> Result<Self, Error> {
        let public = x25519_key(config).ok_or(Error::UnsupportedConfig)?;
        PrivateKey::generate().agree(&public).ok_or(Error::UnsupportedConfig)?;
        Ok(Self { id: config.id, public })
    }
}

/// Whether messages can be sealed to `config`.
pub fn supports(config: &HpkeConfig) -> bool {
    Recipient::new(config).is_ok()
}

fn x25519_key(config: &HpkeConfig) -> Option<[u8; 32]> {
    let public = config.public_key.as_slice().try_into().ok()?;
    (*config == HpkeConfig::x25519(config.id, public)).then_some(public)
}
