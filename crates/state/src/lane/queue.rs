//! A lane's queues, which say where in the log the reports that are in no job yet lie.
//!
//! The state holds no row for a report, or even for an entry. It holds *runs*: ranges of the log with up to
//! half a job's worth of one queue's reports. The runs of one queue never overlap.
//!
//! A task's uploads go to two queues at a time: that of its newest bucket, and the *late* queue, which takes every
//! older bucket. So an entry is read twice at most for a task, however many buckets its reports are spread over.
//! Reports from the near future wait in queues of their own, and a backlog leaves the queues of past buckets behind.

use std::{collections::BTreeMap, io};

use dap::{Bucket, Interval, Time};
use serde::{Deserialize, Serialize};

use super::{require, runs::Runs};
use crate::TaskKey;

/// The most entries of other queues that a run reaches across, since reading a run reads every entry in it.
const MAX_GAP: u64 = 16;

/// The bytes of reports in one *block* of the log. A backlog is drained a block at a time, for all tasks together, so
/// that the entries which they share are read once. A larger block makes larger jobs, and takes more memory.
pub const BLOCK_BYTES: u64 = 48 << 20;

/// What the reports of one section of an entry have in common. The lane picks their queue ([`QueueName`]) by it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct QueueKey {
    /// The task that they were uploaded to.
    pub task: TaskKey,
    /// The bucket of their timestamps.
    pub bucket: Bucket,
    /// Reports from the near future are held until this time. It is zero for all others.
    pub due: Time,
}

impl QueueKey {
    pub(super) fn is_held(&self) -> bool {
        self.due != Time(0)
    }
}

/// A point in a lane's log, by time and by bytes written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// Cluster time, as the entry gave it.
    pub time: Time,
    /// The bytes of reports that the log had taken by then.
    pub written: u64,
}

/// One queue's reports in the entries from `first` to `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// The log index of its first entry.
    pub first: u64,
    /// The log index of its last entry.
    pub last: u64,
    /// The reports are in one entry that moved them forward, not in uploads.
    pub moved: bool,
    /// How many reports it has.
    pub count: u32,
    /// The size of those reports.
    pub bytes: u64,
    /// The moment just before its first report was written.
    pub since: Stamp,
    /// The moment just after its last report was written.
    pub until: Stamp,
}

impl Run {
    /// Names the run within its queue, also while it grows.
    pub fn name(&self) -> (u64, bool) {
        (self.first, self.moved)
    }

    /// The bytes of reports that the log had taken before it.
    pub fn place(&self) -> u64 {
        self.since.written
    }

    /// The number of the [block](BLOCK_BYTES) that it begins in.
    pub fn block(&self) -> u64 {
        self.place() / BLOCK_BYTES
    }
}

/// Which of a task's sections, in the entries of a run, belong to that run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Filter {
    /// Those of one bucket that fall due at one time.
    Bucket {
        /// The sections' bucket.
        bucket: Bucket,
        /// See [`QueueKey::due`].
        due: Time,
    },
    /// Those of any bucket before `before`, unless they are held or their bucket is one of `refused`. A section is
    /// refused if its bucket had closed when the entry was applied.
    Late {
        /// The task's newest bucket when the run was made.
        before: Bucket,
        /// The buckets whose sections these entries hold, but did not store.
        refused: Vec<Bucket>,
    },
}

impl Filter {
    pub(super) fn admits(&self, section: &QueueKey) -> bool {
        match self {
            Self::Bucket { bucket, due } => (section.bucket, section.due) == (*bucket, *due),
            Self::Late { before, refused } => {
                section.bucket < *before && !section.is_held() && !refused.contains(&section.bucket)
            }
        }
    }
}

/// Names one of a task's queues.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum QueueName {
    /// The queue of one bucket's reports that fall due at one time.
    Bucket {
        /// The reports' bucket.
        bucket: Bucket,
        /// See [`QueueKey::due`].
        due: Time,
    },
    /// The queue of reports whose bucket was no longer the newest when they arrived.
    Late,
}

/// A run, with all that is needed to find its reports in the log and to judge how urgent they are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    /// The entries that hold the reports.
    pub run: Run,
    /// Which sections of those entries are the run's.
    pub filter: Filter,
    /// No report lies outside these buckets.
    pub buckets: Interval,
}

impl Stretch {
    /// A run of the sections that have this key.
    pub fn of(QueueKey { bucket, due, .. }: QueueKey, run: Run) -> Self {
        Self { run, filter: Filter::Bucket { bucket, due }, buckets: Interval::of(bucket) }
    }

    /// The queue that it is in, or was taken from.
    pub fn queue(&self) -> QueueName {
        match self.filter {
            Filter::Bucket { bucket, due } => QueueName::Bucket { bucket, due },
            Filter::Late { .. } => QueueName::Late,
        }
    }

    /// When its first report arrived or, if it was held, fell due.
    pub fn waiting_since(&self) -> Time {
        match self.filter {
            Filter::Bucket { due, .. } => self.run.since.time.max(due),
            Filter::Late { .. } => self.run.since.time,
        }
    }
}

/// How far a run may grow. By default it does not.
#[derive(Clone, Copy, Default)]
pub(super) struct Growth {
    pub run_bytes: u64,
    pub ends_with_block: bool,
}

/// What some runs come to together.
#[derive(Clone, Default)]
pub(super) struct Totals {
    pub runs: u64,
    pub reports: u64,
    pub bytes: u64,
    /// How many of them have [waited since](Stretch::waiting_since) each time.
    pub since: BTreeMap<Time, u32>,
}

impl Totals {
    pub(super) fn add(&mut self, stretch: &Stretch) {
        self.runs += 1;
        self.reports += u64::from(stretch.run.count);
        self.bytes += stretch.run.bytes;
        *self.since.entry(stretch.waiting_since()).or_default() += 1;
    }

    pub(super) fn remove(&mut self, stretch: &Stretch) {
        self.runs -= 1;
        self.reports -= u64::from(stretch.run.count);
        self.bytes -= stretch.run.bytes;
        if *self.since.entry(stretch.waiting_since()).and_modify(|runs| *runs -= 1).or_default() == 0 {
            self.since.remove(&stretch.waiting_since());
        }
    }
}

/// One queue.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Queue {
    pub(crate) runs: Runs,
    /// The last upload. Only a run that ends there may grow, or it would cover reports that were taken or refused.
    pub(crate) tail: u64,
}

impl Queue {
    /// In the order of the log.
    pub(super) fn stretches(&self) -> impl Iterator<Item = &Stretch> {
        self.runs.iter()
    }

    /// The first entry that it needs.
    pub(super) fn first(&self) -> Option<u64> {
        self.stretches().next().map(|stretch| stretch.run.first)
    }

    /// Adds the stretch of one entry, joining it to the one before while `growth` allows.
    pub(super) fn push(&mut self, new: Stretch, growth: Growth, totals: Option<&mut Totals>) {
        let tail = self.tail;
        if !new.run.moved {
            self.tail = new.run.last;
        }
        match self.runs.last() {
            Some(Stretch { run, filter, .. })
                if !(run.moved || new.run.moved)
                    && run.last == tail
                    && *filter == new.filter
                    && new.run.first - run.last <= MAX_GAP
                    && run.bytes + new.run.bytes <= growth.run_bytes
                    && (!growth.ends_with_block || run.block() == new.run.block()) =>
            {
                self.runs.extend_last(&new);
                if let Some(totals) = totals {
                    totals.reports += u64::from(new.run.count);
                    totals.bytes += new.run.bytes;
                }
            }
            _ => {
                totals.into_iter().for_each(|totals| totals.add(&new));
                self.runs.insert(new);
            }
        }
    }

    /// Whether `seen`, an earlier sight of a run, is still wholly here. The run may have grown since.
    pub(super) fn holds(&self, seen: &Stretch) -> bool {
        self.runs.get(seen.run.name()).is_some_and(|held| seen.run.last <= held.run.last)
    }

    /// Removes the reports of a stretch that it holds, and keeps those that joined the run later.
    pub(super) fn take(
        &mut self,
        Stretch { run: seen, filter, .. }: &Stretch,
        mut totals: Option<&mut Totals>,
    ) -> io::Result<()> {
        let Some(held) = self.runs.remove(seen.name()) else {
            return require(false, "a run is taken twice");
        };
        let run = held.run;
        let has_grown = run.last > seen.last && run.count >= seen.count && run.bytes >= seen.bytes;
        let is_same = (run.last, run.count, run.bytes) == (seen.last, seen.count, seen.bytes);
        require(
            held.filter == *filter && (has_grown || is_same),
            "a run differs from an earlier sight of it",
        )?;
        totals.iter_mut().for_each(|totals| totals.remove(&held));
        if has_grown {
            let rest = Run {
                first: seen.last + 1,
                count: run.count - seen.count,
                bytes: run.bytes - seen.bytes,
                since: seen.until,
                ..run
            };
            let rest = Stretch { run: rest, ..held };
            totals.into_iter().for_each(|totals| totals.add(&rest));
            self.runs.insert(rest);
        }
        Ok(())
    }
}
