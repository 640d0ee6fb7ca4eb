//! Expires the buckets that the watermark has passed, a share of the tasks at each step.
//!
//! Expiry changes a task's record, which every node and group must then hear of. Buckets' edges fall together, so all tasks
//! would change at once. Expiring late only keeps sums for longer: keys are kept for a day more than any bucket needs them.

use super::Founded;
use crate::{Capability, TaskKey};

/// With up to this many tasks, each step visits all of them.
const LEAST_PER_STEP: usize = 1000;
/// With more, each is visited once in this many steps. They move the watermark by ten hours at most.
const MOST_STEPS: usize = 60;

impl Founded {
    pub(super) fn sweep(&mut self, watermark: dap::Time) {
        let tasks = &self.metadata.tasks;
        let count = match self.metadata.format.has(Capability::TaskTable) {
            true => LEAST_PER_STEP.max(tasks.len().div_ceil(MOST_STEPS)),
            false => usize::MAX,
        };
        let mut unswept = tasks.range(self.sweeps_from..);
        let edges = Vec::from_iter(unswept.by_ref().take(count).filter_map(|(&key, record)| {
            let edge = record.settings.expired_before(watermark);
            (edge > record.closed.expired_before()).then_some((key, edge))
        }));
        self.sweeps_from = unswept.next().map_or(TaskKey(0), |(&key, _)| key);
        drop(unswept);
        for (key, edge) in edges {
            self.expire_buckets(key, edge);
        }
    }
}
