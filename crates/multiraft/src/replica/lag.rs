//! Whether a follower keeps up with its leader. A voter that is far behind is no help to its group: if the other follower
//! stopped, nothing would commit until it had caught up.

use grid::BEAT_TICKS;

use super::standby::CALM_LINGER_TICKS;

/// A follower is behind once it has taken this long to sync and apply what its leader had applied.
const BEHIND_TICKS: u32 = 40;
/// It is no longer behind once that takes at most this long, which is as long as it may take a calm group's standby to hear of a commit
/// and say so.
const CAUGHT_UP_TICKS: u32 = CALM_LINGER_TICKS + 2 * BEAT_TICKS;

/// A leader's measure of one follower's lag. It is in time, since entries come at any rate.
#[derive(Clone, Copy, Default)]
pub(super) struct Lag {
    /// An index that the leader had applied `ticks` ago, and that the follower has yet to report.
    goal: Option<u64>,
    ticks: u32,
    /// Whether it reached the last goal late.
    was_late: bool,
}

impl Lag {
    pub(super) fn count(&mut self, ticks: u32) {
        self.ticks = self.ticks.saturating_add(ticks);
    }

    /// Notes what the follower has synced and applied, and what the leader has applied by now.
    pub(super) fn hear(&mut self, follower: Option<u64>, leader: Option<u64>) {
        if follower >= self.goal.min(leader) {
            let limit = if self.was_late { CAUGHT_UP_TICKS } else { BEHIND_TICKS };
            *self = Self { goal: leader, ticks: 0, was_late: self.ticks > limit && follower < leader };
        }
    }

    /// It also holds for a follower that has been silent for that long.
    pub(super) fn is_behind(&self) -> bool {
        self.was_late || self.ticks > BEHIND_TICKS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ticks at which a follower counts as behind. It is silent from tick 10 to 110, and then applies two entries in a tick,
    /// while its leader applies `rate`.
    fn ticks_behind(rate: u64) -> Vec<u64> {
        let (mut lag, mut applied) = (Lag::default(), 0);
        let is_behind = |tick: &u64| {
            lag.count(1);
            if !(10..110).contains(tick) {
                applied = (applied + 2).min(tick * rate);
                lag.hear(Some(applied), Some(tick * rate));
            }
            lag.is_behind()
        };
        (0..400).filter(is_behind).collect()
    }

    #[test]
    fn a_follower_that_returns_is_behind_until_it_has_nearly_caught_up() {
        // It draws level at tick 209.
        let ticks = ticks_behind(1);
        assert!((194..=209).contains(ticks.last().unwrap()), "{ticks:?}");
        assert_eq!(ticks, Vec::from_iter(50..=*ticks.last().unwrap()));
    }

    #[test]
    fn one_that_has_missed_nothing_is_not_behind_once_it_has_answered() {
        assert_eq!(ticks_behind(0), Vec::from_iter(50..110));
    }
}
