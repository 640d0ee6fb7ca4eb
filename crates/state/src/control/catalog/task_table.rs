//! The table of tasks, and the ways to find one without a search.

use std::{ops::RangeInclusive, sync::Arc};

use dap::{Role, SliceName, TaskId};
use imbl::{OrdMap, OrdSet};

use crate::TaskKey;
use crate::control::{
    PartnerKey, Slices, TaskRecord,
    table::{Indexes, Table},
};

/// Every task's record.
pub type Tasks = Table<TaskKey, TaskRecord, TaskIndexes>;

/// The indexes of [`Tasks`].
#[derive(Clone, Default)]
pub struct TaskIndexes {
    by_id: OrdMap<TaskId, TaskKey>,
    by_name: OrdSet<(Arc<str>, TaskKey)>,
    /// By partner, and then by revision.
    by_partner: OrdMap<(PartnerKey, u64), TaskKey>,
    by_group: OrdSet<(PartnerKey, TaskKey)>,
    /// How many tasks have each pair of the Leader's and the Helper's URLs.
    urls: OrdMap<[Arc<str>; 2], usize>,
    /// By their partner, and the name and version that they share.
    slices: OrdMap<(PartnerKey, String), Slices>,
}

impl TaskIndexes {
    fn count_slice(&mut self, record: &TaskRecord, change: fn(Slices, Slices) -> Slices) {
        let (settings, name) = (&record.settings, SliceName::of(&record.settings.task.name));
        if name.is_slice() && settings.task.check().is_ok() {
            let key = (record.partner, name.whole());
            let before = self.slices.remove(&key).unwrap_or_default();
            let after = change(before, Slices::of(1, &settings.task, settings.max_report_age_secs));
            self.slices.extend((after.count > 0).then_some((key, after)));
        }
    }
}

impl Indexes<TaskKey, TaskRecord> for TaskIndexes {
    fn update(&mut self, key: TaskKey, old: Option<(u64, &TaskRecord)>, new: Option<(u64, &TaskRecord)>) {
        if let Some((revision, record)) = old {
            self.by_partner.remove(&(record.partner, revision));
            record.group.and_then(|group| self.by_group.remove(&(group, key)));
        }
        if let Some((revision, record)) = new {
            self.by_partner.insert((record.partner, revision), key);
            self.by_group.extend(record.group.map(|group| (group, key)));
        }
        let [old, new] = [old, new].map(|side| side.map(|(_, record)| record));
        let [was, is] = [old, new]
            .map(|side| side.map(|it| (it.partner, it.settings.max_report_age_secs, &it.settings.task)));
        if was != is {
            old.into_iter().for_each(|record| self.count_slice(record, Slices::minus));
            new.into_iter().for_each(|record| self.count_slice(record, Slices::plus));
        }
        let [old, new] = [old, new].map(|side| side.map(|record| &record.settings.task));
        if old == new {
            return;
        }
        let urls = |task: &dap::Task| [&task.leader_url, &task.helper_url].map(|url| Arc::from(&**url));
        if let Some(task) = old {
            // A task that has started afresh has taken its ID to another key.
            if self.by_id.get(&task.id) == Some(&key) {
                self.by_id.remove(&task.id);
            }
            self.by_name.remove(&(task.name.as_str().into(), key));
            let others = self.urls.remove(&urls(task)).map_or(0, |count| count - 1);
            self.urls.extend((others > 0).then(|| (urls(task), others)));
        }
        if let Some(task) = new {
            self.by_id.insert(task.id, key);
            self.by_name.insert((task.name.as_str().into(), key));
            *self.urls.entry(urls(task)).or_default() += 1;
        }
    }
}

impl Tasks {
    /// The key of the task with this ID.
    pub fn key_of(&self, id: &TaskId) -> Option<TaskKey> {
        self.indexes().by_id.get(id).copied()
    }

    /// Whether any has one of these IDs.
    pub fn has_any_of(&self, ids: RangeInclusive<TaskId>) -> bool {
        self.indexes().by_id.range(ids).next().is_some()
    }

    /// The task with this ID.
    pub fn with_id(&self, id: &TaskId) -> Option<(TaskKey, &TaskRecord)> {
        self.key_of(id).map(|key| (key, &self[&key]))
    }

    /// The tasks with exactly this name, the oldest first. Withdrawn ones are among them.
    pub fn named<'a>(&'a self, name: &str) -> impl Iterator<Item = (TaskKey, &'a TaskRecord)> + use<'a> {
        let name = Arc::<str>::from(name);
        let keys = self.indexes().by_name.range((name.clone(), TaskKey(0))..=(name, TaskKey(u32::MAX)));
        keys.map(|&(_, key)| (key, &self[&key]))
    }

    /// A partner's tasks that have the name of this one, whatever their versions and labels, with their own names' parts.
    pub(super) fn kin_of<'a>(
        &'a self,
        partner: PartnerKey,
        name: &'a SliceName,
    ) -> impl Iterator<Item = (TaskKey, &'a TaskRecord, SliceName)> {
        let later = self.indexes().by_name.range((Arc::from(&*name.name), TaskKey(0))..);
        let alike = later.take_while(|(other, _)| other.starts_with(&name.name));
        let parts = alike.map(|(other, key)| (*key, &self[key], SliceName::of(other)));
        parts.filter(move |(_, record, other)| record.partner == partner && other.name == name.name)
    }

    /// A partner's slices that have the name and version of this one. Each counts until it is deleted, since it keeps its sums.
    pub fn slices_like(&self, partner: PartnerKey, name: &SliceName) -> Slices {
        self.indexes().slices.get(&(partner, name.whole())).copied().unwrap_or_default()
    }

    /// The tasks whose partner has no agreement, the oldest first.
    pub fn without_agreement(&self) -> impl Iterator<Item = (TaskKey, &TaskRecord)> {
        let keys = self.indexes().by_partner.range(..(PartnerKey::FIRST_AGREED, 0));
        keys.map(|(_, &key)| (key, &self[&key]))
    }

    /// The URLs by which tasks name the operator in this role.
    pub fn urls(&self, role: Role) -> impl Iterator<Item = &str> {
        self.indexes().urls.keys().map(move |urls| &*urls[usize::from(role == Role::Helper)])
    }

    /// A partner's own tasks, and those that are grouped under it.
    pub fn owned_by(&self, owner: PartnerKey) -> impl Iterator<Item = (TaskKey, &TaskRecord)> {
        let grouped = self.indexes().by_group.range((owner, TaskKey(0))..=(owner, TaskKey(u32::MAX)));
        self.of_partner(owner).chain(grouped.map(|&(_, key)| (key, &self[&key])))
    }

    /// A partner's tasks, the one that changed longest ago first.
    pub fn of_partner(&self, partner: PartnerKey) -> impl DoubleEndedIterator<Item = (TaskKey, &TaskRecord)> {
        self.of_partner_since(partner, 0).map(|(_, key, record)| (key, record))
    }

    /// Those that have changed after `revision`, each with its own revision, in the order of those.
    pub fn of_partner_since(
        &self,
        partner: PartnerKey,
        revision: u64,
    ) -> impl DoubleEndedIterator<Item = (u64, TaskKey, &TaskRecord)> {
        let keys =
            self.indexes().by_partner.range((partner, revision.saturating_add(1))..=(partner, u64::MAX));
        keys.map(|(&(_, revision), &key)| (revision, key, &self[&key]))
    }
}
