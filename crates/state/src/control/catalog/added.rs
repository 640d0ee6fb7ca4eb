//! When a task was added, for a collector that must start no later.
//!
//! A task's record has that time by the watermark, which never goes back. After clocks that were ahead have been put right, it is
//! therefore later than the task's first reports. The record stays as it is, since losses are dated by the watermark too.

use dap::Time;
use serde::{Deserialize, Serialize};

use crate::control::{ClusterMetadata, Founded};
use crate::{TaskKey, message::requests};

requests! {
    V8 Command DateTasksBack => ();
}

handlers! { commands: date_tasks_back; }

/// Notes that the tasks which the cluster has were there at this cluster time, whatever their records say.
#[derive(Debug, Serialize, Deserialize)]
pub struct DateTasksBack(pub Time);

impl ClusterMetadata {
    /// The earliest time at which the task is known to have been there. Formats before 7 did not note any.
    pub fn task_added_at(&self, task: TaskKey) -> Option<Time> {
        self.added_before.get(&task).copied().or(self.tasks.get(&task)?.added_at())
    }

    /// The tasks that count as added after `now`, because the watermark is ahead of it.
    pub fn tasks_added_after(&self, now: Time) -> impl Iterator<Item = TaskKey> {
        let tasks = (self.watermark > Some(now)).then(|| self.tasks.iter()).into_iter().flatten();
        tasks.map(|(&key, _)| key).filter(move |&key| self.task_added_at(key) > Some(now))
    }
}

impl Founded {
    fn date_tasks_back(&mut self, DateTasksBack(now): DateTasksBack) {
        for task in Vec::from_iter(self.metadata.tasks_added_after(now)) {
            self.change_metadata().added_before.insert(task, now);
        }
    }
}
