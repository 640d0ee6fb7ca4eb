//! The [selected batches](super::selection) that have been collected or have ended, which control keeps in its [archive](crate::archive) from
//! format 9 on. So neither its memory nor the work for a new batch grows with them.
//!
//! Each is a row under its number, and an empty one under the hash of each of its names: its ID, and its collector's key.

use dap::{BatchNumber, Role, selected::Query};

use super::selection::{Selected, Selection};
use crate::{
    Capability, TaskKey,
    archive::{Key, Kind},
    control::{ClusterMetadata, Collection},
};

/// The most batches that one entry moves. An upgrade or a restore can leave millions.
const MOVED_AT_ONCE: usize = 1000;

/// A Leader or a collector may have chosen the name, so no part of it is fit to stand for it.
fn place_of(name: &[u8]) -> u64 {
    u64::from_le_bytes(*blake3::hash(name).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

impl Collection {
    /// The batch with this number.
    pub(super) fn selected(&self, task: TaskKey, number: BatchNumber) -> Option<Selected> {
        let (&latest, _) = self.selections.get(&task)?.batches.last_key_value()?;
        let past = || self.past_batches(task, number).next().filter(|it| it.0 == number).map(|it| it.1);
        self.selections[&task].batches.get(&number).cloned().or_else(|| (number < latest).then(past)?)
    }

    /// The batch that has this ID, or that has been given to this key.
    pub(super) fn batch_named(&self, task: TaskKey, query: &Query) -> Option<(BatchNumber, Selected)> {
        let is_named = |batch: &Selected| match query {
            Query::Next(key) => batch.key.as_ref() == Some(key),
            Query::Again(id) => batch.id == *id,
        };
        if let Some((&number, batch)) = self.selections.get(&task)?.batches.iter().rfind(|it| is_named(it.1))
        {
            return Some((number, batch.clone()));
        }
        let at = match query {
            Query::Next(key) => place_of(key),
            Query::Again(id) => place_of(&id.0),
        };
        let numbers = self.archive.rows(Key::range(task, Kind::SelectedName, at..=at));
        let numbers = numbers.map(|(key, _)| BatchNumber(key.stamp as u32));
        numbers.filter_map(|number| Some((number, self.selected(task, number)?))).find(|it| is_named(&it.1))
    }

    /// The archive's batches from this number on, in order.
    pub(super) fn past_batches(
        &self,
        task: TaskKey,
        from: BatchNumber,
    ) -> impl Iterator<Item = (BatchNumber, Selected)> {
        let rows = self.archive.read_from(task, Kind::Selected, from.0.into());
        rows.map(|(number, batch)| (BatchNumber(number as u32), batch))
    }

    /// All of a task's batches, in no order.
    pub(super) fn all_batches(&self, task: TaskKey) -> impl Iterator<Item = (BatchNumber, Selected)> {
        // Most tasks have none, and must not wait for the disk.
        self.selections.get(&task).into_iter().flat_map(move |selection| {
            let held = selection.batches.iter().map(|(&number, batch)| (number, batch.clone()));
            self.past_batches(task, BatchNumber(0)).chain(held)
        })
    }

    /// Moves the batches there that will not change again, but for the latest.
    pub(super) fn archive_final_batches(&mut self, metadata: &ClusterMetadata, task: TaskKey) -> Option<()> {
        let record = metadata.tasks.get(&task).filter(|_| metadata.format.has(Capability::Format9))?;
        let Selection { batches, filling, .. } = self.selections.get_mut(&task)?;
        let (&latest, _) = batches.last_key_value()?;
        let is_final = |number: &BatchNumber, batch: &mut Selected| {
            let is_named = batch.key.is_some() || metadata.identity.role == Role::Helper;
            // Only the key with its own number can still get a batch that has ended, and that needs no record.
            let is_over = match record.closed.any_collected(number.interval()) {
                true => is_named,
                false => batch.has_ended(record),
            };
            is_over && filling.as_ref().is_none_or(|it| it.batch != *number)
        };
        for (number, batch) in batches.extract_if(..latest, is_final).take(MOVED_AT_ONCE) {
            self.archive.put(Key { task, kind: Kind::Selected, at: number.0.into(), stamp: 0 }, &batch);
            for name in batch.key.as_deref().into_iter().chain([&batch.id.0[..]]) {
                let key = Key { task, kind: Kind::SelectedName, at: place_of(name), stamp: number.0.into() };
                self.archive.put(key, &());
            }
        }
        Some(())
    }

    /// Makes this copy what a backup's snapshot holds: no rows of the archive, and so all of the selected batches.
    pub(in crate::control) fn prepare_backup(&mut self) {
        for (&task, selection) in &mut self.selections {
            let past = self.archive.read_from(task, Kind::Selected, 0);
            selection.batches.extend(past.map(|(number, batch)| (BatchNumber(number as u32), batch)));
        }
        self.archive.loose.clear();
    }
}
