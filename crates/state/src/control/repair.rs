//! Correcting a task's parameters, which otherwise never change.

use dap::{Role, Vdaf};
use serde::{Deserialize, Serialize};

use super::{Bearer, Declined, Founded, TaskRecord, TaskSettings};
use crate::{Closed, TaskKey, message::requests};

requests! {
    since V2;
    120: Command RepairTask => Result<(), Declined>;
}

/// Replaces the parameters and the Helper link of the task that has this ID. Its tokens stay.
///
/// The proposer must have seen that the task has aggregated nothing, and that no job of it may have been counted.
#[derive(Debug, Serialize, Deserialize)]
pub struct RepairTask(pub TaskSettings);

impl TaskSettings {
    /// Whether both would decrypt, verify, bucket and release reports alike.
    pub fn has_same_parameters(&self, other: &Self) -> bool {
        self.task == other.task
            && self.collector == other.collector
            && self.verify_key.expose() == other.verify_key.expose()
    }

    /// Whether buckets and sums that were made under one can be used under the other.
    fn has_same_aggregates(&self, other: &Self) -> bool {
        let is_same_sum = match (self.task.vdaf, other.task.vdaf) {
            (Vdaf::Count, Vdaf::Count) | (Vdaf::Sum { .. }, Vdaf::Sum { .. }) => true,
            (Vdaf::SumVec { length, .. }, Vdaf::SumVec { length: other, .. })
            | (Vdaf::Histogram { length, .. }, Vdaf::Histogram { length: other, .. })
            | (Vdaf::Multihot { length, .. }, Vdaf::Multihot { length: other, .. }) => length == other,
            _ => false,
        };
        is_same_sum && self.task.time_precision_secs == other.task.time_precision_secs
    }

    fn check_repair(&self, new: &Self, role: Role) -> Result<(), &'static str> {
        new.check(role)?;
        new.task.check_id()?;
        let ages = |settings: &Self| [settings.max_report_age_secs, settings.expire_after_secs];
        if new.task.draft != self.task.draft || ages(new) != ages(self) {
            Err("dap, max_report_age and expire_after cannot be repaired")
        } else if role == Role::Helper && new.verify_key.expose() != self.verify_key.expose() {
            // Prio3 is private only if the key was fixed before its chooser saw the reports.
            Err("a Helper's verify_key never changes, since the Leader has seen reports: repair the Leader's")
        } else if role == Role::Leader && !self.has_same_aggregates(new) {
            Err(
                "the Leader has filed its reports by time_precision and by the vdaf's type and length, so those \
                 cannot be repaired here: repair the Helper's, or add a new task",
            )
        } else {
            Ok(())
        }
    }
}

impl Founded {
    pub(super) fn repair_task(&mut self, RepairTask(new): RepairTask) -> Result<(), Declined> {
        let tasks = &self.metadata.tasks;
        let found = tasks.iter().find(|(_, record)| record.settings.task.id == new.task.id);
        let (&key, old) = found.ok_or_else(|| Declined("no task has that ID".into()))?;
        old.settings
            .check_repair(&new, self.metadata.identity.role)
            .map_err(|cause| Declined(cause.into()))?;
        if tasks.iter().any(|(&other, record)| other != key && record.settings.task.name == new.task.name) {
            return Err(Declined("another task has that name".into()));
        }
        let settings = TaskSettings { tokens: old.settings.tokens.clone(), ..new };
        let keeps_aggregates = old.settings.has_same_aggregates(&settings);
        let record = TaskRecord { settings, ..old.clone() };
        if keeps_aggregates {
            self.change_metadata().tasks.insert(key, record);
        } else {
            self.start_afresh(key, record);
        }
        Ok(())
    }

    /// Moves a Helper's task to a new key, so that nothing that its shards hold under the old one is used again.
    fn start_afresh(&mut self, old_key: TaskKey, record: TaskRecord) {
        let key = self.next_task_key();
        let mut closed = Closed::default();
        closed.expire_before(record.settings.expired_before(self.metadata.watermark.unwrap_or_default()));
        let tasks = &mut self.change_metadata().tasks;
        tasks.remove(&old_key);
        tasks.insert(key, TaskRecord { closed, ..record });
        let lapsing =
            Vec::from_iter(self.lapsing.extract_if(.., |(bearer, _), _| *bearer == Bearer::Task(old_key)));
        self.lapsing
            .extend(lapsing.into_iter().map(|((_, token), until)| ((Bearer::Task(key), token), until)));
    }
}
