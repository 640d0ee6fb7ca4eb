//! Cluster time: the latest time that a majority of control's voters have passed, carried forward on
//! this node's monotonic clock. One wrong clock, this node's included, cannot move it.
//!
//! A monotonic clock misses a step of the wall clocks, and stands still while the machine is suspended. So before a
//! timestamp is called too early, [`Core::catch_up_with`](super::Core::catch_up_with) makes sure that cluster time is not merely stale.
//!
//! All of an operator's clocks can step together, since they share a time server. Cluster time follows them at once,
//! but nothing is sealed or expires by a step until it has lasted ten minutes: see [`ClusterClock::proven`].

use std::{collections::BTreeMap, time::Duration};

use arc_swap::ArcSwapOption;
use dap::Time;
use state::NodeId;
use tokio::time::Instant;

/// Clocks this close to each other count as agreeing.
const AGREE_WITHIN: Duration = Duration::from_secs(30);
/// A reading that moves this node's time by more than this is a step.
const SAME_WITHIN: Duration = Duration::from_secs(2);
/// How long a step of the clocks must last before it is believed.
const STEP_DOUBTED_FOR: Duration = Duration::from_secs(600);

/// A time since the epoch, and the moment on the monotonic clock at which it held.
#[derive(Clone, Copy)]
struct Reading(Duration, Instant);

impl Reading {
    /// The time that follows from it at `moment`.
    fn at(self, moment: Instant) -> Duration {
        self.0 + moment.saturating_duration_since(self.1)
    }

    fn bears_out(self, later: Self) -> bool {
        later.0.abs_diff(self.at(later.1)) <= SAME_WITHIN
    }
}

/// What the readings so far have shown.
#[derive(Clone, Copy)]
struct Readings {
    last: Reading,
    /// The last reading that was no step, or whose step has lasted.
    believed: Reading,
    /// While the clocks differ from that: since when, and the earliest time that they have shown.
    step: Option<(Instant, Reading)>,
    /// Control's watermark when this node first knew of one. The clocks may have stepped before the node started.
    origin: Option<Reading>,
}

impl Readings {
    fn first(last: Reading, watermark: Option<Time>) -> Self {
        let origin = watermark.map(|Time(secs)| Reading(Duration::from_secs(secs), last.1));
        Self { last, believed: last, step: None, origin }
    }

    fn followed_by(self, last: Reading) -> Self {
        let (since, earliest) = self.step.unwrap_or((last.1, last));
        let earliest = Reading(earliest.at(last.1).min(last.0), last.1);
        if self.believed.bears_out(last) {
            Self { last, believed: last, step: None, ..self }
        } else if last.1 - since >= STEP_DOUBTED_FOR {
            Self { last, believed: earliest, step: None, ..self }
        } else {
            Self { last, step: Some((since, earliest)), ..self }
        }
    }

    fn steady(&self, moment: Instant) -> Duration {
        self.last.at(moment).min(self.believed.at(moment))
    }

    fn proven(&self, moment: Instant) -> Duration {
        let origin = self.origin.filter(|origin| moment - origin.1 < STEP_DOUBTED_FOR);
        origin.map_or(Duration::MAX, |origin| origin.at(moment)).min(self.steady(moment))
    }
}

/// This node's estimate of cluster time.
#[derive(Default)]
pub(crate) struct ClusterClock {
    readings: ArcSwapOption<Readings>,
}

impl ClusterClock {
    /// Cluster time, once there has been a reading.
    pub(crate) fn now(&self) -> Option<Time> {
        self.time_by(|readings, moment| readings.last.at(moment))
    }

    /// Cluster time, without any step forward that this node has seen in the last ten minutes. It is for judging that
    /// something is too late, where that does no lasting harm.
    pub(crate) fn steady(&self) -> Option<Time> {
        self.time_by(Readings::steady)
    }

    /// The time that has surely passed, for what cannot be undone. It is [steady](Self::steady) time, except that a
    /// node counts on from control's watermark in its first ten minutes.
    pub(crate) fn proven(&self) -> Option<Time> {
        self.time_by(Readings::proven)
    }

    fn time_by(&self, rule: impl FnOnce(&Readings, Instant) -> Duration) -> Option<Time> {
        self.readings.load().as_deref().map(|readings| Time(rule(readings, Instant::now()).as_secs()))
    }

    /// The last reading of the voters' clocks, and its age.
    pub(crate) fn reading(&self) -> Option<(Duration, Duration)> {
        self.readings.load().as_deref().map(|Readings { last, .. }| (last.0, last.1.elapsed()))
    }

    /// Takes a later reading that another node made, if it bears out this node's own time. Otherwise the
    /// reading here grows old, and this node asks the voters itself.
    pub(crate) fn hear(&self, time: Duration, at: Instant, watermark: Option<Time>) {
        let heard = Reading(time, at);
        self.take(heard, watermark, |last| last.is_some_and(|last| last.1 < at && last.bears_out(heard)));
    }

    /// Takes one reading from each voter, or `None` from one that did not answer. Returns the time
    /// that a majority has passed.
    pub(super) fn set(&self, mut readings: Vec<Option<Duration>>, watermark: Option<Time>) -> Option<Time> {
        let all_answered = readings.iter().all(Option::is_some);
        readings.sort_unstable_by(|a, b| b.cmp(a));
        let passed = (*readings.get(readings.len() / 2)?)?;
        // With a voter missing, this may be the reading of a clock that is far behind. A node that
        // went by it would turn sound reports away as too early, so it had better have no time yet.
        let agreed = readings[0].is_some_and(|latest| latest - passed <= AGREE_WITHIN);
        let at = Instant::now();
        self.take(Reading(passed, at), watermark, |last| {
            all_answered || agreed || last.is_some_and(|last| passed > last.at(at))
        });
        Some(Time(passed.as_secs()))
    }

    /// Takes `reading`, if it `is_sound` given the last one.
    fn take(&self, reading: Reading, watermark: Option<Time>, is_sound: impl Fn(Option<Reading>) -> bool) {
        self.readings.rcu(|own| match own.as_deref() {
            known if !is_sound(known.map(|known| known.last)) => own.clone(),
            Some(known) if known.origin.is_some() => Some(known.followed_by(reading).into()),
            // Until there is a watermark, the time may be the founder's alone, and its correction is no step.
            _ => Some(Readings::first(reading, watermark).into()),
        });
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
        rounds
            .iter()
            .for_each(|round| _ = clock.set(round.map(|secs| secs.map(Duration::from_secs)).into(), None));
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
        clock.hear(secs(1000), Instant::now(), None);
        assert_eq!(clock.reading(), None);
        clock.set(vec![Some(secs(1000)); 3], None);
        tokio::time::advance(secs(60)).await;
        for wrong in [1000, 1100] {
            clock.hear(secs(wrong), Instant::now(), None);
            assert_eq!(clock.reading(), Some((secs(1000), secs(60))));
        }
        clock.hear(secs(1061), Instant::now(), None);
        assert_eq!(clock.reading(), Some((secs(1061), secs(0))));
    }

    /// How far proven time is off after each reading. They are five minutes apart, and off by these `errors`.
    async fn proven_errors<const N: usize>(errors: [i64; N]) -> [i64; N] {
        let (clock, start) = (ClusterClock::default(), 1_000_000);
        let mut proven = [0; N];
        for (round, error) in errors.into_iter().enumerate() {
            let truth = start + 300 * round as i64;
            clock.set(vec![Some(Duration::from_secs((truth + error) as u64)); 3], Some(Time(start as u64)));
            proven[round] = clock.proven().unwrap().0 as i64 - truth;
            tokio::time::advance(Duration::from_secs(300)).await;
        }
        proven
    }

    #[tokio::test(start_paused = true)]
    async fn a_step_forward_is_believed_as_far_as_it_has_lasted_ten_minutes() {
        assert_eq!(proven_errors([0, 0, 7200, 7200, 0, 7200, 7200]).await, [0; 7]);
        assert_eq!(proven_errors([0, 0, 7200, 7200, 7200]).await, [0, 0, 0, 0, 7200]);
        assert_eq!(proven_errors([0, 0, 60, 7200, 7200, 7200]).await, [0, 0, 0, 0, 60, 60]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_step_back_counts_at_once_and_so_does_its_prompt_correction() {
        assert_eq!(proven_errors([0, 0, -7200, 0]).await, [0, 0, -7200, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_starts_during_a_step_counts_on_from_the_watermark() {
        assert_eq!(proven_errors([7200, 7200, 0, 0]).await, [0; 4]);
        assert_eq!(proven_errors([7200, 7200, 7200]).await, [0, 0, 7200]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_minority_sets_no_time() {
        assert_eq!(after(&[[None, None, Some(1000)]]), None);
    }
}
