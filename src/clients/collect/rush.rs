//! Whether late reports are still rushing into an interval, as they do after an outage.
//!
//! A batch is sealed as soon as it has its minimum, and every later report is refused. So the follower watches the
//! interval's count, and asks for the batch only once the count has stopped growing.

use std::time::{Duration, Instant};

/// Growth by up to this share of the count in each second is a trickle, and is not waited for.
const TRICKLE_PER_SEC: f64 = 0.001;
/// How long a count is watched if it has not been seen to grow.
const GLANCE: Duration = Duration::from_secs(1);
/// The glance takes at most this fraction of a bucket, so that a follower of short buckets keeps up.
const GLANCES_PER_BUCKET: u32 = 20;
/// How many glances a rush must have paused for to count as over.
const GLANCES_AFTER_RUSH: u32 = 5;

/// Watches the count of one interval.
pub(super) struct Rush {
    glance: Duration,
    limit: Duration,
    /// When the interval was first seen with its minimum.
    enough_at: Option<Instant>,
    /// The count that growth is measured from, and when it was seen.
    mark: Option<(Instant, u64)>,
    has_grown: bool,
}

impl Rush {
    /// A watch that holds a batch back for no more than `limit`.
    pub(super) fn new(bucket: Duration, limit: Duration) -> Self {
        let glance = GLANCE.min(bucket / GLANCES_PER_BUCKET);
        Self { glance, limit, enough_at: None, mark: None, has_grown: false }
    }

    /// Notes that the interval is below its minimum, so that any count seen later is growth.
    pub(super) fn saw_short(&mut self, now: Instant) {
        (self.enough_at, self.mark) = (None, Some((now, 0)));
    }

    /// Notes the interval's count. Returns how long to wait before looking again, or `None` if it is time to ask.
    pub(super) fn saw(&mut self, reports: u64, now: Instant) -> Option<Duration> {
        let enough_at = *self.enough_at.get_or_insert(now);
        let (marked_at, marked) = *self.mark.get_or_insert((now, reports));
        let span = self.quiet().max(now - marked_at);
        if reports.saturating_sub(marked) as f64 > marked as f64 * TRICKLE_PER_SEC * span.as_secs_f64() {
            (self.mark, self.has_grown) = (Some((now, reports)), true);
        } else if now - marked_at >= self.quiet() {
            self.mark = Some((now - self.quiet(), reports));
            return None;
        }
        (now - enough_at < self.limit).then_some(self.glance)
    }

    /// Whether the count has been seen to grow.
    pub(super) fn has_grown(&self) -> bool {
        self.has_grown
    }

    fn quiet(&self) -> Duration {
        self.glance * if self.has_grown { GLANCES_AFTER_RUSH } else { 1 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    /// The second at which the follower asks, given the count at each second.
    fn asks_at(limit_secs: u64, count: impl Fn(u64) -> Option<u64>) -> u64 {
        let (mut rush, began) = (Rush::new(HOUR, Duration::from_secs(limit_secs)), Instant::now());
        let asks = |&second: &u64| {
            let now = began + Duration::from_secs(second);
            let Some(reports) = count(second) else {
                rush.saw_short(now);
                return false;
            };
            rush.saw(reports, now).is_none()
        };
        (0..10_000).find(asks).unwrap()
    }

    #[test]
    fn a_still_count_or_a_trickle_costs_one_glance() {
        assert_eq!(asks_at(600, |_| Some(100)), 1);
        assert_eq!(asks_at(600, |second| Some(10_000_000 + 150 * second)), 1);
    }

    #[test]
    fn a_rush_is_waited_out_through_its_pauses() {
        assert_eq!(asks_at(600, |second| Some(500 + 1000 * second.min(10))), 15);
        let bursts = |second: u64| second.checked_sub(50).map(|since| 1000 + 1000 * (since.min(12) / 4));
        assert_eq!(asks_at(600, bursts), 67);
    }

    #[test]
    fn an_endless_rush_is_waited_for_only_up_to_the_limit() {
        assert_eq!(asks_at(600, |second| second.checked_sub(1000).map(|since| 100 + 1000 * since)), 1600);
        assert_eq!(asks_at(0, |second| Some(100 + 1000 * second)), 0);
    }
}
