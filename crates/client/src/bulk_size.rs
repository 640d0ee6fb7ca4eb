//! How large a client's bulk requests are.
//!
//! A request can fail for its size alone: a slow link does not carry it in time, or a proxy has a limit. That can show as
//! 408, 413, a timeout, a broken connection or anything that a relay says. So any such failure makes the next request
//! smaller, and quick successes bring the size back. A direct 429 or 503, or a connection that was not made, is not one.
//!
//! Most such failures have other causes, though. So a size that has got through is kept, unless it fails again and again.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

/// The size at first, and the largest.
const MAX_BYTES: usize = 512 << 10;
/// A request that is answered within this time is quick. It is a fifth of what a try may take.
const QUICK: Duration = Duration::from_secs(3);
/// What a quick failure divides the size by.
const CUT: usize = 4;
/// The same for a slow one, after which patience may allow only one more try. The largest is then cut to what 16 kbit/s
/// carry in that time.
const SLOW_CUT: usize = 16;

/// A size that has got through is given up after this many failures in a row. Their waits add up to under a second.
const STREAK_FAILURES: u32 = 6;
/// It is also given up after failures in a row that took this long, as one timeout does.
const STREAK_TIME: Duration = Duration::from_secs(10);

/// The size at which a bulk request is cut, unless one report alone is larger.
pub(crate) struct BulkSize {
    size: AtomicUsize,
    /// The largest request that has got through, since the path last seemed to change.
    proven: AtomicUsize,
}

/// The failures that one sender has had since its last answer.
#[derive(Default)]
pub(crate) struct Streak {
    failures: u32,
    took: Duration,
}

impl BulkSize {
    pub(crate) fn new() -> Self {
        Self { size: MAX_BYTES.into(), proven: 0.into() }
    }

    /// How many reports of this length the next request holds.
    pub(crate) fn reports(&self, report_bytes: usize) -> usize {
        (self.size.load(Relaxed) / report_bytes.max(1)).max(1)
    }

    /// Takes in a request of this many `bytes` that has failed. Those that fail together cut the size once.
    pub(crate) fn note_failure(&self, bytes: usize, took: Duration, streak: &mut Streak) {
        (streak.failures, streak.took) = (streak.failures + 1, streak.took + took);
        if streak.failures >= STREAK_FAILURES || streak.took >= STREAK_TIME {
            self.proven.store(0, Relaxed);
        }
        if bytes > self.proven.load(Relaxed) {
            self.size.fetch_min(bytes / if took < QUICK { CUT } else { SLOW_CUT }, Relaxed);
        }
    }

    /// Takes in one that was answered. The size grows by a quarter, so a fixed limit costs about one request in seven.
    pub(crate) fn note_success(&self, bytes: usize, took: Duration) {
        self.proven.fetch_max(bytes, Relaxed);
        if took < QUICK {
            let grow = |size: usize| Some((size.max(bytes) * 5 / 4).min(MAX_BYTES));
            _ = self.size.fetch_update(Relaxed, Relaxed, grow);
        }
    }
}
