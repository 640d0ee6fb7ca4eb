//! The queries of a lane that has reports of too many tasks to [list them all](super::ReadWork) at each step.
//!
//! Its driver names the few tasks that it attends to, and lists the others for one span of the log at a time.
//! A *place* in the log is the bytes of reports that it had taken before. Only a lane's own node asks for heads and spans.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use dap::{Bucket, JobId, Time};
use serde::{Deserialize, Serialize};

use super::{
    Job, Lane, QueueName, ReadWork, Stretch, pending::TaskQueues, queue::Queue, work::AwaitedBuckets,
};
use crate::{TaskKey, control::PendingCollections};

/// A page ends after this many tasks and runs together, since the node's groups do nothing else meanwhile.
pub const SPAN_PAGE: usize = 4096;

/// A [`ReadWork`] for these tasks alone.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadWorkOf(pub BTreeSet<TaskKey>, pub ReadWork);

/// Asks where each task's pending reports begin.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadHeads {
    /// Cluster time. Reports that fall due later are left out.
    pub now: Time,
    /// What collectors wait for.
    pub asked: PendingCollections,
}

/// The reply to a [`ReadHeads`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Heads {
    /// The place at which the log ends.
    pub written: u64,
    /// Each task that has a run or a job, in order.
    pub tasks: Vec<(TaskKey, Head)>,
}

/// Where one task's runs and jobs begin.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Head {
    /// The place of the first.
    pub place: u64,
    /// The place of the first that a collector may be waiting for.
    pub awaited: Option<u64>,
    /// All reports of some run are of earlier buckets than this.
    pub earliest_end: Bucket,
    /// No report of the lane lies further back.
    pub is_oldest: bool,
}

/// Asks for one page of the runs and jobs that begin in a span of the log.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadSpan {
    /// The places.
    pub span: Range<u64>,
    /// See [`ReadHeads::now`].
    pub now: Time,
    /// Whose they are, in order.
    pub tasks: Vec<TaskKey>,
    /// Whether to list the jobs, which all go on one page.
    pub with_jobs: bool,
    /// If set, only those that may hold reports for these collections.
    pub asked: Option<PendingCollections>,
}

/// The reply to a [`ReadSpan`].
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SpanPage {
    /// The open jobs.
    pub jobs: Vec<(JobId, Job)>,
    /// The runs of each of the first so many tasks, in the order of the log.
    pub runs: Vec<Vec<Stretch>>,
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

    pub(super) fn heads(&self, ReadHeads { now, asked }: ReadHeads) -> Heads {
        let (mut heads, oldest) = (BTreeMap::<TaskKey, Head>::new(), self.oldest_needed());
        let mut add = |task, first: &Stretch, awaited: Option<&Stretch>| {
            let new = Head {
                place: first.run.place(),
                awaited: awaited.map(|it| it.run.place()),
                earliest_end: first.buckets.end,
                is_oldest: Some(first.run.first) == oldest,
            };
            let head = heads.entry(task).or_insert(new);
            head.place = head.place.min(new.place);
            head.awaited = head.awaited.into_iter().chain(new.awaited).min();
            head.earliest_end = head.earliest_end.min(new.earliest_end);
            head.is_oldest |= new.is_oldest;
        };
        for (&task, queues) in self.pending.tasks() {
            let asked = AwaitedBuckets::asked(task, &asked);
            for queue in due_queues(queues, now) {
                let first = queue.stretches().next().expect("no queue is empty");
                // Only the late queue's runs differ in their buckets.
                let searched =
                    if first.queue() == QueueName::Late && !asked.is_empty() { usize::MAX } else { 1 };
                add(task, first, queue.stretches().take(searched).find(|it| asked.overlaps(it.buckets)));
            }
        }
        for job in self.pending.jobs().values() {
            add(job.task, job.oldest(), job.is_awaited(&asked).then(|| job.oldest()));
        }
        Heads { written: self.written, tasks: heads.into_iter().collect() }
    }

    pub(super) fn span(&self, ReadSpan { span, now, tasks, with_jobs, asked }: ReadSpan) -> SpanPage {
        let (mut page, mut size) = (SpanPage::default(), 0);
        if with_jobs {
            let is_listed = |job: &Job| {
                span.contains(&job.oldest().run.place())
                    && tasks.binary_search(&job.task).is_ok()
                    && asked.as_ref().is_none_or(|asked| job.is_awaited(asked))
            };
            let jobs = self.pending.jobs().iter().filter(|(_, job)| is_listed(job));
            page.jobs = jobs.map(|(&id, job)| (id, job.clone())).collect();
        }
        for task in tasks {
            let asked = asked.as_ref().map(|asked| AwaitedBuckets::asked(task, asked));
            let queues = self.pending.tasks().get(&task).into_iter().flat_map(|it| due_queues(it, now));
            let runs = queues.flat_map(|queue| queue.runs.beginning_in(&span));
            let runs = runs.filter(|it| asked.as_ref().is_none_or(|asked| asked.overlaps(it.buckets)));
            let mut runs = Vec::from_iter(runs.cloned());
            runs.sort_by_key(|stretch| stretch.run.first);
            size += 1 + runs.len();
            page.runs.push(runs);
            if size >= SPAN_PAGE {
                break;
            }
        }
        page
    }
}

impl Job {
    /// Whether it may hold reports for one of the collections that are `asked` for.
    fn is_awaited(&self, asked: &PendingCollections) -> bool {
        let asked = AwaitedBuckets::asked(self.task, asked);
        self.stretches.iter().any(|it| asked.overlaps(it.buckets))
    }
}
