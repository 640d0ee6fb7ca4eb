//! The alarms that follow from a lane's work: reports that are being retried, and reports that its log lacks.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use state::{GroupId, TaskKey, lane::TaskWork};

use super::log_reader::Unreadable;
use crate::core::{Core, alarms::AlarmKind};

/// The alarms that one lane's driver has raised. They end with it, and its successor raises them again if need be.
pub(super) struct WorkAlarms {
    core: Arc<Core>,
    lane: GroupId,
    /// Each with its task's name.
    raised: BTreeSet<(AlarmKind, String)>,
}

impl WorkAlarms {
    pub fn new(core: &Arc<Core>, lane: GroupId) -> Self {
        Self { core: core.clone(), lane, raised: BTreeSet::new() }
    }

    /// Raises the alarms that have cause, and ends the others.
    pub fn update(&mut self, work: &BTreeMap<TaskKey, TaskWork>, unreadable: &Unreadable) {
        let (lane, mut causes) = (self.lane, Vec::new());
        for (&task, work) in work {
            let retried: u64 =
                work.jobs.iter().filter(|job| job.retry_at.is_some()).map(|job| job.count).sum();
            if retried > 0 {
                let detail = format!(
                    "the Helper called {retried} reports of {lane} too early, so they will be sent again: check \
                     both operators' clocks"
                );
                causes.push((AlarmKind::ReportsRetried, task, detail));
            }
        }
        for (&(task, _), cause) in unreadable {
            let detail = format!("this node's log of {lane} lacks reports that its state lists: {cause}");
            causes.push((AlarmKind::LogIncomplete, task, detail));
        }
        let mut raised = BTreeSet::new();
        for (kind, task, detail) in causes {
            let Some(name) = self.name_of(task) else { continue };
            self.core.alarms.raise_for(kind, Some(&name), &lane.to_string(), detail);
            raised.insert((kind, name));
        }
        self.keep_only(raised);
    }

    fn name_of(&self, task: TaskKey) -> Option<String> {
        Some(self.core.cache()?.metadata.tasks.get(&task)?.settings.task.name.clone())
    }

    fn keep_only(&mut self, raised: BTreeSet<(AlarmKind, String)>) {
        for (kind, name) in self.raised.difference(&raised) {
            self.core.alarms.clear_for(*kind, Some(name), &self.lane.to_string());
        }
        self.raised = raised;
    }
}

impl Drop for WorkAlarms {
    fn drop(&mut self) {
        self.keep_only(BTreeSet::new());
    }
}
