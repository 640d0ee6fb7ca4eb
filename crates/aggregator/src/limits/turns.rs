//! Keeps large uploads from filling the queues that small ones must pass through.
//!
//! A lane writes its entries in order, so a small upload waits for every byte that was submitted before it. While small
//! uploads are arriving, large ones therefore take turns at a short window of bytes in flight, and the rest wait
//! outside. Without small uploads there is no window.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::memory::{Budget, Permit};

/// An upload up to this size is small, and never waits here.
const SMALL_BYTES: usize = 32 << 10;
/// The bytes of large uploads that may be on their way to a lane. They take about 10 ms to store.
const WINDOW_BYTES: u64 = 1 << 20;
/// How long the window stays after a small upload.
const WINDOW_LASTS: Duration = Duration::from_secs(1);
/// A large upload that has waited this long goes ahead anyway, so the window refuses nothing while a lane is down.
const MAX_WAIT: Duration = Duration::from_secs(3);

/// The window for large uploads to one node.
pub(crate) struct UploadTurns {
    window: Budget,
    last_small: Mutex<Option<Instant>>,
}

impl Default for UploadTurns {
    fn default() -> Self {
        Self { window: Budget::bytes(WINDOW_BYTES), last_small: Mutex::default() }
    }
}

impl UploadTurns {
    pub(crate) fn note_small(&self) {
        *self.last_small.lock() = Some(Instant::now());
    }

    /// Waits until an upload of `bytes` may be submitted. Hold the result until it is stored.
    pub(crate) async fn take(&self, bytes: usize) -> Option<Permit> {
        if bytes <= SMALL_BYTES {
            self.note_small();
            return None;
        }
        if self.last_small.lock().is_none_or(|at| at.elapsed() >= WINDOW_LASTS) {
            return None;
        }
        // Boxed, because every upload's future would carry it.
        Box::pin(timeout(MAX_WAIT, self.window.wait_for(bytes as u64))).await.ok()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const LARGE: usize = WINDOW_BYTES as usize;

    #[tokio::test(start_paused = true)]
    async fn large_uploads_take_turns_only_while_small_ones_arrive() {
        let turns = UploadTurns::default();
        let passes = |bytes| turns.take(bytes).now_or_never().is_some();
        let _alone = turns.take(LARGE).await;
        assert!(passes(LARGE));

        assert!(passes(SMALL_BYTES));
        let first = turns.take(LARGE).await;
        assert!(!passes(LARGE) && passes(SMALL_BYTES));
        drop(first);
        let _stuck = turns.take(LARGE).await;
        let began = Instant::now();
        turns.take(LARGE).await;
        assert_eq!(began.elapsed(), MAX_WAIT);
        assert!(passes(LARGE));
    }
}
