//! Whether late reports are still rushing into an interval, as they do after an outage.
//!
//! A seal refuses every later report, so the Leader holds it while the interval's count grows quickly. This file makes
//! that judgement from a series of counts, and has no clock or I/O. Collectors never see the counts.

use std::time::Duration;

use dap::{Interval, Task, Time};
use state::aggregates::Fill;
use tokio::time::Instant;

/// Growth by up to this share of the interval's own average rate is a trickle, and is not waited for.
const TRICKLE: f64 = 1.0 / 8.0;
/// How long a rush must have paused to count as over.
const QUIET: Duration = Duration::from_secs(5);
/// A count that has not been seen to grow is watched for this fraction of the quiet time.
const GLANCES_PER_QUIET: u32 = 10;
/// The longest that a seal is held.
const HOLD_LIMIT_SECS: u64 = 600;

/// How long one task's seals wait. Each wait shrinks with short buckets, so that their collectors keep up.
#[derive(Clone, Copy)]
pub(super) struct Patience {
    bucket_secs: u64,
}

impl Patience {
    pub(super) fn of(task: &Task) -> Self {
        Self { bucket_secs: task.time_precision_secs }
    }

    /// How long a count is watched if it has not been seen to grow.
    pub(super) fn glance(self) -> Duration {
        self.quiet() / GLANCES_PER_QUIET
    }

    /// Whether a hold that began at `since` may go on. A start in the future came from a wrong clock, and does not
    /// lengthen it.
    pub(super) fn allows_hold(self, since: Time, now: Time) -> bool {
        now.0.abs_diff(since.0) < HOLD_LIMIT_SECS.min(self.bucket_secs / 2)
    }

    fn quiet(self) -> Duration {
        QUIET.min(Duration::from_secs(self.bucket_secs) / 60)
    }
}

/// What is known of the reports that enter an interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Flow {
    /// It has been watched for less than a glance.
    Unknown,
    Rush,
    Calm,
}

/// Watches the count of one interval.
pub(super) struct Inflow {
    patience: Patience,
    interval_secs: u64,
    /// The count that growth is measured from, and when it was seen.
    mark: Option<(Instant, u64)>,
    has_grown: bool,
    /// What the last look found.
    is_calm: bool,
}

impl Inflow {
    /// If an earlier watch may have seen a rush, and `was_held`, a glance could fall into one of its pauses.
    pub(super) fn new(patience: Patience, interval: Interval, was_held: bool) -> Self {
        let interval_secs = (interval.end.0 - interval.start.0).saturating_mul(patience.bucket_secs);
        Self { patience, interval_secs, mark: None, has_grown: was_held, is_calm: false }
    }

    /// When a count that has not been seen to grow will have been watched for a glance. No look before that can show calm.
    pub(super) fn glance_ends_at(&self) -> Option<Instant> {
        self.mark.filter(|_| !self.has_grown).map(|(at, _)| at + self.patience.glance())
    }

    /// Notes the interval's count at `now`.
    ///
    /// A count from before the watch began, `earlier`, saves the glance if it shows calm, so that a collector that
    /// asks for one old bucket after another pays for a single glance. It never shows a rush, which may be long over.
    pub(super) fn see(&mut self, now: Instant, fill: Fill, earlier: Option<(Instant, Fill)>) -> Flow {
        // No other count only grows. One that fell as copies were found to be duplicates would hide a rush.
        let count = fill.stored;
        let needed = if self.has_grown { self.patience.quiet() } else { self.patience.glance() };
        // The count is rounded, or a collector could learn it by finding the rate at which the hold ends.
        let trickle_per_sec =
            TRICKLE * fill.aggregated.next_power_of_two() as f64 / self.interval_secs as f64;
        let exceeds_trickle = |from: u64, span: Duration| {
            count.saturating_sub(from) as f64 > trickle_per_sec * span.as_secs_f64()
        };

        // Looks are rare among many tasks. Spread over so long, the start of a rush would be a trickle, so the watch begins again.
        // That happens at most every other look, so slow counts cannot hold a seal for ever.
        let was_calm = std::mem::take(&mut self.is_calm);
        self.mark.take_if(|(at, _)| was_calm && !self.has_grown && now - *at > QUIET);
        let (marked_at, marked) = *self.mark.get_or_insert_with(|| match earlier {
            Some((at, fill)) if !self.has_grown && !exceeds_trickle(fill.stored, needed) => (at, fill.stored),
            _ => (now, count),
        });
        let span = now - marked_at;
        if exceeds_trickle(marked, span.max(needed)) {
            (self.mark, self.has_grown) = (Some((now, count)), true);
            Flow::Rush
        } else if span >= needed {
            // The mark follows, so that a long calm does not hide the start of a rush.
            (self.mark, self.is_calm) = (Some((now - needed, count)), true);
            Flow::Calm
        } else if self.has_grown {
            Flow::Rush
        } else {
            Flow::Unknown
        }
    }
}

#[cfg(test)]
mod tests {
    use dap::Bucket;

    use super::*;

    const HOURLY: Patience = Patience { bucket_secs: 3600 };

    /// When an hour is first calm, if its count at each millisecond is looked at ten times a second from `first_ms`.
    /// `earlier_ms` is the time of a count from before that.
    fn calm_at_ms(earlier_ms: Option<u64>, first_ms: u64, count: impl Fn(u64) -> u64) -> u64 {
        let (mut inflow, began) = (Inflow::new(HOURLY, Interval::of(Bucket(7)), false), Instant::now());
        let look = |ms| {
            (began + Duration::from_millis(ms), Fill { stored: count(ms), aggregated: count(ms), pending: 0 })
        };
        let is_calm = |&ms: &u64| inflow.see(look(ms).0, look(ms).1, earlier_ms.map(look)) == Flow::Calm;
        (first_ms..1_000_000).step_by(100).find(is_calm).unwrap()
    }

    #[test]
    fn a_still_count_or_a_trickle_costs_one_glance() {
        assert_eq!(calm_at_ms(None, 0, |_| 100), 500);
        assert_eq!(calm_at_ms(None, 0, |ms| 10_000_000 + 150 * ms / 1000), 500);
    }

    #[test]
    fn an_earlier_count_can_save_the_glance_but_never_starts_a_hold() {
        assert_eq!(calm_at_ms(Some(0), 60_000, |_| 100), 60_000);
        assert_eq!(calm_at_ms(Some(0), 60_000, |ms| ms.min(100)), 60_500);
        // Spread over the time since that count, this rush would be a trickle.
        let begins_late = |ms: u64| 300_000 + (ms.clamp(59_000, 70_000) - 59_000) / 6;
        assert!(calm_at_ms(Some(0), 60_000, begins_late) > 70_000);
    }

    #[test]
    fn a_rush_at_half_of_the_hour_s_own_rate_or_more_is_waited_out_whatever_the_hour_s_size() {
        for size in [30_000, 300_000, 200_000_000] {
            for halves in [1, 4, 100] {
                let calm_at = calm_at_ms(None, 0, |ms| size + size * halves * ms.min(20_000) / 7_200_000);
                assert!((20_000..=25_000).contains(&calm_at), "{size}, {halves}: {calm_at}");
            }
        }
    }

    #[test]
    fn a_rush_that_has_just_begun_is_not_averaged_over_a_long_gap_between_looks() {
        let (mut inflow, began) = (Inflow::new(HOURLY, Interval::of(Bucket(7)), false), Instant::now());
        let flows = [(0, 0), (500, 0), (50_000, 200), (50_500, 300)].map(|(ms, late)| {
            let fill = Fill { stored: 300_000 + late, aggregated: 300_000, pending: late };
            inflow.see(began + Duration::from_millis(ms), fill, None)
        });
        assert_eq!(flows, [Flow::Unknown, Flow::Calm, Flow::Unknown, Flow::Rush]);
    }

    #[test]
    fn a_rush_is_waited_out_through_its_pauses() {
        assert_eq!(calm_at_ms(None, 0, |ms| 1000 + 1000 * ms.min(12_000).div_ceil(4000)), 13_100);
    }

    #[test]
    fn a_hold_ends_at_its_limit_also_if_its_start_is_in_the_future() {
        let allows = |patience: Patience, since| patience.allows_hold(Time(since), Time(10_000));
        assert!(allows(HOURLY, 9401) && allows(HOURLY, 10_001));
        assert!(!allows(HOURLY, 9400) && !allows(HOURLY, 800_000));
        assert!(!allows(Patience { bucket_secs: 60 }, 9970));
    }
}
