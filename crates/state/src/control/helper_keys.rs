//! The HPKE keys that a task's Helper has given to clients, as far as its Leader has seen them.
//!
//! A cluster that takes the Helper's place lacks those keys, and clients that have saved one cannot tell. The Leader
//! cannot read the Helper's share either, but it sees the key's ID. So it refuses the IDs of keys that are lost, and
//! those clients fetch the new one.

use dap::Time;
use serde::{Deserialize, Serialize};

use super::{Founded, Key};
use crate::{TaskKey, message::requests};

requests! {
    since V5;
    Command NoteHelperKeys => bool;
}

handlers! {
    note_helper_keys,
}

/// Names a public key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyName {
    /// Its HPKE config ID, which other clusters' keys may have too.
    pub id: u8,
    /// The start of its hash.
    pub digest: [u8; 8],
}

/// A key that the Helper has advertised.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HelperKey {
    /// Which key it is.
    pub name: KeyName,
    /// When the Helper first said that it lacks this key.
    pub lost_at: Option<Time>,
    /// There is a sign that the Helper has moved, and it has not been reached since. Uploads under this ID get 503.
    pub is_in_doubt: bool,
}

impl HelperKey {
    /// How many are kept for a task. They outlast [`Key::LINGERS_SECS`] on the shortest schedule of rotations.
    pub const MOST: usize = 16;

    /// Whether a report with this timestamp, whose Helper's share names `id`, may be for this key although it is lost.
    pub fn may_spoil(&self, id: u8, time: Time) -> bool {
        self.name.id == id && self.lost_at.is_some_and(|lost| time < lost.plus(Key::LINGERS_SECS))
    }
}

/// Sets a Helper's [`super::Partner::helper_keys`]. The reply is false if they are no longer what the proposer read.
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteHelperKeys {
    /// The task whose Helper was asked.
    pub task: TaskKey,
    /// What the proposer read before it asked.
    pub old: Vec<HelperKey>,
    /// What takes their place, the oldest first.
    pub new: Vec<HelperKey>,
}

impl Founded {
    pub(super) fn note_helper_keys(&mut self, NoteHelperKeys { task, old, new }: NoteHelperKeys) -> bool {
        let is_current = self.metadata.partner_of(task).is_some_and(|partner| partner.helper_keys == old);
        if is_current {
            self.change_metadata().partner_of_mut(task).expect("it was just found").helper_keys = new;
        }
        is_current
    }
}
