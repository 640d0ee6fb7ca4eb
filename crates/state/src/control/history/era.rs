//! Eras, which keep a control group that has gone back in time from using a number twice.
//!
//! `splitsum recover` can make control go on from a replica that lacks its last entries. Other groups and nodes still
//! hold what those entries did: sums under a task's key, replicas under a group's ID, and later versions of the
//! metadata and of each task's closed buckets. So each recovery begins an *era*, in which all of these count on from beyond any that came before.
//!
//! Old copies of the disks do the same, if control's are older than another group's. Nothing announces that, so the other groups
//! and nodes are asked for their highest numbers before a new one is given out. Those are skipped within the era, since a new one
//! would excuse the loss to the partners that have yet to expose it.

use dap::Time;
use serde::{Deserialize, Serialize};

use crate::control::{ClusterMetadata, Declined, Founded, PartnerKey};
use crate::{Capability, GroupId, TaskKey, message::requests};

/// A version of the metadata is its era, followed by this many bits of an index in control's log.
const INDEX_BITS: u32 = 40;
/// How far apart the first task keys of two eras are. That leaves room for a thousand eras.
const TASKS_PER_ERA: u32 = 4_000_000;
/// The same for their first serial numbers of groups and, before format 6, for their task keys.
const NUMBERS_PER_ERA: u32 = 100_000;
/// The fewest task keys that format 7 skips after an old copy. The time adds up to as many, so that two restores of one copy differ.
const KEYS_PER_COPY: u32 = 50_000;
/// A skip takes at most one part in this many of the keys that the era has left.
const SKIPS_THAT_FIT: u32 = 16;
/// More revisions than a task's closed buckets get in a second, over any length of time.
const REVISIONS_A_SECOND: u64 = 128;
/// How much longer the step between two HPKE keys' IDs is in each era.
const KEY_ID_STEP_PER_ERA: u8 = 22;

requests! {
    V5 Command BeginEra => ();
    V8 Command SkipNumbers => ();
}

handlers! { commands: skip_numbers_in_use, begin_era; }

/// Says how often control has been recovered. Nothing changes unless that is more often than it knew.
#[derive(Debug, Serialize, Deserialize)]
pub struct BeginEra(pub u16);

/// Tells control of the highest numbers that other groups and nodes hold.
///
/// One that it has not given out shows that its disks are old copies. Unless it knows of an old copy already, every task then stops
/// until its operator lets it go on, as when a partner shows that.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SkipNumbers {
    /// The last task of this era that a lane or a shard holds anything of.
    pub task: Option<TaskKey>,
    /// The last group that a node has a replica of.
    pub group: Option<GroupId>,
    /// The latest that cluster time may be.
    pub now: Time,
}

/// The era of a [version](ClusterMetadata::version), and its index in control's log.
pub fn split_version(version: u64) -> (u16, u64) {
    ((version >> INDEX_BITS) as u16, version % (1 << INDEX_BITS))
}

impl ClusterMetadata {
    /// How often control is known to have been recovered.
    pub fn era(&self) -> u16 {
        split_version(self.version).0
    }

    /// Whether control has been recovered or restored, or has gone on from an old copy.
    pub fn has_gone_back(&self) -> bool {
        self.era() > 0 || self.copy_noticed_at.is_some()
    }

    /// The version of a change that the entry at `index` makes.
    pub(in crate::control) fn version_at(&self, index: u64) -> u64 {
        u64::from(self.era()) << INDEX_BITS | index
    }

    /// How far apart the IDs of HPKE keys are. Clients may hold a key that control has forgotten, and learn that only if
    /// its ID is unknown. IDs are too few to skip, so each era steps through them differently, and by an odd number.
    pub(in crate::control) fn key_id_step(&self) -> u8 {
        (self.era() as u8).wrapping_mul(KEY_ID_STEP_PER_ERA) | 1
    }

    /// The ID that a new key's follows: the `newest` key's, unless control may have forgotten keys without knowing how often.
    /// It is then drawn from the new key's `secret`, so that two restores of one backup or copy differ.
    pub(in crate::control) fn key_id_to_step_from(&self, newest: u8, secret: &dap::Secret) -> u8 {
        let drawn = blake3::derive_key("splitsum key ID", secret.expose())[0];
        let is_copy = self.copy_noticed_at.is_some()
            || self.format.has(Capability::LossesByTask) && self.exposing_partners().next().is_some();
        if is_copy {
            // The forgotten keys came just after the newest, so this is among the half of all IDs that lie farthest from it.
            newest.wrapping_add((64 + drawn / 2).wrapping_mul(self.key_id_step()))
        } else if self.losses.restored.is_some() {
            drawn
        } else {
            newest
        }
    }

    /// The last key that a task of this era can get.
    pub fn last_task_key_of_era(&self) -> TaskKey {
        TaskKey((u32::from(self.era()) + 1).saturating_mul(TASKS_PER_ERA))
    }

    /// Whether control might give one of these numbers out again.
    pub fn may_reuse(&self, SkipNumbers { task, group, .. }: SkipNumbers) -> bool {
        self.next_task_key().is_ok_and(|next| Some(next) <= task)
            || group.is_some_and(|group| !self.placement.has_numbered(group))
    }

    /// The key for a new task. It lies below the first of the next era, so not even a recovery brings it back.
    pub(in crate::control) fn next_task_key(&self) -> Result<TaskKey, Declined> {
        let last = self.tasks.last_key_used().max(self.last_forgotten_task).map_or(0, |key| key.0);
        if !self.format.has(Capability::TaskTable) {
            return Ok(TaskKey(last.max(first_number(self.era())) + 1));
        }
        key_after(last, self.era()).ok_or_else(|| {
            Declined(format!("the cluster has had the most tasks that it can number: {TASKS_PER_ERA} since it was last recovered"))
        })
    }
}

fn key_after(last: u32, era: u16) -> Option<TaskKey> {
    let end = (u32::from(era) + 1).checked_mul(TASKS_PER_ERA)?;
    (last < end).then(|| TaskKey(last.max(end - TASKS_PER_ERA) + 1))
}

/// The last key to skip, after a copy that knew of those up to `last`.
fn last_skipped(last: Option<TaskKey>, noticed_at: Time, era: u16) -> u32 {
    let start = u32::from(era).saturating_mul(TASKS_PER_ERA);
    let last = last.map_or(0, |key| key.0).max(start);
    let skip = KEYS_PER_COPY + (noticed_at.0 % 1000) as u32 * (KEYS_PER_COPY / 1000);
    last + skip.min(start.saturating_add(TASKS_PER_ERA).saturating_sub(last) / SKIPS_THAT_FIT)
}

fn first_number(era: u16) -> u32 {
    u32::from(era).saturating_mul(NUMBERS_PER_ERA)
}

impl Founded {
    /// The [next key](ClusterMetadata::next_task_key). Format 7 has no [`SkipNumbers`], so its entries skip keys by the time.
    pub(in crate::control) fn new_task_key(&self, partner: Option<PartnerKey>) -> Result<TaskKey, Declined> {
        let next = self.metadata.next_task_key()?;
        if self.metadata.format.has(Capability::Format8) {
            return Ok(next);
        }
        let skipped =
            self.known_copies(partner).map(|(last, at)| last_skipped(last, at, self.metadata.era()));
        Ok(skipped.map(|last| TaskKey(last + 1)).fold(next, Ord::max))
    }

    fn skip_numbers_in_use(&mut self, in_use: SkipNumbers) {
        if !self.metadata.may_reuse(in_use) {
            return;
        }
        let metadata = self.change_metadata();
        metadata.last_forgotten_task = metadata.last_forgotten_task.max(in_use.task);
        in_use.group.inspect(|group| metadata.placement.skip_serials_below(group.next_serial()));
        // From format 9, a partner's word counts only once it is proven.
        let is_shown =
            !metadata.format.has(Capability::Format9) && metadata.exposing_partners().next().is_some();
        if !is_shown && metadata.copy_noticed_at.is_none() {
            let now = self.no_earlier_than_watermark(in_use.now);
            self.notice_copy(now);
            for task in Vec::from_iter(self.metadata.tasks.keys().copied()) {
                self.stop_for_copy(task, now);
            }
        }
    }

    /// Makes each task's closed buckets newer than any that a group got before an old copy was `noticed_at`.
    pub(super) fn outrun_revisions(&mut self, noticed_at: Time) {
        let least = noticed_at.0.saturating_mul(REVISIONS_A_SECOND).min(1 << (INDEX_BITS - 1));
        self.change_metadata().tasks.change_all(|task| {
            task.closed.skip_revisions(least.saturating_sub(split_version(task.closed.revision()).1));
        });
    }

    pub(in crate::control) fn begin_era(&mut self, BeginEra(era): BeginEra) {
        if era > self.metadata.era() {
            let steps = u64::from(era - self.metadata.era()) << INDEX_BITS;
            self.metadata.tasks.skip_revisions_to(u64::from(era) << INDEX_BITS);
            self.metadata.tasks.change_all(|task| task.closed.skip_revisions(steps));
            self.metadata.version = u64::from(era) << INDEX_BITS;
            self.await_partners_times();
            self.change_metadata().placement.skip_serials_below(first_number(era).into());
            if self.metadata.format.has(Capability::EarlyEpochs) {
                let lanes = self.metadata.placement.lanes().count();
                self.history.timelines.own.begin_era(era, lanes, &mut self.history.early_epochs);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_key_of_an_era_comes_again_in_the_next_however_much_was_forgotten() {
        let keys = std::iter::successors(key_after(0, 0), |key| key_after(key.0, 0));
        assert_eq!(keys.last(), Some(TaskKey(TASKS_PER_ERA)));
        for remembered in [0, 100_001, TASKS_PER_ERA] {
            assert_eq!(key_after(remembered, 1), Some(TaskKey(TASKS_PER_ERA + 1)));
        }
        assert_eq!(key_after(0, u16::MAX), None);
    }

    #[test]
    fn old_copies_skip_keys_by_their_time_and_leave_the_era_some() {
        let after = |last, secs| last_skipped(Some(TaskKey(last)), Time(secs), 1);
        assert!(after(7, 0) >= TASKS_PER_ERA + KEYS_PER_COPY && after(7, 60) != after(7, 0));
        assert!(key_after((0..100).fold(7, after), 1).is_some());
    }
}
