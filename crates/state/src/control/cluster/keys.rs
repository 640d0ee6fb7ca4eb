//! The cluster's HPKE keys, and their rotation.
//!
//! A key goes from pending to advertised, retired and closed, and is then deleted. Exactly one X25519 key is
//! advertised, and at most one is pending. Each may have an X-Wing key just before it in the list, which is made, advertised
//! and retired with it, and then has a life of its own. Every node decrypts with all of them.
//!
//! - A key is advertised once every member holds it. A member that stays silent is not waited for
//!   beyond a minute: it treats no key as unknown until it has read control afresh.
//! - A retired key goes on admitting uploads, because some clients ship with their keys and never fetch others.
//!   A command closes it. Only when the keys grow too many does one that has been idle for over a year close by itself.
//! - A closed key is deleted once every job and bucket that could hold one of its reports has expired, so keys
//!   outlive pending reports (R4) whatever the backlog is, on either side.
//!
//! In format version 1 a key closes two days after it is retired. Raising the version reopens it.

#[cfg(test)]
mod tests;

use dap::{KeyKind, Secret, Time};
use serde::{Deserialize, Serialize};

use crate::control::{ClusterMetadata, Declined, Founded, TaskSettings};
use crate::{Capability, Format, NodeId, message::requests};

const DAY_SECS: u64 = 86_400;
/// With this many keys, a cluster adds no more. It leaves some of the 256 IDs unused, so that a deleted key's ID is
/// not given out again at once.
const MAX_KEYS: usize = 200;
/// The number of retired keys above which abandoned ones close by themselves. The other half of [`MAX_KEYS`]
/// is room for closed keys to await their deletion.
const MANY_RETIRED_KEYS: usize = MAX_KEYS / 2;
/// How long a key must decrypt no report to count as abandoned. It outlasts a measurement that is made once a
/// year.
const ABANDONED_AFTER_SECS: u64 = 400 * DAY_SECS;
/// How long after it was last advertised or used a key can be closed only by force.
const IN_USE_WITHIN_SECS: u64 = 30 * DAY_SECS;
/// How stale [`KeyUsage::last_used`] may become before a node renews it.
const NOTE_USE_EVERY_SECS: u64 = 3600;

requests! {
    V1 Command RotateKey => Result<(), Declined>;
    V1 Command HoldKey => ();
    V1 Command ScheduleKeys => Result<(), Declined>;
    V2 Command NoteKeyUse => ();
    V2 Command CloseKey => Result<(), Declined>;
    V2 Command ReopenKey => Result<(), Declined>;
    V2 Command ImportKey => Result<(), Declined>;
    V5 Command NoteKeyUseAt => ();
    V5 Command RotateKeyAvoiding => Result<(), Declined>;
    V6 Command NumberFirstKey => ();
    V6 Command RotateKeyPair => Result<(), Declined>;
    V6 Command ImportXWingKey => Result<(), Declined>;
}

handlers! {
    commands: number_first_key, rotate_key, rotate_key_avoiding, rotate_key_pair, import_x_wing_key, hold_key,
        note_key_use, note_key_use_at, close_key, reopen_key, import_key, schedule_keys;
}

/// Gives the first key this ID, which the founder draws at random, so that it is unlikely to be that of an earlier server's key.
/// It does nothing once the cluster can take tasks.
#[derive(Debug, Serialize, Deserialize)]
pub struct NumberFirstKey(pub u8);

/// A Helper's [`RotateKey`] to an ID that its Leader does not refuse.
#[derive(Debug, Serialize, Deserialize)]
pub struct RotateKeyAvoiding {
    /// The rotation.
    pub rotation: RotateKey,
    /// The IDs of the [keys that are lost](crate::control::HelperKey).
    pub lost: Vec<u8>,
}

/// A rotation that adds an X-Wing key beside the X25519 one.
#[derive(Debug, Serialize, Deserialize)]
pub struct RotateKeyPair {
    /// The rotation of the X25519 key.
    pub rotation: RotateKeyAvoiding,
    /// The X-Wing key. It must be drawn apart from the other, which a quantum computer could find.
    pub x_wing: Secret,
}

/// [`ImportKey`] for an X-Wing key.
#[derive(Debug, Serialize, Deserialize)]
pub struct ImportXWingKey(pub ImportKey);

/// A node says that it has just decrypted reports with these keys.
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteKeyUseAt {
    /// The keys' HPKE config IDs.
    pub ids: Vec<u8>,
    /// Cluster time when the request was made.
    pub now: Time,
}

/// [`NoteKeyUseAt`] before format 5. It goes by the watermark, which lags after a stop.
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteKeyUse {
    /// The keys' HPKE config IDs.
    pub ids: Vec<u8>,
}

/// Closes a retired key, unless it may still be in use and `force` is not set.
#[derive(Debug, Serialize, Deserialize)]
pub struct CloseKey {
    /// The key's HPKE config ID.
    pub id: u8,
    /// Closes it even if it was advertised or used lately.
    pub force: bool,
    /// Cluster time when the request was made.
    pub now: Time,
}

/// Makes a closed key a retired one again.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReopenKey {
    /// The key's HPKE config ID.
    pub id: u8,
    /// Cluster time when the request was made.
    pub now: Time,
}

/// Adds another server's key as a retired one. Adding the very same key again only reopens it.
///
/// It is refused while a task has [no start](ClusterMetadata::tasks_without_start).
#[derive(Debug, Serialize, Deserialize)]
pub struct ImportKey {
    /// The HPKE config ID that clients know it by.
    pub id: u8,
    /// Its private key.
    pub secret: Secret,
    /// Lets it take the place of another key with its ID, if the cluster has no task yet.
    pub replace: bool,
    /// Cluster time when the request was made.
    pub now: Time,
}

/// Adds a pending key. It does nothing if `after` is no longer the newest key, so it can be repeated.
#[derive(Debug, Serialize, Deserialize)]
pub struct RotateKey {
    /// The ID of the newest key that the proposer knows.
    pub after: u8,
    /// The new private key.
    pub secret: Secret,
    /// Cluster time when the request was made.
    pub now: Time,
}

/// A node says that it can decrypt with the pending key. It says so again while the key stays pending, and from format 5
/// on that ends the wait for silent members.
#[derive(Debug, Serialize, Deserialize)]
pub struct HoldKey {
    /// The member that holds the key.
    pub node: NodeId,
    /// The pending key's HPKE config ID.
    pub id: u8,
    /// Cluster time when the request was made.
    pub now: Time,
}

/// Sets how long a key is advertised before the next is made. With `None`, only a command rotates keys.
#[derive(Debug, Serialize, Deserialize)]
pub struct ScheduleKeys {
    /// The new period, which is at least [`Key::CACHE_SECS`].
    pub every_secs: Option<u64>,
}

/// One of the HPKE keys to which clients encrypt this aggregator's input shares.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Key {
    /// Its HPKE config ID, which each ciphertext names.
    pub id: u8,
    /// Its private key.
    pub secret: Secret,
    /// How far it has come in its life.
    pub state: KeyState,
    /// When it entered that state. The first key learns this with the first watermark.
    pub since: Option<Time>,
    /// What is known of who still needs it.
    pub usage: KeyUsage,
    /// What kind of key it is.
    pub kind: KeyKind,
}

/// What is known of who still needs a key. It is empty in format version 1.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct KeyUsage {
    /// When the key last decrypted a report, to within an hour.
    pub last_used: Option<Time>,
    /// It came from another server, so clients hold on to it, and it never closes by itself.
    pub is_imported: bool,
    /// It was closed by force, so reports that still arrive under it do not put off its deletion.
    pub is_forced_shut: bool,
}

/// The stages of a key's life, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum KeyState {
    /// It is on its way to every node, and clients are not told of it yet.
    Pending,
    /// Clients are told to use it.
    Advertised,
    /// Clients may still have it in their caches, or built in.
    Retired,
    /// The Leader takes no more uploads under it. The Helper cannot refuse a report without losing it, and goes on.
    Closed,
}

impl Key {
    /// How long a pending key waits for members that have not said that they hold it.
    pub const WAIT_FOR_SILENT_SECS: u64 = 60;
    /// How long clients may cache the advertised key.
    pub const CACHE_SECS: u64 = DAY_SECS;
    /// How long a key is advertised, until an operator sets another schedule.
    pub const DEFAULT_ROTATION_SECS: u64 = 30 * DAY_SECS;

    fn has_lasted(&self, secs: u64, now: Time) -> bool {
        self.since.is_some_and(|since| since.plus(secs) <= now)
    }

    /// Whether it has neither changed state nor decrypted a report for this long.
    fn has_idled(&self, secs: u64, now: Time) -> bool {
        self.has_lasted(secs, now) && self.usage.last_used.is_none_or(|used| used.plus(secs) <= now)
    }

    fn enter(&mut self, state: KeyState, now: Time) {
        (self.state, self.since) = (state, Some(now));
        self.usage.is_forced_shut = false;
    }

    fn reopen(&mut self, now: Time) {
        if self.state == KeyState::Closed {
            self.enter(KeyState::Retired, now);
        }
    }
}

impl ClusterMetadata {
    /// The pending X25519 key if there is one, and otherwise the advertised one.
    pub fn newest_key(&self) -> &Key {
        self.keys.last().expect("the advertised key is never deleted")
    }

    /// Whether the newest key has an X-Wing key beside it. The next then has one too, unless an operator says otherwise.
    pub fn offers_x_wing(&self) -> bool {
        self.keys.iter().any(|key| key.kind == KeyKind::XWing && key.state == self.newest_key().state)
    }

    /// Whether the Leader takes uploads that were encrypted to this key.
    pub fn admits_key(&self, id: u8) -> bool {
        self.keys.iter().any(|key| key.id == id && key.state != KeyState::Closed)
    }

    /// Whether control should be told that this key has decrypted a report at `now`. A use that is on record for a later
    /// time was dated by clocks that had stepped.
    pub fn wants_use_noted(&self, id: u8, now: Time) -> bool {
        let now = now.max(self.watermark.unwrap_or_default());
        let is_stale = |used: Time| used.0.abs_diff(now.0) >= NOTE_USE_EVERY_SECS;
        self.keys.iter().any(|key| key.id == id && key.usage.last_used.is_none_or(is_stale))
    }

    /// Whether another key can be made or imported.
    pub fn has_room_for_key(&self) -> bool {
        self.keys.len() < MAX_KEYS
    }

    /// Whether the schedule calls for a new key. It never does in format version 1, which would close the old one.
    pub fn is_rotation_due(&self, now: Time) -> bool {
        self.rotation_period().is_some_and(|secs| self.newest_key().has_lasted(secs, now))
    }

    /// Whether the schedule needs a new key to count from, since the advertised one is dated well after the `latest` that the time
    /// can be. Clocks that were ahead gave it that date, so its age is unknown.
    pub fn is_schedule_ahead_of(&self, latest: Time) -> bool {
        // The next key is dated no earlier than the watermark.
        let latest = latest.max(self.watermark.unwrap_or_default());
        self.rotation_period().is_some() && self.newest_key().since > Some(latest.plus(DAY_SECS))
    }

    /// The schedule's period, if it may make a key now.
    fn rotation_period(&self) -> Option<u64> {
        let is_ready = self.newest_key().state == KeyState::Advertised && self.has_room_for_key();
        self.rotate_keys_every_secs.filter(|_| is_ready && self.format >= Format::V2)
    }
}

impl Founded {
    fn number_first_key(&mut self, NumberFirstKey(id): NumberFirstKey) {
        if self.metadata.watermark.is_none() && self.metadata.keys.len() == 1 {
            self.change_metadata().keys[0].id = id;
        }
    }

    fn rotate_key(&mut self, rotation: RotateKey) -> Result<(), Declined> {
        self.rotate_key_avoiding(RotateKeyAvoiding { rotation, lost: Vec::new() })
    }

    fn rotate_key_avoiding(&mut self, command: RotateKeyAvoiding) -> Result<(), Declined> {
        self.add_pending_keys(command, None)
    }

    fn rotate_key_pair(&mut self, RotateKeyPair { rotation, x_wing }: RotateKeyPair) -> Result<(), Declined> {
        self.add_pending_keys(rotation, Some(x_wing))
    }

    pub(in crate::control) fn add_pending_keys(
        &mut self,
        command: RotateKeyAvoiding,
        x_wing: Option<Secret>,
    ) -> Result<(), Declined> {
        let RotateKeyAvoiding { rotation: RotateKey { after, secret, now }, lost } = command;
        // An operator who asks for a new key may need it at once.
        if self.metadata.backups.key_awaits_backup {
            self.change_metadata().backups.key_awaits_backup = false;
        }
        let keys = &self.metadata.keys;
        let newest = self.metadata.newest_key();
        if newest.id != after || newest.state == KeyState::Pending {
            return Ok(());
        }
        self.check_room_for_key()?;
        let after = self.metadata.key_id_to_step_from(after, &secret);
        let ids =
            (1..=u8::MAX).map(|step| after.wrapping_add(step.wrapping_mul(self.metadata.key_id_step())));
        let mut free = ids.filter(|id| keys.iter().all(|key| key.id != *id) && !lost.contains(id));
        let secrets =
            x_wing.map(|secret| (KeyKind::XWing, secret)).into_iter().chain([(KeyKind::X25519, secret)]);
        let (state, since, usage) = (KeyState::Pending, Some(now), KeyUsage::default());
        let made =
            secrets.map(|(kind, secret)| Some(Key { id: free.next()?, secret, state, since, usage, kind }));
        let made: Vec<_> = made.collect::<Option<_>>().ok_or_else(|| Declined("no key ID is free".into()))?;
        self.cluster.key_holders.clear();
        self.change_metadata().keys.extend(made);
        Ok(())
    }

    fn check_room_for_key(&self) -> Result<(), Declined> {
        let is_full =
            || Declined(format!("the cluster holds {MAX_KEYS} keys, and reports may still need each"));
        self.metadata.has_room_for_key().then_some(()).ok_or_else(is_full)
    }

    /// The key with this ID, for a change that nodes must hear of.
    fn change_key(&mut self, id: u8) -> Result<&mut Key, Declined> {
        let key = self.change_metadata().keys.iter_mut().find(|key| key.id == id);
        key.ok_or_else(|| Declined(format!("no key has the ID {id}")))
    }

    fn note_key_use(&mut self, NoteKeyUse { ids }: NoteKeyUse) {
        if let Some(now) = self.metadata.watermark {
            let is_dated_later = |id: &u8| {
                self.metadata.keys.iter().any(|key| key.id == *id && key.usage.last_used > Some(now))
            };
            let ids = ids.into_iter().filter(|id| !is_dated_later(id)).collect();
            self.note_key_use_at(NoteKeyUseAt { ids, now });
        }
    }

    fn note_key_use_at(&mut self, NoteKeyUseAt { ids, now }: NoteKeyUseAt) {
        let used = Some(now).max(self.metadata.watermark);
        for id in ids {
            if self.metadata.wants_use_noted(id, now)
                && let Ok(key) = self.change_key(id)
            {
                key.usage.last_used = used;
            }
        }
    }

    fn close_key(&mut self, CloseKey { id, force, now }: CloseKey) -> Result<(), Declined> {
        let watermark = self.metadata.watermark.unwrap_or(now);
        let key = self.change_key(id)?;
        match key.state {
            KeyState::Pending | KeyState::Advertised => {
                return Err(Declined(format!(
                    "key {id} is not retired yet: run `splitsum key rotate` first"
                )));
            }
            KeyState::Retired if !force && !key.has_idled(IN_USE_WITHIN_SECS, watermark) => {
                return Err(Declined(format!(
                    "key {id} was advertised, imported or used in the last {} days, and clients that have it built \
                     in would lose every report: wait, or give --force",
                    IN_USE_WITHIN_SECS / DAY_SECS
                )));
            }
            KeyState::Retired => key.enter(KeyState::Closed, now.max(watermark)),
            KeyState::Closed => {}
        }
        key.usage.is_forced_shut |= force;
        Ok(())
    }

    fn reopen_key(&mut self, ReopenKey { id, now }: ReopenKey) -> Result<(), Declined> {
        self.change_key(id).map(|key| key.reopen(now))
    }

    /// Undoes the closings of format version 1, which did not ask whether a key was in use.
    pub(in crate::control) fn reopen_all_keys(&mut self) {
        if let Some(watermark) = self.metadata.watermark {
            self.change_metadata().keys.iter_mut().for_each(|key| key.reopen(watermark));
        }
    }

    fn import_key(&mut self, import: ImportKey) -> Result<(), Declined> {
        self.import(KeyKind::X25519, import)
    }

    fn import_x_wing_key(&mut self, ImportXWingKey(import): ImportXWingKey) -> Result<(), Declined> {
        self.import(KeyKind::XWing, import)
    }

    fn import(
        &mut self,
        kind: KeyKind,
        ImportKey { id, secret, replace, now }: ImportKey,
    ) -> Result<(), Declined> {
        self.require_starts()?;
        let usage = KeyUsage { is_imported: true, ..KeyUsage::default() };
        let has_tasks = !self.metadata.tasks.is_empty();
        let Ok(key) = self.change_key(id) else {
            self.check_room_for_key()?;
            let key = Key { id, secret, state: KeyState::Retired, since: Some(now), usage, kind };
            self.change_metadata().keys.insert(0, key);
            return Ok(());
        };
        // Under another key a stored report would decrypt differently, and its job would not be resent as it was.
        if (key.kind, key.secret.expose()) != (kind, secret.expose()) && (has_tasks || !replace) {
            let way_out = match has_tasks {
                true => {
                    "stored reports may need it: import into a cluster that has no task yet, or close that \
                         key and wait until it is deleted"
                }
                false => "no task uses it yet: give --replace if no client has it either",
            };
            return Err(Declined(format!("this cluster has another key with the ID {id}, and {way_out}")));
        }
        if key.kind != kind && matches!(key.state, KeyState::Pending | KeyState::Advertised) {
            return Err(Declined(format!(
                "this cluster's {} key has the ID {id}: run `splitsum key rotate` first",
                key.kind
            )));
        }
        (key.kind, key.secret) = (kind, secret);
        key.usage.is_imported = true;
        key.reopen(now);
        Ok(())
    }

    fn hold_key(&mut self, HoldKey { node, id, now }: HoldKey) {
        let newest = self.metadata.newest_key();
        if newest.id == id && newest.state == KeyState::Pending {
            let has_waited = self.metadata.format.has(Capability::KeyTimes)
                && newest.has_lasted(Key::WAIT_FOR_SILENT_SECS, now);
            self.cluster.key_holders.insert(node);
            if has_waited
                || self.metadata.members.keys().all(|member| self.cluster.key_holders.contains(member))
            {
                self.advertise_newest_key(now);
            }
        }
    }

    fn schedule_keys(&mut self, ScheduleKeys { every_secs }: ScheduleKeys) -> Result<(), Declined> {
        if every_secs.is_some_and(|secs| secs < Key::CACHE_SECS) {
            return Err(Declined("clients cache a key for a day, so a schedule cannot be shorter".into()));
        }
        self.change_metadata().rotate_keys_every_secs = every_secs;
        Ok(())
    }

    /// Moves keys on. Ages are judged by the watermark, so a clock that leaps ahead deletes nothing.
    pub(in crate::control) fn age_keys(&mut self, watermark: Time, now: Time) {
        let now = now.max(watermark);
        let newest = self.metadata.newest_key();
        if newest.state == KeyState::Pending && newest.has_lasted(Key::WAIT_FOR_SILENT_SECS, now) {
            self.advertise_newest_key(now);
        }
        let format = self.metadata.format;
        let tasks = self.metadata.tasks.clone();
        let keys = &mut self.change_metadata().keys;
        // Reports that reach the Helper under a closed key show that the Leader still takes such reports.
        let is_spent = |key: &Key| {
            Self::closed_key_lives_secs(&tasks, format).all(|needed_secs| match key.usage.is_forced_shut {
                true => key.has_lasted(needed_secs, watermark),
                false => key.has_idled(needed_secs, watermark),
            })
        };
        keys.retain(|key| !(key.state == KeyState::Closed && is_spent(key)));
        let mut retired = keys.iter().filter(|key| key.state == KeyState::Retired).count();
        for key in keys {
            key.since.get_or_insert(now);
            let is_due = match format {
                Format::V1 => key.has_lasted(2 * Key::CACHE_SECS, watermark),
                _ => {
                    retired > MANY_RETIRED_KEYS
                        && !key.usage.is_imported
                        && key.has_idled(ABANDONED_AFTER_SECS, watermark)
                }
            };
            if key.state == KeyState::Retired && is_due {
                key.enter(KeyState::Closed, now);
                retired -= 1;
            }
        }
    }

    /// How long after a key's last upload some job or bucket may still need it, task by task.
    fn closed_key_lives_secs(tasks: &crate::control::Tasks, format: Format) -> impl Iterator<Item = u64> {
        let lives = tasks.values().map(move |record| {
            let TaskSettings { task, max_report_age_secs, expire_after_secs, .. } = &record.settings;
            // A job can span buckets. The report may join one for as long as its ID is remembered, and that job lasts
            // until its newest bucket expires.
            let until_in_job = match format {
                Format::V1 => 0,
                _ => {
                    max_report_age_secs.saturating_add(task.time_precision_secs + TaskSettings::ID_GRACE_SECS)
                }
            };
            expire_after_secs.saturating_add(task.time_precision_secs).saturating_add(until_in_job)
        });
        // The day covers timestamps from the near future, and nodes that hear late of the closing.
        lives.chain([0]).map(|secs| secs.saturating_add(DAY_SECS))
    }

    fn advertise_newest_key(&mut self, now: Time) {
        if self.metadata.backups.key_awaits_backup {
            return;
        }
        for key in &mut self.change_metadata().keys {
            match key.state {
                KeyState::Pending => key.enter(KeyState::Advertised, now),
                KeyState::Advertised => key.enter(KeyState::Retired, now),
                KeyState::Retired | KeyState::Closed => {}
            }
        }
    }
}
