//! Where in the log the reports that are in no job lie.
//!
//! The state holds no row for a report, or even for an entry. It holds *runs*: stretches of the log
//! with up to a job's worth of one queue's reports. The runs of one queue never overlap.

use std::collections::BTreeMap;

use dap::{Bucket, Time};
use serde::{Deserialize, Serialize};

use crate::TaskKey;

/// Reading a run reads every entry in it, so a run does not reach across more foreign entries than this.
const MAX_GAP: u64 = 16;

/// Reports that may share a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct QueueKey {
    pub task: TaskKey,
    pub bucket: Bucket,
    /// Reports from the near future are held until this time. It is zero for all others.
    pub due: Time,
}

/// A moment in a lane's life.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub time: Time,
    /// The bytes of reports that the log had taken by then.
    pub written: u64,
}

/// One queue's reports in the entries from `first` to `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub first: u64,
    pub last: u64,
    /// The reports are in one entry that moved them forward, not in uploads.
    pub moved: bool,
    pub count: u32,
    pub bytes: u64,
    pub since: Stamp,
    pub until: Stamp,
}

impl Run {
    /// Names the run within its queue, also while it grows.
    pub fn name(&self) -> (u64, bool) {
        (self.first, self.moved)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Queue {
    runs: BTreeMap<(u64, bool), Run>,
    /// The last upload. Only a run that ends there may grow, or it would cover reports that were taken.
    tail: u64,
}

impl Queue {
    pub fn runs(&self) -> impl Iterator<Item = &Run> {
        self.runs.values()
    }

    /// The first entry that it needs.
    pub fn first(&self) -> u64 {
        self.runs().next().map_or(u64::MAX, |run| run.first)
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Adds the run of one entry, joining it to the run before while both fit in `run_bytes`.
    pub fn push(&mut self, new: Run, run_bytes: u64) {
        match self.runs.values_mut().next_back() {
            Some(run)
                if !(run.moved || new.moved)
                    && run.last == self.tail
                    && new.first - run.last <= MAX_GAP
                    && run.bytes + new.bytes <= run_bytes =>
            {
                (run.last, run.until) = (new.last, new.until);
                run.count += new.count;
                run.bytes += new.bytes;
            }
            _ => drop(self.runs.insert(new.name(), new)),
        }
        if !new.moved {
            self.tail = new.last;
        }
    }

    /// Whether `seen`, an earlier sight of a run, is still wholly here. The run may have grown since.
    pub fn holds(&self, seen: &Run) -> bool {
        self.runs.get(&seen.name()).is_some_and(|run| seen.last <= run.last)
    }

    /// Removes the reports of `seen`, and keeps those that joined the run later.
    pub fn take(&mut self, seen: &Run) {
        let run = self.runs.remove(&seen.name()).expect("the caller checked that the queue holds the run");
        if run.last > seen.last {
            let rest = Run {
                first: seen.last + 1,
                count: run.count - seen.count,
                bytes: run.bytes - seen.bytes,
                since: seen.until,
                ..run
            };
            self.runs.insert(rest.name(), rest);
        }
    }
}
