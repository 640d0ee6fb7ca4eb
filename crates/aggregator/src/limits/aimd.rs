//! How fast one task's jobs go to its Helper. This is how a Helper slows the Leader down.

use std::time::Duration;

use tokio::time::Instant;

const FIRST_WAIT: Duration = Duration::from_millis(50);
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// Whatever `Retry-After` says.
const LONGEST_ASKED_WAIT: Duration = Duration::from_secs(60);

/// Waits that double with each failure.
#[derive(Default)]
pub(crate) struct Backoff {
    failures: u32,
    until: Option<Instant>,
}

impl Backoff {
    pub fn failures(&self) -> u32 {
        self.failures
    }

    pub fn is_over(&self) -> bool {
        self.until.is_none_or(|until| until <= Instant::now())
    }

    pub fn fail(&mut self, at_least: Duration) {
        let wait = (FIRST_WAIT * (1 << self.failures.min(10))).min(LONGEST_WAIT);
        self.until = Some(Instant::now() + wait.max(at_least.min(LONGEST_ASKED_WAIT)));
        self.failures = self.failures.saturating_add(1);
    }
}

/// A window of bytes in flight, which halves on failure and grows by each success.
pub(crate) struct AimdWindow {
    in_flight: u64,
    window: u64,
    widest: u64,
    backoff: Backoff,
}

impl AimdWindow {
    pub fn new(widest: u64) -> Self {
        Self { in_flight: 0, window: widest, widest, backoff: Backoff::default() }
    }

    /// One job may always be in flight, however narrow the window is.
    pub fn has_room(&self, bytes: u64) -> bool {
        self.backoff.is_over() && (self.in_flight == 0 || self.in_flight + bytes <= self.window)
    }

    pub fn begin(&mut self, bytes: u64) {
        self.in_flight += bytes;
    }

    pub fn succeed(&mut self, bytes: u64) {
        self.in_flight -= bytes;
        self.window = (self.window + bytes).min(self.widest);
        self.backoff.failures = 0;
    }

    pub fn fail(&mut self, bytes: u64, at_least: Duration) {
        self.in_flight -= bytes;
        // Jobs that were in flight together fail together, and that is one piece of news.
        if self.backoff.is_over() {
            self.window /= 2;
            self.backoff.fail(at_least);
        }
    }
}
