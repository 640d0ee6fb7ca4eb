//! Congestion control for one task's jobs: an AIMD window, and exponential back-off.
//!
//! As in TCP, the window of bytes in flight doubles with each round of quick answers, grows slowly once answers are
//! slow, and is halved on a failure. This is how an overloaded Helper, or a narrow link, slows the Leader down.

use std::time::Duration;

use tokio::time::Instant;

/// The wait after a first failure.
const FIRST_WAIT: Duration = Duration::from_millis(50);
/// The wait stops doubling here.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// The longest `Retry-After` that is honoured.
const LONGEST_ASKED_WAIT: Duration = Duration::from_secs(60);
/// A job that takes longer than this has probably queued, and more in flight would only bring on the timeouts of the
/// Helper and its proxies.
const SLOW_AFTER: Duration = Duration::from_secs(8);
/// A round of such jobs widens the window by this fraction, since a Helper may also be slow with room to spare.
const SLOW_GROWTH: u64 = 16;
/// A job that has been in flight for this long has outlasted the usual timeouts, and may never be answered.
const OVERDUE_AFTER: Duration = Duration::from_secs(120);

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
    /// When the latest job began, and the bytes that were overdue then.
    latest: Option<(Instant, u64)>,
    window: u64,
    widest: u64,
    backoff: Backoff,
}

impl AimdWindow {
    pub(crate) fn new(widest: u64) -> Self {
        Self { in_flight: 0, latest: None, window: widest, widest, backoff: Backoff::default() }
    }

    pub(crate) fn width(&self) -> u64 {
        self.window
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.in_flight == 0
    }

    /// One job may always be in flight beside those that are overdue, however narrow the window is.
    pub(crate) fn has_room(&self, now: Instant, bytes: u64) -> bool {
        self.backoff.is_over(now)
            && (self.in_flight == self.overdue(now) || self.in_flight + bytes <= self.window)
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

    pub(crate) fn succeed(&mut self, bytes: u64, took: Duration) {
        self.in_flight -= bytes;
        let growth = if took < SLOW_AFTER { bytes } else { bytes / SLOW_GROWTH };
        self.window = (self.window + growth).min(self.widest);
        self.backoff.failures = 0;
    }

    /// Ends a job that was not sent, and so shows nothing of the Helper's load.
    pub(crate) fn withdraw(&mut self, bytes: u64) {
        self.in_flight -= bytes;
    }

    pub(crate) fn fail(&mut self, now: Instant, bytes: u64, at_least: Duration) {
        // Jobs that were in flight together fail together, so they halve the window only once.
        if self.backoff.is_over(now) {
            // A window that was never filled says nothing of what the path carries.
            self.window = self.window.min(self.in_flight) / 2;
            self.backoff.fail(now, at_least);
        }
        self.in_flight -= bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_halves_what_was_in_flight_and_only_quick_answers_double_it() {
        let mut window = AimdWindow::new(1_000_000);
        window.begin(Instant::now(), 3200);
        window.fail(Instant::now(), 3200, Duration::ZERO);
        assert_eq!(window.width(), 1600);
        for (took, width) in [(Duration::ZERO, 3200), (SLOW_AFTER, 3400)] {
            let round = window.width();
            window.begin(Instant::now(), round);
            window.succeed(round, took);
            assert_eq!(window.width(), width);
        }
    }
}
