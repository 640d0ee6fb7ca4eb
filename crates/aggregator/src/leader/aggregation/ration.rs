//! Rations the resending of jobs while a lane's disks are down to their reserve.
//!
//! Each send of a job is logged, and a backlog keeps those entries on disk. First sends end with the backlog, but a
//! job that keeps failing would be resent until the reserve was gone. So each resend makes the task's next one wait
//! longer (an exponential back-off), until a job finishes a report.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use state::{GroupId, TaskKey};
use tokio::time::Instant;

/// The wait after the first resend. It is short, since a drain begins by resending every open job.
const FIRST_WAIT: Duration = Duration::from_millis(10);
/// Each wait is this many times the last, which makes it a quarter of all the waits before.
const GROWTH: f64 = 1.25;
/// The longest wait. At this pace a task takes about a megabyte a day.
const MAX_WAIT: Duration = Duration::from_mins(10);

/// For each lane and task whose resends have finished nothing: when the last was allowed, and the wait after it.
#[derive(Default)]
pub(super) struct ResendRation(Mutex<BTreeMap<(GroupId, TaskKey), (Instant, Duration)>>);

impl ResendRation {
    /// Whether a job may be resent now. If so, the next must wait.
    pub(super) fn take(&self, lane: GroupId, task: TaskKey, now: Instant) -> bool {
        let mut waits = self.0.lock();
        let (last, wait) = waits.entry((lane, task)).or_insert((now, Duration::ZERO));
        let is_due = now >= *last + *wait;
        if is_due {
            (*last, *wait) = (now, wait.mul_f64(GROWTH).clamp(FIRST_WAIT, MAX_WAIT));
        }
        is_due
    }

    /// Notes that a job has finished reports, which frees more than its sends took.
    pub(super) fn renew(&self, lane: GroupId, task: TaskKey) {
        self.0.lock().remove(&(lane, task));
    }
}
