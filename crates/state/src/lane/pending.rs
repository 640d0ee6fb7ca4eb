//! A lane's queues and open jobs, with an index of the log entries that they need.
//!
//! Every change goes through this type, so that the oldest needed entry is known without a search.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    io,
    sync::OnceLock,
};

use dap::{Interval, JobId};
use serde::{Deserialize, Serialize};

use super::{
    Job, QueueName, Stretch,
    queue::{Growth, Queue, Totals},
};
use crate::TaskKey;

/// One task's queues. None of them is empty.
pub(crate) type TaskQueues = BTreeMap<QueueName, Queue>;

/// Where a lane's pending reports are: in queues, or in open jobs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct PendingReports {
    tasks: BTreeMap<TaskKey, TaskQueues>,
    jobs: BTreeMap<JobId, Job>,
    needed: Needed,
    /// Those of all queues. They are kept up to date once they have been asked for.
    #[serde(skip)]
    queued: OnceLock<Totals>,
}

/// For each log index, how many queues and jobs need no earlier entry but that one.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Needed(BTreeMap<u64, u32>);

impl Needed {
    /// A queue or a job that needed `before` first now needs `after` first.
    fn shift(&mut self, before: Option<u64>, after: Option<u64>) {
        if before == after {
            return;
        }
        if let Some(index) = after {
            *self.0.entry(index).or_default() += 1;
        }
        if let Some(index) = before {
            let Entry::Occupied(mut holders) = self.0.entry(index) else {
                unreachable!("every queue and job is in the index");
            };
            *holders.get_mut() -= 1;
            if *holders.get() == 0 {
                holders.remove();
            }
        }
    }
}

impl PendingReports {
    /// The lowest log index that holds a pending report.
    pub(super) fn oldest_needed(&self) -> Option<u64> {
        self.needed.0.keys().next().copied()
    }

    /// The tasks that have queued reports.
    pub(crate) fn tasks(&self) -> &BTreeMap<TaskKey, TaskQueues> {
        &self.tasks
    }

    pub(crate) fn jobs(&self) -> &BTreeMap<JobId, Job> {
        &self.jobs
    }

    /// Changes a queue, which exists for as long as it has reports.
    pub(crate) fn change_queue<T>(
        &mut self,
        task: TaskKey,
        name: QueueName,
        change: impl FnOnce(&mut Queue) -> T,
    ) -> T {
        let queues = self.tasks.entry(task).or_default();
        let queue = queues.entry(name).or_default();
        let before = queue.first();
        let outcome = change(queue);
        let after = queue.first();
        self.needed.shift(before, after);
        if after.is_none() {
            queues.remove(&name);
        }
        if queues.is_empty() {
            self.tasks.remove(&task);
        }
        outcome
    }

    pub(super) fn queued(&self) -> &Totals {
        self.queued.get_or_init(|| {
            let mut totals = Totals::default();
            self.tasks
                .values()
                .flat_map(TaskQueues::values)
                .flat_map(Queue::stretches)
                .for_each(|it| totals.add(it));
            totals
        })
    }

    pub(super) fn push(&mut self, task: TaskKey, stretch: Stretch, growth: Growth) {
        let mut queued = std::mem::take(&mut self.queued);
        match self.tasks.get_mut(&task).and_then(|queues| queues.get_mut(&stretch.queue())) {
            // It goes at the end, so the queue needs the same first entry as before.
            Some(queue) => queue.push(stretch, growth, queued.get_mut()),
            None => self
                .change_queue(task, stretch.queue(), |queue| queue.push(stretch, growth, queued.get_mut())),
        }
        self.queued = queued;
    }

    /// Takes all of `stretches` out of their queues, or none. Returns which.
    pub(super) fn take(&mut self, task: TaskKey, stretches: &[Stretch]) -> io::Result<bool> {
        let Some(queues) = self.tasks.get(&task) else { return Ok(false) };
        if !stretches.iter().all(|seen| queues.get(&seen.queue()).is_some_and(|queue| queue.holds(seen))) {
            return Ok(false);
        }
        let mut queued = std::mem::take(&mut self.queued);
        for seen in stretches.chunk_by(|a, b| a.queue() == b.queue()) {
            let take = |queue: &mut Queue| seen.iter().try_for_each(|it| queue.take(it, queued.get_mut()));
            self.change_queue(task, seen[0].queue(), take)?;
        }
        self.queued = queued;
        Ok(true)
    }

    pub(crate) fn insert_job(&mut self, id: JobId, job: Job) {
        let first = job.first();
        let replaced = self.jobs.insert(id, job);
        self.needed.shift(replaced.map(|job| job.first()), Some(first));
    }

    pub(super) fn remove_job(&mut self, id: JobId) -> Option<Job> {
        self.jobs.remove(&id).inspect(|job| self.needed.shift(Some(job.first()), None))
    }

    /// For a change to what is known of a job's sends. Its stretches must stay as they are.
    pub(super) fn job_mut(&mut self, id: JobId) -> Option<&mut Job> {
        self.jobs.get_mut(&id)
    }

    /// Drops each run and job of `tasks` whose buckets have all expired. Returns how many reports each task has left.
    pub(super) fn drop_expired(
        &mut self,
        tasks: &[TaskKey],
        has_expired: impl Fn(TaskKey, Interval) -> bool,
    ) -> BTreeMap<TaskKey, u64> {
        let mut left = BTreeMap::from_iter(tasks.iter().map(|&task| (task, 0)));
        let mut queued = std::mem::take(&mut self.queued);
        for (&task, left) in &mut left {
            let names = self.tasks.get(&task).into_iter().flat_map(|queues| queues.keys().copied());
            for name in Vec::from_iter(names) {
                *left += self.change_queue(task, name, |queue| {
                    queue.runs.retain(|stretch| {
                        let is_over = has_expired(task, stretch.buckets);
                        queued
                            .get_mut()
                            .filter(|_| is_over)
                            .into_iter()
                            .for_each(|totals| totals.remove(stretch));
                        !is_over
                    });
                    queue.stretches().map(|stretch| u64::from(stretch.run.count)).sum::<u64>()
                });
            }
        }
        self.queued = queued;
        self.jobs.retain(|_, job| {
            let Some(left) = left.get_mut(&job.task) else { return true };
            let is_over = has_expired(job.task, job.buckets());
            if is_over {
                self.needed.shift(Some(job.first()), None);
            } else {
                *left += job.count();
            }
            !is_over
        });
        left
    }
}
