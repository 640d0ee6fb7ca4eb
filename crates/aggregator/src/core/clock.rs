//! Cluster time: the latest time that a majority of control's voters have passed, carried forward on
//! this node's monotonic clock. One wrong clock, this node's included, cannot move it.
//!
//! A monotonic clock misses a step of the wall clocks, and stands still while the machine is suspended. So before a
//! timestamp is called too early, [`Node::catch_up_with`] makes sure that cluster time is not merely stale.

use std::{
    collections::BTreeMap,
    time::{Duration, UNIX_EPOCH},
};

use arc_swap::ArcSwapOption;
use dap::Time;
use futures::future::join_all;
use state::{GroupId, NodeId, control::TaskSettings};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep_until},
};

use crate::{AlarmKind, Node, TransientError};

/// A later answer is too old to count as a reading.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// Clocks this close to each other bear each other out.
const AGREE_WITHIN: Duration = Duration::from_secs(30);
/// How far another node's reading may move this node's time.
const HEARSAY_WITHIN: Duration = Duration::from_secs(2);
/// However many timestamps call for it, the voters' clocks are read no more often than this.
const CATCH_UP_GAP: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct ClusterClock {
    /// The last reading, and when it was taken.
    last: ArcSwapOption<(Duration, Instant)>,
    /// When the last reading that a timestamp called for began, and whether it succeeded. Held during the next.
    caught_up: Mutex<Option<(Instant, bool)>>,
}

impl ClusterClock {
    pub fn now(&self) -> Option<Time> {
        self.since_epoch().map(|time| Time(time.as_secs()))
    }

    fn since_epoch(&self) -> Option<Duration> {
        self.last.load().as_deref().map(|(time, at)| *time + at.elapsed())
    }

    /// The last reading of the voters' clocks, and its age.
    pub fn reading(&self) -> Option<(Duration, Duration)> {
        self.last.load().as_deref().map(|(time, at)| (*time, at.elapsed()))
    }

    /// Takes a later reading that another node made, if it bears out this node's own time. Otherwise the
    /// reading here grows old, and this node asks the voters itself.
    pub fn hear(&self, time: Duration, at: Instant) {
        self.last.rcu(|own| match own.as_deref() {
            Some(&(before, then)) if then < at && time.abs_diff(before + (at - then)) <= HEARSAY_WITHIN => {
                Some((time, at).into())
            }
            _ => own.clone(),
        });
    }

    /// Takes one reading from each voter, or `None` from one that did not answer. Returns the time
    /// that a majority has passed.
    fn set(&self, mut readings: Vec<Option<Duration>>) -> Option<Time> {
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

impl Node {
    /// Sets cluster time afresh, and returns it if a majority answered.
    pub(crate) async fn read_clocks(&self) -> Option<Time> {
        let cache = self.cache()?;
        let voters = cache.metadata.placement.nodes(GroupId::CONTROL);
        let readings = join_all(voters.iter().map(|&voter| self.wall_clock(voter)));
        let (asked, readings) = (Instant::now(), readings.await);
        // If this process was paused meanwhile, the readings are as old as the pause.
        if asked.elapsed() >= 2 * ANSWER_WITHIN {
            return None;
        }
        let answered = voters.iter().zip(&readings).filter_map(|(&voter, &reading)| Some((voter, reading?)));
        let mut clocks = BTreeMap::from_iter(answered);
        let time = self.clock.set(readings);
        if !clocks.contains_key(&self.id) {
            clocks.extend(self.wall_clock(self.id).await.map(|own| (self.id, own)));
        }
        match disagreement(&clocks) {
            Some((behind, ahead, gap)) => {
                let name =
                    |id| cache.metadata.members.get(&id).map_or("a former member", |member| &member.name);
                let detail = format!(
                    "the clock of {} is {} s behind that of {}",
                    name(behind),
                    gap.as_secs(),
                    name(ahead)
                );
                self.alarms.raise(AlarmKind::ClocksDisagree, None, detail);
            }
            None => self.alarms.clear(AlarmKind::ClocksDisagree, None),
        }
        time
    }

    /// A node's wall clock, as the time since the epoch.
    async fn wall_clock(&self, node: NodeId) -> Option<Duration> {
        let time = self.env.groups.clock_of(node, ANSWER_WITHIN).await?;
        Some(time.duration_since(UNIX_EPOCH).unwrap_or_default())
    }

    /// Reads the voters' clocks again if one of `timestamps` is too early by cluster time, but not by this node's
    /// wall clock. If they cannot be read, nobody knows whether it is too early, and that is the node's own trouble.
    pub(crate) async fn catch_up_with(
        &self,
        timestamps: impl Iterator<Item = Time>,
    ) -> Result<(), TransientError> {
        let latest_allowed = self.now().ok_or(TransientError::Starting)?.plus(TaskSettings::MAX_LEAD_SECS);
        match timestamps.filter(|&time| time > latest_allowed).min() {
            // Boxed, because this is rare and every request's future would carry it.
            Some(early) => Box::pin(self.catch_up(early)).await,
            None => Ok(()),
        }
    }

    async fn catch_up(&self, early: Time) -> Result<(), TransientError> {
        let own_time = self.wall_clock(self.id).await.map(|own| Time(own.as_secs()));
        if own_time.is_none_or(|own| early > own.plus(TaskSettings::MAX_LEAD_SECS)) {
            return Ok(());
        }
        let asked = Instant::now();
        let mut last = self.clock.caught_up.lock().await;
        let is_read = match *last {
            Some((began, is_read)) if began > asked => is_read,
            earlier => {
                if let Some((began, _)) = earlier {
                    sleep_until(began + CATCH_UP_GAP).await;
                }
                let began = Instant::now();
                last.insert((began, self.read_clocks().await.is_some())).1
            }
        };
        is_read.then_some(()).ok_or(TransientError::Busy("the cluster's clocks cannot be read"))
    }
}

/// The node whose clock is furthest behind, the one furthest ahead, and the gap, if they do not bear each other out.
fn disagreement(clocks: &BTreeMap<NodeId, Duration>) -> Option<(NodeId, NodeId, Duration)> {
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
        let (clock, secs) = (ClusterClock::default(), Duration::from_secs);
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
