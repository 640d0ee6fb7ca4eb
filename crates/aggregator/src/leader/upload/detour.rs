//! The lane that stands in for a slow one, and for how long.
//!
//! Only an entry can show that a lane is quick again, and its uploads are late if it is not. So a lane that is still slow
//! when it is tried again is left alone for twice as long.

use std::time::Duration;

use state::GroupId;
use tokio::time::Instant;

/// The longest detour is this many times the first. Under one upload in a hundred then goes to a lane that stays slow.
const MOST_TIMES_FIRST: u32 = 32;

/// The last detour, until the usual lane has taken an entry again.
#[derive(Default)]
pub(super) struct Detour(Option<Taken>);

#[derive(Clone, Copy)]
struct Taken {
    lane: GroupId,
    until: Instant,
    length: Duration,
}

impl Detour {
    /// The lane that new entries go to first, unless that is the usual one.
    pub(super) fn lane(&self, now: Instant) -> Option<GroupId> {
        self.0.filter(|taken| now < taken.until).map(|taken| taken.lane)
    }

    /// Notes that `lane` has stood in for the one that an entry went to first. A new detour is `first` long.
    pub(super) fn note_stand_in(&mut self, lane: GroupId, now: Instant, first: Duration) {
        let length = match self.0 {
            Some(Taken { until, length, .. }) if now < until => length,
            Some(Taken { until, length, .. }) if now < until + length => {
                (2 * length).min(MOST_TIMES_FIRST * first)
            }
            _ => first,
        };
        self.0 = Some(Taken { lane, until: now + length, length });
    }

    /// Notes that an entry which `began` then was taken by the lane that it went to first.
    pub(super) fn note_prompt(&mut self, began: Instant) {
        self.0.take_if(|taken| taken.until <= began);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// The seconds at which the usual lane is tried.
    fn tries(seconds: u32, is_slow: impl Fn(u32) -> bool) -> Vec<u32> {
        let (start, mut detour) = (Instant::now(), Detour::default());
        let is_tried = |&second: &u32| {
            let now = start + second * SECOND;
            let is_tried = detour.lane(now).is_none();
            match is_tried && is_slow(second) {
                true => detour.note_stand_in(GroupId(2), now, SECOND),
                false => detour.note_prompt(now),
            }
            is_tried
        };
        (0..seconds).filter(is_tried).collect()
    }

    #[test]
    fn a_lane_that_stays_slow_is_tried_ever_more_seldom() {
        assert_eq!(tries(100, |_| true), [0, 1, 3, 7, 15, 31, 63, 95]);
    }

    #[test]
    fn a_lane_that_is_slow_now_and_then_is_never_left_for_long() {
        assert_eq!(tries(8, |second| second % 2 == 0), Vec::from_iter(0..8));
    }
}
