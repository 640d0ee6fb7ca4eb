//! Drops what a node keeps about a task, once that has been deleted.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use state::{TaskKey, control::ClusterMetadata};

use super::Core;

/// A map from which deleted tasks go by themselves.
pub(crate) type ByTask<T> = Arc<Mutex<BTreeMap<TaskKey, T>>>;

pub(super) trait Forgets: Send + Sync {
    fn forget(&self, task: TaskKey);
}

impl<T: Send> Forgets for Mutex<BTreeMap<TaskKey, T>> {
    fn forget(&self, task: TaskKey) {
        self.lock().remove(&task);
    }
}

/// Every [`ByTask`] of a node.
pub(super) type TaskMaps = Mutex<Vec<Weak<dyn Forgets>>>;

impl Core {
    /// An empty map.
    pub(crate) fn by_task<T: Send + 'static>(&self) -> ByTask<T> {
        let (map, mut all) = (ByTask::<T>::default(), self.task_maps.lock());
        all.retain(|other| other.strong_count() > 0);
        all.push(Arc::downgrade(&map) as _);
        map
    }

    /// Ends the alarms and empties the maps of the tasks that were deleted between two versions of the metadata.
    pub(super) fn forget_deleted(&self, old: &ClusterMetadata, new: &ClusterMetadata) {
        let gone = BTreeSet::from_iter(new.deleted.differences(&old.deleted));
        if gone.is_empty() {
            return;
        }
        for map in Vec::from_iter(self.task_maps.lock().iter().filter_map(Weak::upgrade)) {
            gone.iter().for_each(|&task| map.forget(task));
        }
        let mut titles = BTreeSet::from_iter(gone.iter().filter_map(|&task| old.title_of(task)));
        titles.extend(
            self.alarm_titles.lock().extract_if(.., |(_, task), _| gone.contains(task)).map(|it| it.1),
        );
        self.alarms.clear_tasks(&titles);
    }
}
