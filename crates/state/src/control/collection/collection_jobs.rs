//! One task's collection jobs, in bounded memory.
//!
//! Under DAP-09 each request for a batch is a job with a new ID, and most collectors never delete theirs. So past a
//! limit the table evicts a job, as a cache does. That loses no result: the job's poller gets 404, and the same
//! interval under a new ID gives the same bytes.
//!
//! Jobs that wait and jobs that have their answer are limited apart, so answered jobs never push out a waiting one.
//! Each pool evicts its least recently used job, from an interval that floods the pool if there is one.

mod listed;

use std::collections::{BTreeMap, BTreeSet};

use dap::{Interval, JobId};
use serde::{Deserialize, Serialize};

pub(super) use self::listed::TaskJobs;

/// The most jobs in each pool of a task. Before version 2 it is the most in both together, and more are refused.
pub(super) const MAX_JOBS: usize = 100_000;
/// The number of jobs above which one interval floods its pool. No job is evicted before this many newer ones
/// have come.
const FLOOD_JOBS: usize = MAX_JOBS / 10;

/// A task's collection jobs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct CollectionJobs {
    jobs: BTreeMap<JobId, Job>,
    waiting: Pool,
    answered: Pool,
}

/// A collector's request for one interval.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Job {
    pub interval: Interval,
    pub state: JobState,
    sequence: Sequence,
}

/// How far a collection job has got.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum JobState {
    /// Its interval is among the pending collections.
    Waiting,
    /// Its interval has a result, overlaps a batch or has expired.
    Answered,
    /// Its interval could never reach the minimum size.
    TooSmall,
}

/// A job's place in its pool's order of use.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Sequence(u64);

/// Jobs that share one limit, in their order of use.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Pool {
    by_age: BTreeMap<Sequence, JobId>,
    by_interval: BTreeMap<Interval, BTreeSet<Sequence>>,
    next: Sequence,
    /// The intervals with more than [`FLOOD_JOBS`] jobs, which are ten at most. One entry can evict thousands of jobs,
    /// so an eviction must not search `by_interval`. This index is not stored: the first eviction builds it.
    #[serde(skip)]
    floods: Option<BTreeSet<Interval>>,
}

impl Pool {
    fn push(&mut self, id: JobId, interval: Interval) -> Sequence {
        let sequence = self.next;
        self.next.0 += 1;
        self.by_age.insert(sequence, id);
        let siblings = self.by_interval.entry(interval).or_default();
        siblings.insert(sequence);
        if let Some(floods) = &mut self.floods
            && siblings.len() > FLOOD_JOBS
        {
            floods.insert(interval);
        }
        sequence
    }

    fn remove(&mut self, job: Job) {
        self.by_age.remove(&job.sequence);
        let siblings = self.by_interval.entry(job.interval).or_default();
        siblings.remove(&job.sequence);
        if let Some(floods) = &mut self.floods
            && siblings.len() <= FLOOD_JOBS
        {
            floods.remove(&job.interval);
        }
        if siblings.is_empty() {
            self.by_interval.remove(&job.interval);
        }
    }

    /// The job to evict, if the pool is over its limit.
    fn surplus(&mut self) -> Option<JobId> {
        if self.by_age.len() <= MAX_JOBS {
            return None;
        }
        let floods = self.floods.get_or_insert_with(|| {
            let flooded = self.by_interval.iter().filter(|(_, jobs)| jobs.len() > FLOOD_JOBS);
            flooded.map(|(&interval, _)| interval).collect()
        });
        let largest = floods.iter().map(|interval| &self.by_interval[interval]).max_by_key(|jobs| jobs.len());
        let oldest = largest.map_or(self.by_age.keys().next(), BTreeSet::first);
        Some(self.by_age[oldest?])
    }
}

impl CollectionJobs {
    /// The table that version 1 stores as a plain map. That has no order of use, so the IDs' order stands for it.
    pub(crate) fn from_intervals(
        intervals: BTreeMap<JobId, Interval>,
        is_pending: impl Fn(Interval) -> bool,
    ) -> Self {
        let mut table = Self::default();
        for (id, interval) in intervals {
            table.insert(
                id,
                interval,
                if is_pending(interval) { JobState::Waiting } else { JobState::Answered },
            );
        }
        table
    }

    /// Each job's interval.
    pub(crate) fn intervals(&self) -> BTreeMap<JobId, Interval> {
        self.jobs.iter().map(|(&id, job)| (id, job.interval)).collect()
    }

    pub(super) fn len(&self) -> usize {
        self.jobs.len()
    }

    pub(super) fn get(&self, id: JobId) -> Option<Job> {
        self.jobs.get(&id).copied()
    }

    /// Whether any job waits for `interval`.
    pub(super) fn awaits(&self, interval: Interval) -> bool {
        self.waiting.by_interval.contains_key(&interval)
    }

    /// Whether the job waits, and could soon be evicted unless it is renewed.
    pub(super) fn is_aging(&self, id: JobId) -> bool {
        let newer_jobs = |job: Job| (self.waiting.next.0 - job.sequence.0) as usize;
        self.waiting.by_age.len() > MAX_JOBS / 2
            && self
                .get(id)
                .is_some_and(|job| job.state == JobState::Waiting && newer_jobs(job) > FLOOD_JOBS / 2)
    }

    /// Adds or replaces a job, as the most recently used. Returns the job that was evicted to make room.
    pub(super) fn insert(&mut self, id: JobId, interval: Interval, state: JobState) -> Option<Job> {
        self.remove(id);
        let sequence = self.pool(state).push(id, interval);
        self.jobs.insert(id, Job { interval, state, sequence });
        let surplus = self.pool(state).surplus()?;
        self.remove(surplus)
    }

    pub(super) fn remove(&mut self, id: JobId) -> Option<Job> {
        let job = self.jobs.remove(&id)?;
        self.pool(job.state).remove(job);
        Some(job)
    }

    /// Ends the wait of every job for `interval`.
    pub(super) fn answer(&mut self, interval: Interval, state: JobState) {
        let sequences = self.waiting.by_interval.get(&interval).into_iter().flatten();
        for id in Vec::from_iter(sequences.map(|sequence| self.waiting.by_age[sequence])) {
            self.insert(id, interval, state);
        }
    }

    /// How many jobs have their answer.
    pub(super) fn answered(&self) -> usize {
        self.answered.by_age.len()
    }

    /// The place of the next job to get its answer.
    pub(super) fn next_answer(&self) -> Sequence {
        self.answered.next
    }

    /// Evicts the oldest jobs that were answered before `end`, until only `kept` answered jobs are left.
    pub(super) fn evict_answered_before(&mut self, end: Sequence, kept: usize) {
        let old = self.answered.by_age.range(..end).take(self.answered().saturating_sub(kept));
        for id in Vec::from_iter(old.map(|(_, &id)| id)) {
            self.remove(id);
        }
    }

    /// Removes every job whose interval `is_gone`.
    pub(super) fn remove_intervals(&mut self, is_gone: impl Fn(Interval) -> bool) {
        let gone = [&self.waiting, &self.answered].into_iter().flat_map(|pool| {
            let intervals = pool.by_interval.iter().filter(|&(&interval, _)| is_gone(interval));
            intervals.flat_map(|(_, sequences)| sequences).map(|sequence| pool.by_age[sequence])
        });
        for id in Vec::from_iter(gone) {
            self.remove(id);
        }
    }

    fn pool(&mut self, state: JobState) -> &mut Pool {
        if state == JobState::Waiting { &mut self.waiting } else { &mut self.answered }
    }
}
