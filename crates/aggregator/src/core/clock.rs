//! Cluster time: the latest time that a majority of control's voters have passed, carried forward on
//! this node's monotonic clock. One wrong clock, this node's included, cannot move it.
//!
//! A monotonic clock misses a step of the wall clocks, and stands still while the machine is suspended. So before a
//! timestamp is called too early, [`Core::catch_up_with`](super::Core::catch_up_with) makes sure that cluster time is not merely stale.

use std::{collections::BTreeMap, time::Duration};

use arc_swap::ArcSwapOption;
use dap::Time;
use state::NodeId;
use tokio::time::Instant;

/// Clocks this close to each other count as agreeing.
const AGREE_WITHIN: Duration = Duration::from_secs(30);
/// How far a reading that another node passes on may move this node's time.
const HEARSAY_WITHIN: Duration = Duration::from_secs(2);

/// This node's estimate of cluster time.
#[derive(Default)]
pub(crate) struct ClusterClock {
    /// The last reading, and when it was taken.
    last: ArcSwapOption<(Duration, Instant)>,
}

impl ClusterClock {
    /// Cluster time, once there has been a reading.
    pub(crate) fn now(&self) -> Option<Time> {
        self.since_epoch().map(|time| Time(time.as_secs()))
    }

    fn since_epoch(&self) -> Option<Duration> {
        self.last.load().as_deref().map(|(time, at)| *time + at.elapsed())
    }

    /// The last reading of the voters' clocks, and its age.
    pub(crate) fn reading(&self) -> Option<(Duration, Duration)> {
        self.last.load().as_deref().map(|(time, at)| (*time, at.elapsed()))
    }

    /// Takes a later reading that another node made, if it bears out this node's own time. Otherwise the
    /// reading here grows old, and this node asks the voters itself.
    pub(crate) fn hear(&self, time: Duration, at: Instant) {
        self.last.rcu(|own| match own.as_deref() {
            Some(&(before, then)) if then < at && time.abs_diff(before + (at - then)) <= HEARSAY_WITHIN => {
                Some((time, at).into())
            }
            _ => own.clone(),
        });
    }

    /// Takes one reading from each voter, or `None` from one that did not answer. Returns the time
    /// that a majority has passed.
    pub(super) fn set(&self, mut readings: Vec<Option<Duration>>) -> Option<Time> {
        let all_answered = readings.iter().all(Option::is_some);
        readings.sort_unstable_by(|a, b| b.cmp(a));
        let passed = (*readings.get(readings.len() / 2)?)?;
        // With a voter missing, this may be the reading of a clock that is far behind. A node that
        // went by it would turn sound reports away as too early, so it had better have no time yet.
        let agreed = readings[0].is_some_and(|latest| latest - passed <= AGREE_WITHIN);
        if all_answered || agreed || self.since_epoch().is_some_and(|current| passed > current) {
            self.last.store(Some((passed, Instant::now()).into()));
        }
        Some(Time(passed.as_secs()))
    }
}

/// The node whose clock is furthest behind, the one furthest ahead, and the gap, if they do not bear each other out.
pub(super) fn disagreement(clocks: &BTreeMap<NodeId, Duration>) -> Option<(NodeId, NodeId, Duration)> {
    let (&behind, &earliest) = clocks.iter().min_by_key(|&(_, time)| time)?;
    let (&ahead, &latest) = clocks.iter().max_by_key(|&(_, time)| time)?;
    (latest - earliest > AGREE_WITHIN).then_some((behind, ahead, latest - earliest))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(rounds: &[[Option<u64>; 3]]) -> Option<u64> {
        let clock = ClusterClock::default();
        rounds.iter().for_each(|round| _ = clock.set(round.map(|secs| secs.map(Duration::from_secs)).into()));
        clock.now().map(|time| time.0)
    }

    #[tokio::test(start_paused = true)]
    async fn one_wrong_clock_moves_nothing() {
        assert_eq!(after(&[[Some(1000), Some(9_999_999), Some(1000)]]), Some(1000));
        assert_eq!(after(&[[Some(1000), Some(5), Some(1000)]]), Some(1000));
        assert_eq!(after(&[[Some(1000); 3], [None, Some(9_999_999), Some(1000)]]), Some(1000));
        assert_eq!(after(&[[Some(1000); 3], [None, Some(5), Some(1000)]]), Some(1000));
    }

    #[tokio::test(start_paused = true)]
    async fn two_clocks_set_the_first_time_only_if_they_agree() {
        assert_eq!(after(&[[None, Some(1001), Some(1000)]]), Some(1000));
        assert_eq!(after(&[[None, Some(5), Some(1000)]]), None);
    }

    #[tokio::test(start_paused = true)]
    async fn another_node_renews_a_reading_but_neither_sets_nor_moves_the_time() {
        let clock = ClusterClock::default();
        let secs = Duration::from_secs;
        clock.hear(secs(1000), Instant::now());
        assert_eq!(clock.reading(), None);
        clock.set(vec![Some(secs(1000)); 3]);
        tokio::time::advance(secs(60)).await;
        for wrong in [1000, 1100] {
            clock.hear(secs(wrong), Instant::now());
            assert_eq!(clock.reading(), Some((secs(1000), secs(60))));
        }
        clock.hear(secs(1061), Instant::now());
        assert_eq!(clock.reading(), Some((secs(1061), secs(0))));
    }

    #[tokio::test(start_paused = true)]
    async fn a_minority_sets_no_time() {
        assert_eq!(after(&[[None, None, Some(1000)]]), None);
    }
}
