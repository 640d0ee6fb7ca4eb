//! How long a Helper has to answer. Like TCP's retransmission timeout, it follows the time that answers have taken.
//!
//! A request that times out has used the link and the Helper for nothing. So a fixed timeout below the usual time
//! to answer would waste most of both, just when a backlog needs them.

use std::time::Duration;

use tokio::time::Instant;

/// A request gets this many times the slowest recent answer's time. A window that doubles can double that time.
const MARGIN: u32 = 4;
/// A slow answer counts half as much after each such time.
const HALF_LIFE: Duration = Duration::from_secs(60);
/// The least timeout doubles with each failure, this often.
const MAX_DOUBLINGS: u32 = 4;

/// The slowest recent answer's time, and when it came.
#[derive(Default)]
pub(crate) struct Patience(Option<(Duration, Instant)>);

impl Patience {
    fn slowest(&self, now: Instant) -> Duration {
        let faded = |(took, at): (Duration, Instant)| {
            took.mul_f64(0.5f64.powf((now - at).div_duration_f64(HALF_LIFE)))
        };
        self.0.map_or(Duration::ZERO, faded)
    }

    pub(crate) fn note_answer(&mut self, now: Instant, took: Duration) {
        if took >= self.slowest(now) {
            self.0 = Some((took, now));
        }
    }

    /// The timeout of a request that has had this many `failures`. A quick Helper gets the `least` at first.
    pub(crate) fn timeout(&self, now: Instant, least: Duration, failures: u32) -> Duration {
        let doubled = |times: u32| least * (1 << times.min(MAX_DOUBLINGS));
        (MARGIN * self.slowest(now)).clamp(doubled(failures), doubled(MAX_DOUBLINGS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_timeout_follows_slow_answers_and_returns_once_they_are_quick() {
        let (mut patience, start, secs) = (Patience::default(), Instant::now(), Duration::from_secs);
        assert_eq!(
            [0, 1, 9].map(|failures| patience.timeout(start, secs(5), failures)),
            [5, 10, 80].map(secs)
        );
        patience.note_answer(start, secs(6));
        patience.note_answer(start, secs(1));
        let later = [0, 60, 600].map(|after| patience.timeout(start + secs(after), secs(5), 0));
        assert_eq!(later, [24, 12, 5].map(secs));
    }
}
