//! The cluster's HPKE keys, and their rotation.
//!
//! A key goes from pending to advertised, retired and closed, and is then deleted. Exactly one is
//! advertised, and at most one is pending. Every node decrypts with all of them.
//!
//! - A key is advertised once every member holds it. A member that stays silent is not waited for
//!   beyond a minute: it treats no key as unknown until it has read control afresh.
//! - A retired key admits uploads until clients' caches have long run out.
//! - A closed key is deleted once every bucket that could hold one of its reports has expired, so keys
//!   outlive unsettled reports (R4) whatever the backlog is, on either side.

use dap::{Secret, Time};
use serde::{Deserialize, Serialize};

use super::{Declined, Founded, TaskSettings, View};
use crate::{NodeId, message::requests};

const DAY_SECS: u64 = 86_400;
const WAIT_FOR_SILENT_SECS: u64 = 60;
/// Leaves some of the 256 IDs unused, so that a deleted key's ID is not given out again at once.
const MAX_KEYS: usize = 200;

requests! {
    73: Command RotateKey => Result<(), Declined>;
    74: Command HoldKey => ();
    75: Command ScheduleKeys => Result<(), Declined>;
}

/// Adds a pending key. It does nothing if `after` is no longer the newest key, so it can be repeated.
#[derive(Debug, Serialize, Deserialize)]
pub struct RotateKey {
    pub after: u8,
    pub secret: Secret,
    pub now: Time,
}

/// A node says that it can decrypt with the pending key.
#[derive(Debug, Serialize, Deserialize)]
pub struct HoldKey {
    pub node: NodeId,
    pub id: u8,
    pub now: Time,
}

/// Sets how long a key is advertised before the next is made. With `None`, only a command rotates keys.
#[derive(Debug, Serialize, Deserialize)]
pub struct ScheduleKeys {
    pub every_secs: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Key {
    pub id: u8,
    pub secret: Secret,
    pub state: KeyState,
    /// When it entered that state. The first key learns this with the first watermark.
    pub since: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum KeyState {
    Pending,
    /// Clients are told to use it.
    Advertised,
    /// Clients may still have it in their caches.
    Retired,
    /// The Leader takes no more uploads under it.
    Closed,
}

impl Key {
    /// How long clients may cache the advertised key.
    pub const CACHE_SECS: u64 = DAY_SECS;
    pub const DEFAULT_ROTATION_SECS: u64 = 30 * DAY_SECS;

    fn has_lasted(&self, secs: u64, now: Time) -> bool {
        self.since.is_some_and(|since| since.plus(secs) <= now)
    }

    fn enter(&mut self, state: KeyState, now: Time) {
        (self.state, self.since) = (state, Some(now));
    }
}

impl View {
    pub fn newest_key(&self) -> &Key {
        self.keys.last().expect("the advertised key is never deleted")
    }

    /// Whether the Leader takes uploads that were encrypted to this key.
    pub fn admits_key(&self, id: u8) -> bool {
        self.keys.iter().any(|key| key.id == id && key.state != KeyState::Closed)
    }

    pub fn is_rotation_due(&self, now: Time) -> bool {
        let newest = self.newest_key();
        newest.state == KeyState::Advertised
            && self.keys.len() < MAX_KEYS
            && self.rotate_keys_every_secs.is_some_and(|secs| newest.has_lasted(secs, now))
    }
}

impl Founded {
    pub(super) fn rotate_key(&mut self, RotateKey { after, secret, now }: RotateKey) -> Result<(), Declined> {
        let (keys, newest) = (&self.view.keys, self.view.newest_key());
        if newest.id != after || newest.state == KeyState::Pending {
            return Ok(());
        }
        if keys.len() >= MAX_KEYS {
            return Err(Declined(format!(
                "the cluster holds {MAX_KEYS} keys, and reports may still need each"
            )));
        }
        let mut ids = (1..=u8::MAX).map(|step| after.wrapping_add(step));
        let id = ids.find(|&id| keys.iter().all(|key| key.id != id)).expect("some IDs are always unused");
        self.key_holders.clear();
        self.change_view().keys.push(Key { id, secret, state: KeyState::Pending, since: Some(now) });
        Ok(())
    }

    pub(super) fn hold_key(&mut self, HoldKey { node, id, now }: HoldKey) {
        let newest = self.view.newest_key();
        if newest.id == id && newest.state == KeyState::Pending {
            self.key_holders.insert(node);
            if self.view.members.keys().all(|member| self.key_holders.contains(member)) {
                self.advertise_newest_key(now);
            }
        }
    }

    pub(super) fn schedule_keys(
        &mut self,
        ScheduleKeys { every_secs }: ScheduleKeys,
    ) -> Result<(), Declined> {
        if every_secs.is_some_and(|secs| secs < Key::CACHE_SECS) {
            return Err(Declined("clients cache a key for a day, so a schedule cannot be shorter".into()));
        }
        self.change_view().rotate_keys_every_secs = every_secs;
        Ok(())
    }

    /// Moves keys on. Ages are judged by the watermark, so a clock that leaps ahead deletes nothing.
    pub(super) fn age_keys(&mut self, watermark: Time, now: Time) {
        let now = now.max(watermark);
        let newest = self.view.newest_key();
        if newest.state == KeyState::Pending && newest.has_lasted(WAIT_FOR_SILENT_SECS, now) {
            self.advertise_newest_key(now);
        }
        let lives = self.view.tasks.values().map(|record| {
            let TaskSettings { task, expire_after_secs, .. } = &record.settings;
            expire_after_secs.saturating_add(task.time_precision_secs)
        });
        // The day covers timestamps from the near future, and nodes that hear late of the closing.
        let needed_secs = lives.max().unwrap_or(0).saturating_add(DAY_SECS);
        let keys = &mut self.change_view().keys;
        keys.retain(|key| !(key.state == KeyState::Closed && key.has_lasted(needed_secs, watermark)));
        for key in keys {
            key.since.get_or_insert(now);
            if key.state == KeyState::Retired && key.has_lasted(2 * Key::CACHE_SECS, watermark) {
                key.enter(KeyState::Closed, now);
            }
        }
    }

    fn advertise_newest_key(&mut self, now: Time) {
        for key in &mut self.change_view().keys {
            match key.state {
                KeyState::Pending => key.enter(KeyState::Advertised, now),
                KeyState::Advertised => key.enter(KeyState::Retired, now),
                KeyState::Retired | KeyState::Closed => {}
            }
        }
    }
}
