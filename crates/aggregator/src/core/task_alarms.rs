//! Alarms about one task. They are kept by its key, since two partners' tasks may share a name, and a move changes its title.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use state::TaskKey;

use super::{
    Core,
    alarms::{AlarmKind, Trouble},
};

/// The title under which each such alarm was raised.
pub(super) type Titles = Mutex<BTreeMap<(AlarmKind, TaskKey), String>>;

impl Core {
    /// Raises an alarm about a task, or updates its detail.
    pub(crate) fn raise_alarm(&self, kind: AlarmKind, task: TaskKey, detail: impl ToString) {
        self.raise_alarm_with((kind, Trouble::default()), task, detail);
    }

    /// The same, with the [`Trouble`] behind it.
    pub(crate) fn raise_alarm_with(
        &self,
        (kind, trouble): (AlarmKind, Trouble),
        task: TaskKey,
        detail: impl ToString,
    ) {
        let Some(cache) = self.cache() else { return };
        let metadata = &cache.metadata;
        let Some(title) = metadata.title_of(task) else { return };
        let is_ours = matches!(
            kind,
            AlarmKind::UploadsRefused
                | AlarmKind::ReportsRejected
                | AlarmKind::TaskWithoutStart
                | AlarmKind::JobAbandoned
        );
        let mut titles = self.alarm_titles.lock();
        self.alarms.raise_with(
            (!is_ours).then(|| &*metadata.tasks[&task].settings.task.helper_url),
            (kind, trouble),
            Some(titles.entry((kind, task)).or_insert(title)),
            &task.0.to_string(),
            detail,
        );
    }

    /// Ends that alarm, if it is raised.
    pub(crate) fn clear_alarm(&self, kind: AlarmKind, task: TaskKey) {
        if let Some(title) = self.alarm_titles.lock().remove(&(kind, task)) {
            self.alarms.clear_for(kind, Some(&title), &task.0.to_string());
        }
    }
}
