//! When, and for how long, a DAP-18 Helper is polled for an answer that it has deferred. This has no I/O.
//!
//! A test job has a new ID each time, so one that is given up too soon is never answered. But a wait must end, since the
//! Helper may have lost the job. So each wait that runs out makes the next twice as long.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use state::TaskKey;

/// The shortest wait between two polls.
const POLL_GAP: Duration = Duration::from_millis(250);
/// Polls become rarer with time, whatever the Helper suggests: a wait is at least this fraction of the time so far.
const WAITED_PER_GAP: u32 = 16;
/// A longer `Retry-After` is not taken at its word until answers have been seen to take that long.
const MAX_BELIEVED: Duration = Duration::from_secs(3600);

/// About the longest that each task's Helper has lately kept this node waiting.
#[derive(Default)]
pub(super) struct Deferrals(Mutex<BTreeMap<TaskKey, Duration>>);

impl Deferrals {
    /// How long to poll for, if the Helper has `suggested` this wait.
    pub(super) fn allowance(&self, task: TaskKey, suggested: Duration) -> Duration {
        2 * self.0.lock().get(&task).copied().unwrap_or_default().max(suggested.min(MAX_BELIEVED))
    }

    /// Notes that a wait has ended, with or without its answer.
    pub(super) fn note(&self, task: TaskKey, waited: Duration) {
        let mut all = self.0.lock();
        let longest = all.entry(task).or_default();
        *longest = waited.max(*longest / 2);
    }
}

/// The wait before the next poll. `Retry-After` is only a suggestion, and the answer may be ready long before. So the
/// waits start short, and double until they reach it.
pub(super) fn next_gap(waited: Duration, suggested: Duration) -> Duration {
    suggested.clamp(waited / WAITED_PER_GAP, waited).max(POLL_GAP)
}
