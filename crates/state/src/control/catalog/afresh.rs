//! A Helper's task under a new key, after a [repair](super::repair) that makes its shards' sums or IDs unusable.
//!
//! The task keeps its ID, so it keeps its past too: which Leaders own it, and which buckets it has given up.

use std::collections::BTreeMap;

use dap::{Interval, Time};

use super::start::edge_from;
use crate::control::{Founded, PartnerKey, TaskRecord};
use crate::{Capability, Closed, PartialResets, TaskKey};

/// Moves a task's entry to its new key, and returns it.
pub(in crate::control) fn rekey<T>(
    map: &mut BTreeMap<TaskKey, T>,
    old: TaskKey,
    new: TaskKey,
) -> Option<&mut T> {
    let value = map.remove(&old)?;
    Some(map.entry(new).or_insert(value))
}

impl TaskRecord {
    /// Takes over the buckets that were closed or lost in the `old` record, which may have had another time precision. Only those
    /// that had merely grown too old by the `watermark` open again, since the old ages may have been the mistake.
    fn inherit_buckets(&mut self, old: &Self, watermark: Time) {
        let (from, to) = (&old.settings.task, &self.settings.task);
        let round_up = |edge| to.bucket_of(edge_from(to, from.start_of(edge)));
        let first = self.closed.expired_before();
        let convert = |lost: Interval| {
            let start = to.bucket_of(from.start_of(lost.start)).min(first);
            Interval { start, end: round_up(lost.end) }
        };
        let restores = &mut self.handshake.restores;
        restores.lost = restores.lost.map(convert);
        restores.past.forgotten = restores.past.forgotten.map(|(blank, lost)| (blank, convert(lost)));
        let given_up =
            Some(old.closed.expired_before()).filter(|&it| it > old.settings.expired_before(watermark));
        self.closed
            .expire_before(given_up.map(round_up).max(restores.lost.map(|it| it.end)).unwrap_or(first));
    }
}

impl Founded {
    /// Moves a Helper's task to a new key, so that nothing that its shards hold under the old one is used again.
    pub(super) fn start_afresh(&mut self, old_key: TaskKey, key: TaskKey, mut record: TaskRecord) {
        // A replica that loads a checkpoint of format 5 numbers the partner by the new key, so all must.
        if !self.metadata.format.has(Capability::Partners) {
            let partner = self.metadata.partners.remove(&record.partner).expect("each task has a partner");
            record.partner = PartnerKey::made_for(key);
            self.metadata.partners.insert(record.partner, partner);
        }
        if self.metadata.has_settled(old_key) && self.metadata.format.has(Capability::ExactBackups) {
            self.metadata.settled_anew.insert(key);
        }
        record.closed = Closed::default();
        let watermark = self.metadata.watermark.unwrap_or_default();
        record.closed.expire_before(record.settings.expired_before(watermark));
        let old = self.change_metadata().tasks.remove(&old_key).expect("the task is being repaired");
        let keeps_past = self.metadata.format.has(Capability::Format9);
        if keeps_past {
            record.inherit_buckets(&old, watermark);
        }
        self.metadata.tasks.insert(key, record);
        self.move_tokens(old_key, Some(key));
        rekey(&mut self.catalog.last_pause_orders, old_key, key);
        if keeps_past {
            rekey(&mut self.metadata.added_before, old_key, key);
            self.history.rekey_task(old_key, key);
            if let Some(succession) = rekey(&mut self.metadata.successions, old_key, key) {
                // They are numbered by the old key's resets.
                succession.resets = PartialResets::default();
            }
            self.rekey_ownerships(old_key, key);
        }
    }
}
