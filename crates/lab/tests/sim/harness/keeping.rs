//! Judges the Leader's word that a result has outlived `keep_results`.

use std::collections::BTreeMap;

use dap::{Interval, JobId, Problem};
use state::TaskKey;
use tokio::time::Instant;

use super::{Sim, TaskInfo, secs};

/// How a collector names a batch.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Asked {
    Interval(Interval),
    Key(JobId),
}

/// When each batch was first asked for. It has no result before that.
pub type FirstAsks = BTreeMap<(TaskKey, Asked), Instant>;

impl Sim {
    pub(super) fn note_ask(&self, task: &TaskInfo, batch: Asked) {
        self.first_asks.lock().entry((task.key, batch)).or_insert(Instant::now());
    }

    /// Whether the problem says that the result was deleted, and that can have been kept for long enough.
    pub(super) fn is_rightly_deleted(&self, task: &TaskInfo, batch: Asked, problem: &Problem) -> bool {
        let is_old = |kept| self.first_asks.lock()[&(task.key, batch)].elapsed() >= secs(kept);
        problem.status == 410
            && problem.detail.contains("keep_results")
            && self.leader.metadata().tasks[&task.key].keep_results_secs.is_some_and(is_old)
    }
}
