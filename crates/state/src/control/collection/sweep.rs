//! Expires the buckets that the watermark has passed, and deletes [what is old](super::ages), a share of the tasks at each step.
//!
//! Expiry changes a task's record, which every node and group must then hear of. Buckets' edges fall together, so all tasks
//! would change at once. Expiring late only keeps sums for longer: keys are kept for a day more than any bucket needs them.

use crate::control::Founded;
use crate::{Capability, TaskKey};

/// With up to this many tasks, each step visits all of them.
const LEAST_PER_STEP: usize = 1000;
/// With more, each is visited once in this many steps. They move the watermark by ten hours at most.
const MOST_STEPS: usize = 60;

impl Founded {
    pub(in crate::control) fn sweep(&mut self, watermark: dap::Time) {
        let tasks = &self.metadata.tasks;
        let count = match self.metadata.format.has(Capability::TaskTable) {
            true => LEAST_PER_STEP.max(tasks.len().div_ceil(MOST_STEPS)),
            false => usize::MAX,
        };
        let mut unswept = tasks.range(self.collection.sweeps_from..);
        let swept = Vec::from_iter(unswept.by_ref().take(count).map(|(&key, record)| {
            let edge = record.settings.expired_before(watermark);
            (
                key,
                (edge > record.closed.expired_before()).then_some(edge),
                self.metadata.keeps_results_for(record),
            )
        }));
        self.collection.sweeps_from = unswept.next().map_or(TaskKey(0), |(&key, _)| key);
        drop(unswept);
        for (key, edge, keep_secs) in swept {
            edge.into_iter().for_each(|edge| self.expire_buckets(key, edge));
            keep_secs.into_iter().for_each(|secs| self.collection.delete_results_older_than(key, secs));
            if self.metadata.format.has(Capability::Archives) {
                self.collection.evict_old_jobs(&self.metadata, key);
            }
        }
    }
}
