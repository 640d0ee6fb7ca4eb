//! Private keys, and the public keys that messages are encrypted to.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use aws_lc_rs::hkdf::{HKDF_SHA256, Salt};
use dap::{HpkeConfig, KeyKind, Secret};
use zeroize::Zeroizing;

use super::wrapped::Wrapper;
use super::x25519::{KeyPair, Peer};
use super::{Error, x_wing};
use crate::simd::Backend;

/// A private key. Clones share one copy, which is wiped with the last of them.
#[derive(Clone)]
pub struct PrivateKey(Arc<Private>, Arc<OnceLock<Wrapper>>);

pub(super) enum Private {
    X25519(KeyPair),
    XWing(Seed),
}

impl Private {
    pub(super) fn parts(&self) -> (KeyKind, &[u8; 32]) {
        match self {
            Self::X25519(pair) => (KeyKind::X25519, pair.secret()),
            Self::XWing(seed) => (KeyKind::XWing, &seed.0),
        }
    }
}

/// An X-Wing key, which is expanded at its first use. A node reads all of its keys often, and most are seldom used.
pub(super) struct Seed(Zeroizing<[u8; 32]>, OnceLock<x_wing::PrivateKey>);

impl Seed {
    pub(super) fn expanded(&self) -> &x_wing::PrivateKey {
        self.1.get_or_init(|| x_wing::PrivateKey::expand(&self.0))
    }
}

impl PrivateKey {
    /// Draws a new X25519 key from the system's randomness.
    pub fn generate() -> Self {
        Self::of(Private::X25519(KeyPair::generate()))
    }

    fn of(key: Private) -> Self {
        Self(Arc::new(key), Arc::default())
    }

    /// Reads a stored key, which is any 32 bytes.
    pub fn new(kind: KeyKind, secret: &Secret) -> Result<Self, Error> {
        let secret = secret.expose().try_into().map_err(|_| Error::BadPrivateKey)?;
        Ok(Self::of(match kind {
            KeyKind::X25519 => Private::X25519(KeyPair::from_secret(secret)),
            KeyKind::XWing => Private::XWing(Seed(Zeroizing::new(*secret), OnceLock::new())),
        }))
    }

    /// The X25519 key that follows from two secrets by HKDF-SHA256, for the use that `label` names. It takes both to know it.
    pub fn derive(salt: &Secret, material: &Secret, label: &[u8]) -> Self {
        let mut secret = Zeroizing::new([0; 32]);
        let prk = Salt::new(HKDF_SHA256, salt.expose()).extract(material.expose());
        prk.expand(&[label], HKDF_SHA256)
            .and_then(|okm| okm.fill(&mut *secret))
            .expect("it is one digest long");
        Self::of(Private::X25519(KeyPair::from_secret(&secret)))
    }

    /// The key's 32 bytes, for storing.
    pub fn to_secret(&self) -> Secret {
        Secret::new(self.0.parts().1)
    }

    /// The public half, as it is advertised under `id`.
    pub fn config(&self, id: u8) -> HpkeConfig {
        match &*self.0 {
            Private::X25519(pair) => KeyKind::X25519.config(id, pair.public()),
            Private::XWing(seed) => KeyKind::XWing.config(id, &seed.expanded().public()),
        }
    }
}

impl fmt::Debug for PrivateKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("PrivateKey(..)")
    }
}

/// Private keys by configuration ID. It notes which of them have decrypted something.
#[derive(Clone, Debug)]
pub struct Keyring {
    keys: BTreeMap<u8, PrivateKey>,
    used: Arc<[AtomicBool; 256]>,
}

impl Default for Keyring {
    fn default() -> Self {
        Self::from_iter([])
    }
}

impl Keyring {
    /// Whether there is a key with this configuration ID.
    pub fn contains(&self, id: u8) -> bool {
        self.keys.contains_key(&id)
    }

    /// Makes this keyring record the use of keys in the same place as the `earlier` one that it replaces, so that
    /// decryptions which are still running with that one are not missed.
    pub fn succeeding(self, earlier: Option<&Self>) -> Self {
        Self { used: earlier.unwrap_or(&self).used.clone(), keys: self.keys }
    }

    /// The IDs of the keys that have decrypted something since the last call.
    pub fn take_used(&self) -> impl Iterator<Item = u8> {
        self.keys.keys().copied().filter(|&id| self.used[usize::from(id)].swap(false, Relaxed))
    }

    /// Records that key `id` has decrypted something. It writes only if that is news, to keep the cache line shared.
    pub(super) fn note_use(&self, id: u8) {
        let used = &self.used[usize::from(id)];
        if !used.load(Relaxed) {
            used.store(true, Relaxed);
        }
    }

    pub(super) fn wrapper(&self, id: u8) -> Option<&Wrapper> {
        self.keys.get(&id).map(|PrivateKey(key, wrapper)| wrapper.get_or_init(|| Wrapper::of(key)))
    }

    pub(super) fn get(&self, id: u8) -> Option<&Private> {
        self.keys.get(&id).map(|key| &*key.0)
    }
}

impl FromIterator<(u8, PrivateKey)> for Keyring {
    fn from_iter<I: IntoIterator<Item = (u8, PrivateKey)>>(keys: I) -> Self {
        Self { keys: keys.into_iter().collect(), used: Arc::new([const { AtomicBool::new(false) }; 256]) }
    }
}

/// A checked public key. Keep it between batches: it holds a table that makes them fast, shared by its clones.
#[derive(Clone)]
pub struct Recipient {
    pub(super) id: u8,
    pub(super) key: Arc<Public>,
}

pub(super) enum Public {
    X25519(Peer),
    XWing(x_wing::PublicKey),
    /// Any other suite is left to the stock crate.
    Other(HpkeConfig),
}

impl Recipient {
    /// Refuses unknown cipher suites, and keys that are malformed or of low order.
    pub fn new(config: &HpkeConfig) -> Result<Self, Error> {
        let recipient = Self::untried(config)?;
        if let Public::X25519(peer) = &*recipient.key {
            peer.agree(Backend::PORTABLE, &[KeyPair::generate()]).get(0).ok_or(Error::UnsupportedConfig)?;
        }
        Ok(recipient)
    }

    /// The same, but an X25519 key may be of low order. Only an exchange shows that, and it costs as much as a message.
    pub(super) fn untried(config: &HpkeConfig) -> Result<Self, Error> {
        let key = if let Some(public) = config.x25519_key() {
            Some(Public::X25519(Peer::new(public)))
        } else if *config == KeyKind::XWing.config(config.id, &config.public_key) {
            x_wing::PublicKey::new(&config.public_key).map(Public::XWing)
        } else {
            config.is_usable().then(|| Public::Other(config.clone()))
        };
        Ok(Self { id: config.id, key: Arc::new(key.ok_or(Error::UnsupportedConfig)?) })
    }
}

impl fmt::Debug for Recipient {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Recipient").field("id", &self.id).finish_non_exhaustive()
    }
}
