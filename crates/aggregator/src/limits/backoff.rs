//! Exponential back-off, for a job that fails and for its task.

use std::time::Duration;

use tokio::time::Instant;

use super::window::OVERDUE_AFTER;

/// The wait after a first failure.
const FIRST_WAIT: Duration = Duration::from_millis(50);
/// The wait stops doubling here.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// The longest `Retry-After` that is honoured.
const LONGEST_ASKED_WAIT: Duration = Duration::from_secs(60);

/// Exponential back-off: waits that double with each failure.
#[derive(Default)]
pub(crate) struct Backoff {
    failures: u32,
    until: Option<Instant>,
}

impl Backoff {
    pub(crate) fn failures(&self) -> u32 {
        self.failures
    }

    pub(crate) fn is_over(&self, now: Instant) -> bool {
        self.until.is_none_or(|until| until <= now)
    }

    /// Starts the next wait, which is `at_least` this long.
    pub(crate) fn fail(&mut self, now: Instant, at_least: Duration) {
        let wait = (FIRST_WAIT * (1 << self.failures.min(10))).min(LONGEST_WAIT);
        self.until = Some(now + wait.max(at_least.min(LONGEST_ASKED_WAIT)));
        self.failures = self.failures.saturating_add(1);
    }
}

/// One task's attempts in one lane. While they fail, they are made one at a time and with a back-off.
#[derive(Default)]
pub(crate) struct TaskAttempts {
    /// The memory that they hold.
    in_flight: u64,
    /// When the latest began, and the bytes that were overdue then.
    latest: Option<(Instant, u64)>,
    backoff: Backoff,
}

impl TaskAttempts {
    pub(crate) fn is_idle(&self) -> bool {
        self.in_flight == 0
    }

    pub(crate) fn is_failing(&self) -> bool {
        self.backoff.failures > 0
    }

    /// Whether an attempt of `bytes` may begin, if the task's may hold the `most`. One always may beside those that are overdue.
    pub(crate) fn has_room(&self, now: Instant, bytes: u64, most: u64) -> bool {
        self.backoff.is_over(now)
            && (self.in_flight == self.overdue(now) || !self.is_failing() && self.in_flight + bytes <= most)
    }

    fn overdue(&self, now: Instant) -> u64 {
        match self.latest {
            Some((began, bytes)) if now < began + OVERDUE_AFTER => bytes.min(self.in_flight),
            _ => self.in_flight,
        }
    }

    pub(crate) fn begin(&mut self, now: Instant, bytes: u64) {
        self.latest = Some((now, self.overdue(now)));
        self.in_flight += bytes;
    }

    pub(crate) fn end(&mut self, bytes: u64) {
        self.in_flight -= bytes;
    }

    pub(crate) fn succeed(&mut self) {
        self.backoff.failures = 0;
    }

    /// Attempts that were under way together fail together, so they count as one failure.
    pub(crate) fn fail(&mut self, now: Instant, at_least: Duration) {
        if self.backoff.is_over(now) {
            self.backoff.fail(now, at_least);
        }
    }
}
