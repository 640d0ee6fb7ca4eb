//! The queries of a lane that has reports of too many tasks to [list them all](super::ReadWork) at each step.
//!
//! Its driver names the few tasks that it attends to, and now and then lists the others for one span of the log.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use dap::{Bucket, JobId, Time};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{Job, Lane, QueueName, ReadWork, Stretch, pending::TaskQueues, queue::Queue};
use crate::{TaskKey, control::PendingCollections};

/// A page ends after this many tasks and runs together, since the node's groups do nothing else meanwhile.
const PAGE: usize = 4096;

/// A [`ReadWork`] for these tasks alone.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadWorkOf(pub BTreeSet<TaskKey>, pub ReadWork);

/// Asks where the pending reports go on, from this log index.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadExtent(pub u64);

/// The reply to a [`ReadExtent`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Extent {
    /// The next entry at which a queue or a job begins.
    pub first: Option<u64>,
    /// The bytes of reports that the log has taken.
    pub written: u64,
}

/// Asks for one page of the runs and jobs that begin in a span of the log.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadSpan {
    /// The log indexes.
    pub span: Range<u64>,
    /// Cluster time. Reports that fall due later are left out.
    pub now: Time,
    /// So are these tasks.
    pub except: BTreeSet<TaskKey>,
    /// The last page's [`SpanPage::next`].
    pub from: Option<TaskKey>,
}

/// The reply to a [`ReadSpan`].
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SpanPage {
    /// The open jobs, which are all on the first page.
    pub jobs: Vec<(JobId, Job)>,
    /// Each task's runs, in the order of the log. No list is empty.
    pub runs: Vec<(TaskKey, Vec<Stretch>)>,
    /// Where the next page begins, if there is one.
    pub next: Option<TaskKey>,
}

/// Asks which tasks have queued reports that a collector may be waiting for.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadAwaited {
    /// What collectors wait for.
    pub asked: PendingCollections,
    /// See [`ReadSpan::now`].
    pub now: Time,
}

/// Asks for each task's earliest bucket, among the runs and jobs that have waited for a while.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadOldestBuckets {
    /// Those that began to wait later are left out.
    pub waiting_since: Time,
}

/// Asks how many runs are queued. Each takes memory.
#[derive(Debug, Serialize, Deserialize)]
pub struct CountRuns;

/// Asks the same for each task that has any.
#[derive(Debug, Serialize, Deserialize)]
pub struct CountRunsByTask;

fn due_queues(queues: &TaskQueues, now: Time) -> impl Iterator<Item = &Queue> {
    let is_held = move |name: &QueueName| matches!(*name, QueueName::Bucket { due, .. } if due > now);
    queues.iter().filter(move |(name, _)| !is_held(name)).map(|(_, queue)| queue)
}

impl Lane {
    pub(super) fn runs_by_task(&self) -> Vec<(TaskKey, u64)> {
        let count = |queues: &TaskQueues| queues.values().map(|queue| queue.runs.len() as u64).sum();
        self.pending.tasks().iter().map(|(&task, queues)| (task, count(queues))).collect()
    }

    pub(super) fn oldest_buckets(
        &self,
        ReadOldestBuckets { waiting_since }: ReadOldestBuckets,
    ) -> BTreeMap<TaskKey, Bucket> {
        let queued = self.pending.tasks().iter().flat_map(|(&task, queues)| {
            queues.values().flat_map(Queue::stretches).map(move |stretch| (task, stretch))
        });
        let in_jobs =
            self.pending.jobs().values().flat_map(|job| job.stretches.iter().map(|it| (job.task, it)));
        let mut oldest = BTreeMap::new();
        for (task, stretch) in queued.chain(in_jobs).filter(|(_, it)| it.waiting_since() <= waiting_since) {
            let bucket = oldest.entry(task).or_insert(stretch.buckets.start);
            *bucket = stretch.buckets.start.min(*bucket);
        }
        oldest
    }

    pub(super) fn extent(&self, ReadExtent(from): ReadExtent) -> Extent {
        Extent { first: self.pending.needed_from(from), written: self.written }
    }

    pub(super) fn span(&self, ReadSpan { span, now, except, from }: ReadSpan) -> SpanPage {
        let (mut page, mut size) = (SpanPage::default(), 0);
        if from.is_none() {
            let is_listed = |job: &Job| span.contains(&job.first()) && !except.contains(&job.task);
            let jobs = self.pending.jobs().iter().filter(|(_, job)| is_listed(job));
            page.jobs = jobs.map(|(&id, job)| (id, job.clone())).collect();
        }
        for (&task, queues) in self.pending.tasks().range(from.unwrap_or_default()..) {
            if size >= PAGE {
                page.next = Some(task);
                break;
            }
            let queues = due_queues(queues, now).filter(|_| !except.contains(&task));
            let runs = queues.flat_map(|queue| queue.runs.beginning_in(&span));
            let mut runs = Vec::from_iter(runs.cloned());
            runs.sort_by_key(|stretch| stretch.run.first);
            size += 1 + runs.len();
            page.runs.extend((!runs.is_empty()).then_some((task, runs)));
        }
        page
    }

    pub(super) fn awaited(&self, ReadAwaited { asked, now }: ReadAwaited) -> Vec<TaskKey> {
        let waits = |(task, interval): &(TaskKey, dap::Interval)| {
            let queues = self.pending.tasks().get(task).into_iter().flat_map(|it| due_queues(it, now));
            queues.flat_map(Queue::stretches).any(|stretch| stretch.buckets.overlaps(interval))
        };
        asked.into_iter().filter(waits).map(|(task, _)| task).dedup().collect()
    }
}
