//! The HPKE keys that a task's Helper has given to clients, as far as its Leader has seen them.
//!
//! A cluster that takes the Helper's place lacks those keys, and clients that have saved one cannot tell. The Leader
//! cannot read the Helper's share either, but it sees the key's ID. So it refuses the IDs of keys that are lost, and
//! those clients fetch the new one. Reports that it has already taken wait for their key, unless its operator abandons that.

use dap::{HpkeConfig, Time};
use serde::{Deserialize, Serialize};
use serde_with::As;

use crate::control::{Declined, Founded, Partner};
use crate::{Capability, Format, TaskKey, format::StoredLayout, message::requests};

requests! {
    V5 Command NoteHelperKeys => bool;
    V6 Command AbandonKeys => Result<Vec<u8>, Declined>;
    V7 Command NoteHelperConfigs => ();
    V7 Query ReadHelperConfigs => Vec<HelperConfig>;
}

handlers! {
    commands: abandon_keys, note_helper_configs, note_helper_keys;
    queries: helper_configs;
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
    /// Only 0.5.0 sets or reads this. Its nodes answer uploads under this ID with 503 until it is cleared.
    pub is_in_doubt: bool,
}

impl HelperKey {
    /// How many are kept for a Helper, and so how many an inquiry names. That is room for every key that a cluster can hold.
    pub const MOST: usize = 256;
    /// How many of those places only lost keys may have. Their IDs are refused, and the rest must do for the keys that the Helper holds.
    pub const ROOM_FOR_LOST: usize = 48;
    /// How many a node of 0.6.0 keeps, and how many it reads of an inquiry.
    pub const MOST_IN_V6: usize = 16;

    /// Whether a report whose Helper's share names `id` may be for this key although it is lost.
    pub fn may_spoil(&self, id: u8) -> bool {
        self.name.id == id && self.lost_at.is_some()
    }
}

impl Partner {
    /// The IDs of the lost keys that reports wait for.
    pub fn awaited_keys(&self) -> Vec<u8> {
        self.lost_keys().filter(|name| !self.abandoned_keys.contains(name)).map(|name| name.id).collect()
    }

    /// When the key with this ID was lost, if other software now has another under it. Unlike splitsum, that cannot be asked to
    /// leave the ID. So uploads for it are taken, and only reports from before the loss wait.
    pub fn key_replaced_at(&self, id: u8) -> Option<Time> {
        let mut keys = self.helper_keys.iter().filter(|key| key.name.id == id);
        keys.next_back().filter(|latest| latest.lost_at.is_none() && !self.is_splitsum())?;
        keys.filter_map(|key| key.lost_at).max()
    }

    /// Adds the keys that the clients of an `other` partner's task may hold, as far as there is room. Lost ones come first.
    pub(super) fn learn_keys_of(&mut self, other: &Self, format: Format) {
        let most =
            if format.has(Capability::AllHelperKeys) { HelperKey::MOST } else { HelperKey::MOST_IN_V6 };
        let is_new = |key: &HelperKey| self.helper_keys.iter().all(|known| known.name != key.name);
        let mut new = Vec::from_iter(other.helper_keys.iter().copied().filter(is_new));
        new.sort_by_key(|key| key.lost_at.is_some());
        let excess = (self.helper_keys.len() + new.len()).saturating_sub(most);
        self.helper_keys.splice(..0, new.into_iter().skip(excess));
    }

    pub(super) fn lost_keys(&self) -> impl Iterator<Item = KeyName> {
        self.helper_keys.iter().filter(|key| key.lost_at.is_some()).map(|key| key.name)
    }
}

/// Ends the wait for the keys that this task's Helper has lost, so that their reports are sent and rejected. The reply has
/// their IDs.
#[derive(Debug, Serialize, Deserialize)]
pub struct AbandonKeys(pub TaskKey);

/// Sets a Helper's [`crate::control::Partner::helper_keys`]. The reply is false if they are no longer what the proposer read.
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteHelperKeys {
    /// The task whose Helper was asked.
    pub task: TaskKey,
    /// What the proposer read before it asked.
    pub old: Vec<HelperKey>,
    /// What takes their place, the oldest first.
    pub new: Vec<HelperKey>,
}

/// The whole of a public key. Under DAP-18, only a report that is encrypted to it shows whether the Helper still holds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HelperConfig(pub KeyName, #[serde(with = "As::<StoredLayout>")] pub HpkeConfig);

/// Keeps the keys that a task's Helper advertises, and forgets earlier ones that are no longer [known](Partner::helper_keys).
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteHelperConfigs(pub TaskKey, pub Vec<HelperConfig>);

/// Asks for the keys that are kept of a task's Helper, the oldest first.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadHelperConfigs(pub TaskKey);

impl Founded {
    fn note_helper_configs(&mut self, NoteHelperConfigs(task, new): NoteHelperConfigs) {
        let Some(partner) = self.metadata.tasks.get(&task).map(|record| record.partner) else { return };
        let is_known = |name| self.metadata.partners[&partner].helper_keys.iter().any(|key| key.name == name);
        let kept = self.catalog.helper_configs.entry(partner).or_default();
        kept.retain(|old| is_known(old.0) && new.iter().all(|new| new.0 != old.0));
        kept.extend(new);
    }

    fn helper_configs(&self, ReadHelperConfigs(task): ReadHelperConfigs) -> Vec<HelperConfig> {
        let kept = self.metadata.tasks.get(&task).and_then(|it| self.catalog.helper_configs.get(&it.partner));
        kept.cloned().unwrap_or_default()
    }

    fn abandon_keys(&mut self, AbandonKeys(task): AbandonKeys) -> Result<Vec<u8>, Declined> {
        let partner =
            self.change_metadata().partner_of_mut(task).filter(|it| it.lost_keys().next().is_some());
        let partner = partner
            .ok_or_else(|| Declined("this cluster knows of no key that the task's Helper has lost".into()))?;
        partner.abandoned_keys = partner.lost_keys().collect();
        Ok(partner.abandoned_keys.iter().map(|name| name.id).collect())
    }

    fn note_helper_keys(&mut self, NoteHelperKeys { task, old, new }: NoteHelperKeys) -> bool {
        let is_current = self.metadata.partner_of(task).is_some_and(|partner| partner.helper_keys == old);
        if is_current {
            self.change_metadata().partner_of_mut(task).expect("it was just found").helper_keys = new;
        }
        is_current
    }
}
