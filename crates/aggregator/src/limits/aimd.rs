//! Congestion control for one task's jobs: an AIMD window, and exponential back-off.
//!
//! As in TCP, the window of bytes in flight grows additively with each success and is halved on a failure. This is
//! how an overloaded Helper slows the Leader down.

use std::time::Duration;

use tokio::time::Instant;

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

/// A window of bytes in flight, with additive increase and multiplicative decrease.
pub(crate) struct AimdWindow {
    in_flight: u64,
    window: u64,
    widest: u64,
    backoff: Backoff,
}

impl AimdWindow {
    pub(crate) fn new(widest: u64) -> Self {
        Self { in_flight: 0, window: widest, widest, backoff: Backoff::default() }
    }

    pub(crate) fn width(&self) -> u64 {
        self.window
    }

    /// One job may always be in flight, however narrow the window is.
    pub(crate) fn has_room(&self, now: Instant, bytes: u64) -> bool {
        self.backoff.is_over(now) && (self.in_flight == 0 || self.in_flight + bytes <= self.window)
    }

    pub(crate) fn begin(&mut self, bytes: u64) {
        self.in_flight += bytes;
    }

    pub(crate) fn succeed(&mut self, bytes: u64) {
        self.in_flight -= bytes;
        self.window = (self.window + bytes).min(self.widest);
        self.backoff.failures = 0;
    }

    /// Ends a job that was not sent, and so shows nothing of the Helper's load.
    pub(crate) fn withdraw(&mut self, bytes: u64) {
        self.in_flight -= bytes;
    }

    pub(crate) fn fail(&mut self, now: Instant, bytes: u64, at_least: Duration) {
        self.in_flight -= bytes;
        // Jobs that were in flight together fail together, so they halve the window only once.
        if self.backoff.is_over(now) {
            self.window /= 2;
            self.backoff.fail(now, at_least);
        }
    }
}
