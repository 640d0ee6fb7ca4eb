//! Eras, which keep a control group that has gone back in time from using a number twice.
//!
//! `splitsum recover` can make control go on from a replica that lacks its last entries. Other groups and nodes still
//! hold what those entries did: sums under a task's key, replicas under a group's ID, and later versions of the
//! metadata and of each task's closed buckets. So each recovery begins an *era*, in which all of these count on from beyond any that came before.

use serde::{Deserialize, Serialize};

use super::{ClusterMetadata, Declined, Founded};
use crate::{Capability, TaskKey, message::requests};

/// A version of the metadata is its era, followed by this many bits of an index in control's log.
const INDEX_BITS: u32 = 40;
/// How far apart the first task keys of two eras are. That leaves room for a thousand eras.
const TASKS_PER_ERA: u32 = 4_000_000;
/// The same for their first serial numbers of groups and, before format 6, for their task keys.
const NUMBERS_PER_ERA: u32 = 100_000;
/// How much longer the step between two HPKE keys' IDs is in each era.
const KEY_ID_STEP_PER_ERA: u8 = 22;

requests! {
    since V5;
    Command BeginEra => ();
}

handlers! {
    begin_era,
}

/// Says how often control has been recovered. Nothing changes unless that is more often than it knew.
#[derive(Debug, Serialize, Deserialize)]
pub struct BeginEra(pub u16);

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
        self.era() > 0 || self.added.copy_noticed_at.is_some()
    }

    /// The version of a change that the entry at `index` makes.
    pub(super) fn version_at(&self, index: u64) -> u64 {
        u64::from(self.era()) << INDEX_BITS | index
    }

    /// How far apart the IDs of HPKE keys are. Clients may hold a key that control has forgotten, and learn that only if
    /// its ID is unknown. IDs are too few to skip, so each era steps through them differently, and by an odd number.
    pub(super) fn key_id_step(&self) -> u8 {
        (self.era() as u8).wrapping_mul(KEY_ID_STEP_PER_ERA) | 1
    }

    /// The ID that a new key's follows: the `newest` key's, unless control may have forgotten keys without knowing how often.
    /// It is then drawn from the new key's `secret`, so that two restores of one backup or copy differ.
    pub(super) fn key_id_to_step_from(&self, newest: u8, secret: &dap::Secret) -> u8 {
        let drawn = blake3::derive_key("splitsum key ID", secret.expose())[0];
        let is_copy = self.added.copy_noticed_at.is_some()
            || self.format.has(Capability::LossesByTask)
                && self.partners.values().any(|partner| partner.showed_restore_at.is_some());
        if is_copy {
            // The forgotten keys came just after the newest, so this is among the half of all IDs that lie farthest from it.
            newest.wrapping_add((64 + drawn / 2).wrapping_mul(self.key_id_step()))
        } else if self.losses.restored.is_some() {
            drawn
        } else {
            newest
        }
    }

    /// The key for a new task. It lies below the first of the next era, so not even a recovery brings it back.
    pub(super) fn next_task_key(&self) -> Result<TaskKey, Declined> {
        let last = self.tasks.last_key_used().map_or(0, |key| key.0);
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

fn first_number(era: u16) -> u32 {
    u32::from(era).saturating_mul(NUMBERS_PER_ERA)
}

impl Founded {
    pub(super) fn begin_era(&mut self, BeginEra(era): BeginEra) {
        if era > self.metadata.era() {
            let steps = u64::from(era - self.metadata.era()) << INDEX_BITS;
            self.metadata.tasks.skip_revisions_to(u64::from(era) << INDEX_BITS);
            self.metadata.tasks.change_all(|task| task.closed.skip_revisions(steps));
            self.metadata.version = u64::from(era) << INDEX_BITS;
            self.change_metadata().placement.skip_serials_below(first_number(era).into());
            if self.metadata.format.has(Capability::EarlyEpochs) {
                let lanes = self.metadata.placement.lanes().count();
                self.timelines.own.begin_era(era, lanes, &mut self.added.early_epochs);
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
}
