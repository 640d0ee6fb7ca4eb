//! Deleting tasks.
//!
//! A task's record, secrets, jobs and results go. A [`DeletedTask`] stays for good, and so do the edges and counts of the batches
//! that it has released. If its ID came back, those could be released again, so no task enters control with that ID.
//!
//! Each lane and shard is [told](crate::Closed::of_deleted_task), and tells a recovered control that has forgotten.

use std::ops::RangeInclusive;

use dap::{Epsilon, HpkeConfig, Shape, Task, TaskId};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use serde_with::As;

use crate::control::{Bearer, ClusterMetadata, Founded, Indexes, PartnerKey, Table, TaskRecord};
use crate::{TaskKey, format::StoredLayout, message::requests};

requests! {
    V6 Command DeleteTasks => ();
}

handlers! { commands: delete_tasks; }

/// Deletes those of these tasks that exist, whatever they hold.
#[derive(Debug, Serialize, Deserialize)]
pub struct DeleteTasks(pub Vec<TaskKey>);

/// What is needed to show a task's counts and releases.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaskLabel {
    /// Its ID.
    pub id: TaskId,
    /// Its name.
    pub name: String,
    /// Its [owner](TaskRecord::owner).
    pub partner: PartnerKey,
    /// That partner's name, or else its URL.
    pub partner_title: String,
    /// The length of its buckets.
    pub time_precision_secs: u64,
    /// The size of each of its reports.
    pub report_bytes: u64,
    /// That of its noise, if it has any.
    pub epsilon: Option<Epsilon>,
    /// Its collector's latest public key.
    #[serde(with = "As::<StoredLayout>")]
    pub collector: HpkeConfig,
}

/// What stays of a task.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeletedTask {
    /// What it was.
    pub label: TaskLabel,
    /// The [revision](Table::revision) that its removal gave the table of tasks.
    revision: u64,
    parameters: ParametersHash,
}

type ParametersHash = [u8; 16];

fn hash_parameters(task: &Task) -> ParametersHash {
    let hash = blake3::hash(&crate::format::append(&task.name, task.hashed_parameters()));
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// Every task that has been deleted, by the key that it had.
pub type DeletedTasks = Table<TaskKey, DeletedTask, DeletedIndexes>;

/// The indexes of [`DeletedTasks`]. No row of those ever changes.
#[derive(Clone, Default)]
pub struct DeletedIndexes {
    by_id: OrdMap<TaskId, TaskKey>,
    /// By partner, and then by [`DeletedTask::revision`].
    by_partner: OrdMap<(PartnerKey, u64), TaskKey>,
    parameters: OrdSet<(PartnerKey, ParametersHash)>,
}

impl Indexes<TaskKey, DeletedTask> for DeletedIndexes {
    fn update(&mut self, key: TaskKey, _: Option<(u64, &DeletedTask)>, new: Option<(u64, &DeletedTask)>) {
        let Some((_, DeletedTask { label, revision, parameters })) = new else { return };
        self.by_id.insert(label.id, key);
        self.by_partner.insert((label.partner, *revision), key);
        self.parameters.insert((label.partner, *parameters));
    }
}

impl DeletedTasks {
    /// The one that had this ID.
    pub fn with_id(&self, id: &TaskId) -> Option<&TaskLabel> {
        self.indexes().by_id.get(id).map(|key| &self[key].label)
    }

    /// Whether any had one of these IDs.
    pub fn has_any_of(&self, ids: RangeInclusive<TaskId>) -> bool {
        self.indexes().by_id.range(ids).next().is_some()
    }

    /// The IDs of a partner's that were deleted after this revision of the tasks, each with its own, in the order of those.
    pub fn of_partner_since(
        &self,
        partner: PartnerKey,
        revision: u64,
    ) -> impl DoubleEndedIterator<Item = (u64, TaskId)> {
        let keys =
            self.indexes().by_partner.range((partner, revision.saturating_add(1))..=(partner, u64::MAX));
        keys.map(|(&(_, revision), key)| (revision, self[key].label.id))
    }

    /// Whether one of a partner's had this name and these parameters, and so the ID that an agreement would give `task`.
    pub(super) fn has_had(&self, partner: PartnerKey, task: &Task) -> bool {
        self.indexes().parameters.contains(&(partner, hash_parameters(task)))
    }
}

impl ClusterMetadata {
    /// The key and the partner of each task from `first` on, deleted or not, in order.
    pub fn tasks_ever_from(&self, first: TaskKey) -> impl Iterator<Item = (TaskKey, PartnerKey)> {
        let held = self.tasks.range(first..).map(|(&key, it)| (key, it.owner()));
        itertools::merge(held, self.deleted.range(first..).map(|(&key, it)| (key, it.label.partner)))
    }

    /// The label of a task, even if that has been deleted.
    pub fn label_of(&self, key: TaskKey) -> Option<TaskLabel> {
        let Some(record @ TaskRecord { settings, .. }) = self.tasks.get(&key) else {
            return self.deleted.get(&key).map(|it| it.label.clone());
        };
        let task = &settings.task;
        Some(TaskLabel {
            id: task.id,
            name: task.name.clone(),
            partner: record.owner(),
            partner_title: self.partner_title(record),
            epsilon: task.options.privacy.map(|privacy| privacy.epsilon),
            collector: settings.collector.clone(),
            time_precision_secs: task.time_precision_secs,
            report_bytes: Shape::new(task.draft, &task.vdaf).map_or(0, |shape| shape.report_bytes() as u64),
        })
    }
}

impl Founded {
    fn delete_tasks(&mut self, DeleteTasks(tasks): DeleteTasks) {
        tasks.into_iter().for_each(|task| _ = self.delete_task(task));
    }

    fn delete_task(&mut self, task: TaskKey) -> Option<()> {
        let label = self.metadata.label_of(task)?;
        let TaskRecord { settings, partner, .. } = self.metadata.tasks.remove(&task)?;
        let (revision, parameters) = (self.metadata.tasks.revision(), hash_parameters(&settings.task));
        self.change_metadata().deleted.insert(task, DeletedTask { label, revision, parameters });
        self.accept_restore_if_taskless(partner);
        if self.metadata.partners[&partner].name.is_none() {
            self.remove_partner(partner, Bearer::Task(task));
        }
        self.move_tokens(task, None);
        self.metadata.successions.remove(&task);
        self.metadata.ownerships.forget_task(task);
        self.metadata.added_before.remove(&task);
        self.catalog.own_reports.remove(&task);
        self.catalog.last_pause_orders.remove(&task);
        self.history.forget_task(task);
        self.collection.forget_task(task);
        Some(())
    }
}
