//! What a lane's driver asks in order to choose its next step. Answers may be stale, since every
//! command checks again when it is applied.

use std::collections::BTreeMap;

use dap::{Bucket, Interval, JobId, Time};
use serde::{Deserialize, Serialize};

use super::{Lane, QueueKey, Run, Source};
use crate::{BucketState, TaskKey, control::Agenda};

/// How many queues are listed for their place in the log alone. They share a second `runs_per_task`.
const OLDEST_QUEUES: usize = 4;

#[derive(Debug, Serialize, Deserialize)]
pub struct ReadWork {
    pub now: Time,
    /// The most runs to list for each task, in order of urgency.
    pub runs_per_task: usize,
    /// What collectors wait for.
    pub asked: Agenda,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct TaskWork {
    pub jobs: Vec<OpenJob>,
    /// The queues that are due: those of sealed buckets, then those asked for, then the rest, oldest first.
    /// Those that lie furthest back in the log are listed even if the others leave no room.
    pub queues: Vec<QueueWork>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OpenJob {
    pub id: JobId,
    pub count: u64,
    pub bytes: u64,
    /// The first entry that it needs.
    pub first: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct QueueWork {
    pub key: QueueKey,
    pub sealed: bool,
    pub runs: Vec<Run>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ReadJob(pub JobId);

#[derive(Debug, Serialize, Deserialize)]
pub struct ReadBacklog;

/// The reports that a lane has not settled.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Backlog {
    pub reports: u64,
    pub bytes: u64,
    /// When the report that has waited longest arrived or, if it was held, fell due.
    pub waiting_since: Option<Time>,
    /// What lies furthest back in the log.
    pub oldest: Option<Source>,
    /// The bytes of reports, settled or not, that `oldest` keeps on disk.
    pub pinned_bytes: u64,
}

impl Lane {
    pub(super) fn work(
        &self,
        ReadWork { now, runs_per_task, asked }: ReadWork,
    ) -> BTreeMap<TaskKey, TaskWork> {
        let mut work = BTreeMap::<TaskKey, TaskWork>::new();
        for (&id, job) in &self.jobs {
            let open = OpenJob { id, count: job.count(), bytes: job.bytes(), first: job.runs[0].first };
            work.entry(job.queue.task).or_default().jobs.push(open);
        }
        let start_of = |task| QueueKey { task, bucket: Bucket(0), due: Time(0) };
        let mut next = TaskKey(0);
        while let Some((&QueueKey { task, .. }, _)) = self.queues.range(start_of(next)..).next() {
            next = TaskKey(task.0 + 1);
            let due = self.queues.range(start_of(task)..start_of(next)).filter(|(key, _)| key.due <= now);
            let is_sealed = |key: &QueueKey| self.books.state(task, key.bucket) == BucketState::Sealed;
            let is_asked = |key: &QueueKey| {
                asked.iter().any(|(of, interval)| *of == task && interval.overlaps(&Interval::of(key.bucket)))
            };
            let mut due: Vec<_> = due.collect();
            due.sort_by_cached_key(|(key, _)| (!is_sealed(key), !is_asked(key)));
            let mut room = runs_per_task;
            let mut starts: Vec<_> = due.iter().map(|(_, queue)| queue.first()).collect();
            starts.sort_unstable();
            let last_of_oldest = starts.iter().take(OLDEST_QUEUES).next_back();
            for (&key, queue) in due {
                let at_least =
                    if Some(&queue.first()) <= last_of_oldest { runs_per_task / OLDEST_QUEUES } else { 0 };
                let runs: Vec<_> = queue.runs().take(room.max(at_least)).copied().collect();
                room = room.saturating_sub(runs.len());
                if !runs.is_empty() {
                    work.entry(task).or_default().queues.push(QueueWork {
                        key,
                        sealed: is_sealed(&key),
                        runs,
                    });
                }
            }
        }
        work
    }

    pub(super) fn backlog(&self, _: ReadBacklog) -> Backlog {
        let mut backlog = Backlog::default();
        let mut note = |key: &QueueKey, run: &Run| {
            let since = run.since.time.max(key.due);
            backlog.waiting_since = Some(backlog.waiting_since.map_or(since, |other| other.min(since)));
            backlog.bytes += run.bytes;
        };
        let mut reports = 0;
        for (key, queue) in &self.queues {
            for run in queue.runs() {
                note(key, run);
                reports += u64::from(run.count);
            }
        }
        for job in self.jobs.values() {
            job.runs.iter().for_each(|run| note(&job.queue, run));
            reports += job.count();
        }
        let (pinned_bytes, oldest) =
            self.oldest().map(|(run, source)| (self.written - run.since.written, source)).unzip();
        Backlog { reports, oldest, pinned_bytes: pinned_bytes.unwrap_or(0), ..backlog }
    }

    /// The lowest log index that holds an unsettled report. Everything before it may be deleted.
    pub fn oldest_needed(&self) -> Option<u64> {
        self.oldest().map(|(run, _)| run.first)
    }

    fn oldest(&self) -> Option<(&Run, Source)> {
        let queued = self.queues.iter().filter_map(|(&key, queue)| {
            let run = queue.runs().next()?;
            Some((run, Source::Run(key, *run)))
        });
        let fixed =
            self.jobs.iter().flat_map(|(&id, job)| job.runs.iter().map(move |run| (run, Source::Job(id))));
        queued.chain(fixed).min_by_key(|(run, _)| run.first)
    }
}
