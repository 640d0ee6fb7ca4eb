//! How large a request gets through to a task's Helper. This works like path MTU discovery.
//!
//! A proxy may refuse a large body, or just close the connection. After a closed connection nobody knows whether the
//! Helper counted the job, so the job can never be split. Real jobs therefore stay within a size that has been seen
//! to pass, and padded test jobs, which are safe to lose, try each larger size first.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::{client::PeerError, prober::Prober};

/// The size that is taken to pass without a test. Its doublings lie just below the round numbers that operators
/// choose as limits: the sixth is 983,040, for nginx's default of 1 MiB.
const FIRST_BYTES: usize = 15 << 10;
/// Other failures than 413 may be a brief outage, so it takes this many in a row to show a limit.
const FAILURES_TO_BELIEVE: u32 = 3;
/// The wait before a size that failed is tried again doubles from the first to the second.
const RETRY_WAITS: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(600)];

/// The limit on one task's requests, as far as it is known.
#[derive(Default)]
pub(crate) struct BodyLimit {
    known: Mutex<Known>,
    /// Held while larger sizes are tried.
    growing: tokio::sync::Mutex<()>,
}

struct Known {
    /// Requests of up to this many bytes pass.
    passes: usize,
    /// Why a larger request last failed, and when one may be tried again.
    obstacle: Option<(PeerError, Instant)>,
    /// How often a larger request has failed. It sets the wait.
    failures: u32,
    /// How many of those came after the last test that passed.
    failures_in_a_row: u32,
}

impl Default for Known {
    fn default() -> Self {
        Self { passes: FIRST_BYTES, obstacle: None, failures: 0, failures_in_a_row: 0 }
    }
}

impl Known {
    /// Whether a request of `bytes` passes, or `None` if that is worth a test now.
    fn judge(&self, bytes: usize) -> Option<Result<bool, PeerError>> {
        if bytes <= self.passes {
            return Some(Ok(true));
        }
        let (error, _) = self.obstacle.as_ref().filter(|(_, until)| Instant::now() < *until)?;
        let is_limit = error.is_too_large() || self.failures_in_a_row >= FAILURES_TO_BELIEVE;
        Some(if is_limit { Ok(false) } else { Err(error.clone()) })
    }

    /// Notes that a small request failed as well, which says nothing of sizes.
    fn note_outage(&mut self, error: PeerError) {
        self.failures_in_a_row = 0;
        self.obstacle = Some((error, Instant::now() + RETRY_WAITS[0]));
    }

    fn fail(&mut self, error: PeerError) {
        // Jobs that were in flight together fail together, so they count as one failure.
        if self.obstacle.as_ref().is_none_or(|(_, until)| *until <= Instant::now()) {
            self.failures += 1;
            self.failures_in_a_row += 1;
        }
        let wait = RETRY_WAITS[0].saturating_mul(2u32.saturating_pow(self.failures.saturating_sub(1)));
        self.obstacle = Some((error, Instant::now() + wait.min(RETRY_WAITS[1])));
    }
}

impl BodyLimit {
    /// Whether a request of `bytes` gets through. Larger sizes are tested, a doubling at a time, as far as needed.
    ///
    /// The tests also show the link's rate, so that a job which would hold a narrow link for long is split before it is sent.
    pub(crate) async fn admits(&self, prober: Prober<'_>, bytes: usize) -> Result<bool, PeerError> {
        let window = prober.client.window_of(prober.task);
        let judge = || match window.most_bytes() {
            Some(most) if bytes as u64 > most => Some(Ok(false)),
            _ => self.known.lock().judge(bytes),
        };
        if let Some(verdict) = judge() {
            return verdict;
        }
        let _growing = self.growing.lock().await;
        loop {
            if let Some(verdict) = judge() {
                return verdict;
            }
            let next = (2 * step_at_most(self.known.lock().passes)).max(FIRST_BYTES);
            let (called, address) = prober
                .client
                .at_any_address(prober.task, async |base| prober.send_padded(base, next).await.into())
                .await;
            match called.outcome {
                // Only a Helper that has received a body can call it invalid.
                Err(error) if !error.is_invalid_body() => {
                    if error.is_too_large() || prober.send_padded(address, 0).await.is_ok() {
                        self.known.lock().fail(error);
                    } else {
                        self.known.lock().note_outage(error);
                    }
                }
                _ => {
                    let mut known = self.known.lock();
                    known.passes = known.passes.max(next);
                    known.failures_in_a_row = 0;
                }
            }
        }
    }

    /// A size that is known to pass, and at most the first that is taken to.
    pub(crate) fn passes(&self) -> usize {
        self.known.lock().passes.min(FIRST_BYTES)
    }

    /// The largest size that passes, while larger ones are known to fail.
    pub(crate) fn believed(&self) -> Option<usize> {
        let known = self.known.lock();
        matches!(known.judge(usize::MAX), Some(Ok(false))).then_some(known.passes)
    }

    /// Notes that the Helper has answered a real job of `bytes`.
    pub(crate) fn note_answered(&self, bytes: usize) {
        let mut known = self.known.lock();
        known.passes = known.passes.max(bytes);
    }

    /// Notes that a real job of `bytes` got a 413. A Helper may also limit what padding does not show, such as the
    /// number of reports.
    pub(crate) fn note_too_large(&self, bytes: usize, refusal: PeerError) {
        let mut known = self.known.lock();
        known.passes = known.passes.min(step_at_most(bytes - 1));
        known.fail(refusal);
    }

    /// Starts again from the size that needs no test.
    pub(crate) fn forget(&self) {
        *self.known.lock() = Known::default();
    }
}

/// The largest size that is at most `bytes`, among the doublings and halvings of [`FIRST_BYTES`].
fn step_at_most(bytes: usize) -> usize {
    let mut step = FIRST_BYTES;
    while step > bytes {
        step /= 2;
    }
    while step > 0 && 2 * step <= bytes {
        step *= 2;
    }
    step
}
