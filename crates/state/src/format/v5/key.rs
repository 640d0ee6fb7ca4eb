//! An HPKE key, as versions 2 to 5 store it. They have only X25519 keys.

use dap::{KeyKind, Secret, Time};
use serde::{Deserialize, Serialize};
use serde_with::{As, FromInto};

use crate::control::{Key, KeyState, KeyUsage};

/// Marks a list of keys as having this layout.
pub(crate) type AsKeysV5 = As<Vec<FromInto<KeyV5>>>;

#[derive(Serialize, Deserialize)]
pub(crate) struct KeyV5 {
    id: u8,
    secret: Secret,
    state: KeyState,
    since: Option<Time>,
    usage: KeyUsage,
}

impl From<Key> for KeyV5 {
    fn from(Key { id, secret, state, since, usage, kind: _ }: Key) -> Self {
        Self { id, secret, state, since, usage }
    }
}

impl From<KeyV5> for Key {
    fn from(KeyV5 { id, secret, state, since, usage }: KeyV5) -> Self {
        Self { id, secret, state, since, usage, kind: KeyKind::X25519 }
    }
}
