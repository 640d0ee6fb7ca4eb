//! How large a client's bulk requests are.
//!
//! A request can fail for its size alone: a slow link does not carry it in time, or a proxy has a limit. That can show as
//! 408, 413, a timeout, a broken connection or anything that a relay says. So any such failure makes the next request
//! smaller, and quick successes bring the size back. A direct 429 or 503, or a connection that was not made, is not one.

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

/// The size at which a bulk request is cut, unless one report alone is larger.
pub(crate) struct BulkSize(AtomicUsize);

impl BulkSize {
    pub(crate) fn new() -> Self {
        Self(MAX_BYTES.into())
    }

    /// How many reports of this length the next request holds.
    pub(crate) fn reports(&self, report_bytes: usize) -> usize {
        (self.0.load(Relaxed) / report_bytes.max(1)).max(1)
    }

    /// Takes in a request of this many `bytes` that has failed. Those that fail together cut the size once.
    pub(crate) fn note_failure(&self, bytes: usize, took: Duration) {
        self.0.fetch_min(bytes / if took < QUICK { CUT } else { SLOW_CUT }, Relaxed);
    }

    /// Takes in one that was answered. The size grows by a quarter, so a fixed limit costs about one request in seven.
    pub(crate) fn note_success(&self, bytes: usize, took: Duration) {
        if took < QUICK {
            let grow = |size: usize| Some((size.max(bytes) * 5 / 4).min(MAX_BYTES));
            _ = self.0.fetch_update(Relaxed, Relaxed, grow);
        }
    }
}
