//! Which of a partner's tasks to ask its Helper about, and which to end. The [watcher](super::partner_watch) does the I/O.
//!
//! A task is asked about when it has changed at either operator. One that has not costs nothing.

use std::collections::BTreeSet;

use dap::Time;
use state::{TaskKey, control::TaskRecord};

use super::finding::Finding;
use crate::{core::clock::Earliest, wire::agreement::MAX_TASKS};

/// What is still to do for one partner.
#[derive(Default)]
pub(super) struct Agenda {
    due: BTreeSet<TaskKey>,
    /// Those that are asked about in each request that has room, until they can be confirmed or their end can be told.
    owed: BTreeSet<TaskKey>,
    /// When each task is to end for good.
    ends: BTreeSet<(Time, TaskKey)>,
    /// Those that are meant to take uploads, and that the Helper lacks or holds otherwise.
    pub amiss: BTreeSet<TaskKey>,
}

impl Agenda {
    pub(super) fn note_changes(&mut self, tasks: impl IntoIterator<Item = TaskKey>) {
        self.due.extend(tasks);
    }

    /// The task has been deleted, or is another partner's.
    pub(super) fn forget(&mut self, task: TaskKey) {
        for set in [&mut self.due, &mut self.owed, &mut self.amiss] {
            set.remove(&task);
        }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.due.is_empty()
    }

    /// The tasks for the next request. They stay due until their answers are [noted](Self::note_answer).
    pub(super) fn next_tasks(&self) -> impl Iterator<Item = TaskKey> {
        self.due.iter().chain(self.owed.difference(&self.due)).copied().take(MAX_TASKS)
    }

    /// Whether to tell the Helper that the task takes no more uploads.
    pub(super) fn tells_end(&self, task: TaskKey, record: &TaskRecord) -> bool {
        record.closed.has_ended() && (record.helper_ends_at.is_none() || self.owed.contains(&task))
    }

    /// Takes in what the Helper has said of a task that had this `record` here, once control has been told.
    pub(super) fn note_answer(&mut self, task: TaskKey, record: &TaskRecord, finding: Option<&Finding>) {
        self.forget(task);
        let asking = finding.filter(|it| it.status.is_some_and(|status| status.asks_for_end));
        let asked_end = asking.and_then(Finding::helper_end);
        if record.closed.has_ended() {
            return self.owed.extend(asked_end.map(|_| task));
        }
        self.ends.extend(record.ends_at.into_iter().chain(asked_end).min().map(|end| (end, task)));
        if finding.is_none_or(|it| it.agreement.differs() == Some(true)) {
            self.amiss.insert(task);
        }
    }

    pub(super) fn put_off(&mut self, task: TaskKey) {
        self.owed.insert(task);
    }

    /// The first tasks whose end has surely come. Each stays until it is [struck](Self::strike_ends).
    pub(super) fn ripe_ends(&self, now: Earliest) -> Vec<(Time, TaskKey)> {
        self.ends.iter().copied().take_while(|&(end, _)| now.has_passed(end)).take(MAX_TASKS).collect()
    }

    pub(super) fn strike_ends(&mut self, ends: &[(Time, TaskKey)]) {
        ends.iter().for_each(|end| _ = self.ends.remove(end));
    }
}
