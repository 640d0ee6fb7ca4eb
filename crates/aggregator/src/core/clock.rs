//! Cluster time: the latest time that a majority of control's voters have passed, carried forward on
//! this node's monotonic clock. One wrong clock, this node's included, cannot move it.
//!
//! A monotonic clock misses a step of the wall clocks, and stands still while the machine is suspended. So before a
//! timestamp is called too early, [`Core::catch_up_with`](super::Core::catch_up_with) makes sure that cluster time is not merely stale.
//!
//! All of an operator's clocks can step together, since they share a time server. Cluster time follows them at once,
//! but no upload is refused, nothing is sealed and nothing expires by a step until it has lasted ten minutes: see
//! [`ClusterClock::bounds`] and [`ClusterClock::proven`]. A Leader believes a step forward only once a Helper's clock
//! has made it too, and lets that [witness](Witness) decide between two of its own that disagree.

use std::{collections::BTreeMap, time::Duration};

use arc_swap::ArcSwapOption;
use dap::Time;
use parking_lot::Mutex;
use state::{
    NodeId,
    control::{Advance, TaskSettings},
};
use tokio::time::Instant;

/// Clocks this close to each other count as agreeing.
const AGREE_WITHIN: Duration = Duration::from_secs(30);
/// A reading that moves this node's time by more than this is a step.
const SAME_WITHIN: Duration = Duration::from_secs(2);
/// How long a step of the clocks must last before it is believed.
const STEP_DOUBTED_FOR: Duration = Duration::from_secs(600);
/// Control's watermark trails the right time by no more than this, unless the cluster has been down.
const WATERMARK_LAG: Duration = Duration::from_secs(2 * Advance::EVERY_SECS);
/// How far the other operator's time may be from a clock that it bears out.
const WITNESS_WITHIN: Duration = Duration::from_secs(60);
/// How long the other operator's word counts, and so how long before a step would be believed it is first asked.
const WITNESS_LASTS: Duration = Duration::from_secs(60);
/// The most that a clock which nothing bears out can add to [`TimeBounds::trusted`].
const MAX_OUTVOTED: Duration = Duration::from_secs(24 * 3600);

/// A time that has surely passed, even if all of this operator's clocks have stepped. Only this may decide what cannot be undone,
/// so only this module makes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Proven(Time);

/// The earliest that the time may be. Nothing is called too late by any later time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Earliest(pub Time);

/// The latest that the time may be. Nothing is called too early, and no loss is dated, by any earlier time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Latest(pub Time);

impl Proven {
    pub(crate) fn has_passed(self, time: Time) -> bool {
        time <= self.0
    }

    /// For a command or a file to hold.
    pub(crate) fn time(self) -> Time {
        self.0
    }
}

impl Earliest {
    pub(crate) fn has_passed(self, time: Time) -> bool {
        time <= self.0
    }
}

impl Latest {
    pub(crate) fn may_have_come(self, time: Time) -> bool {
        time <= self.0
    }

    /// Whether a report with this `timestamp` is too early.
    pub(crate) fn is_far_before(self, timestamp: Time) -> bool {
        timestamp > self.0.plus(TaskSettings::MAX_LEAD_SECS)
    }
}

/// The span in which the true time lies. It is one instant unless the clocks have stepped or disagree.
#[derive(Clone, Copy)]
pub struct TimeBounds {
    /// Only what is too late by this time is refused as too late.
    pub earliest: Earliest,
    /// Cluster time, unless a Helper has lately given an earlier one. What is too late by this time is not admitted.
    pub likely: Time,
    /// Cluster time.
    pub now: Time,
    /// What is too early by this time is not admitted. No disputed clock counts towards it unless a Helper bears that out. If a
    /// `recover` lost such a report, nothing would show that its bucket had had any, and the result would lack its mark.
    pub undisputed: Latest,
    /// It is [`Self::latest`], unless one clock alone is days ahead.
    pub trusted: Latest,
    /// Only what is too early by this time is refused as too early.
    pub latest: Latest,
}

impl TimeBounds {
    /// How far the clocks have stepped forward, while that is in doubt.
    pub fn doubted_step_secs(&self) -> u64 {
        self.now.minus(self.earliest.0.0).0
    }
}

/// What the other operator's clocks say.
#[derive(Clone, Copy, Default)]
enum Witness {
    /// There is nobody to ask: this is a Helper, or a Leader with no task.
    #[default]
    Nobody,
    /// A Helper has given this time, if any has.
    Helper(Option<Reading>),
}

impl Witness {
    /// The Helper's time at `moment`, if it has given that lately.
    fn at(self, moment: Instant) -> Option<Duration> {
        let Self::Helper(Some(reading)) = self else { return None };
        (moment.saturating_duration_since(reading.1) < WITNESS_LASTS).then(|| reading.at(moment))
    }

    /// Whether the time may be as late as `reading` says.
    fn allows(self, reading: Reading) -> bool {
        matches!(self, Self::Nobody)
            || self.at(reading.1).is_some_and(|time| time >= reading.0.saturating_sub(WITNESS_WITHIN))
    }
}

/// A time since the epoch, and the moment on the monotonic clock at which it held.
#[derive(Clone, Copy, PartialEq)]
struct Reading(Duration, Instant);

impl Reading {
    /// The time that follows from it at `moment`.
    fn at(self, moment: Instant) -> Duration {
        self.0.saturating_add(moment.saturating_duration_since(self.1))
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
    /// What had surely passed when this node first knew of a watermark: that, or another voter's proof. The clocks may have
    /// stepped before the node started.
    origin: Option<Reading>,
    /// How far the later clock was ahead of the last reading, if only two answered and they disagreed.
    disputed: Option<Duration>,
    /// Whether any reading since this node's start was undisputed. No stop of the cluster then explains a clock that is far ahead.
    has_agreed: bool,
    /// What the other operator had said by the last reading.
    witness: Witness,
}

impl Readings {
    /// A node that has just started has seen no step. But clocks that are far from what has surely `passed` may have made one.
    fn first(last: Reading, passed: Option<Duration>) -> Self {
        let origin = passed.map(|time| Reading(time, last.1));
        let is_far =
            |origin: &Reading| !(origin.0..=origin.0 + WATERMARK_LAG).contains(&(last.0 + SAME_WITHIN));
        let (believed, step) = match origin.filter(is_far) {
            Some(origin) => (origin, Some((last.1, last))),
            None => (last, None),
        };
        Self { last, believed, step, origin, disputed: None, has_agreed: false, witness: Witness::Nobody }
    }

    fn followed_by(self, last: Reading, witness: Witness) -> Self {
        let (since, earliest) = self.step.unwrap_or((last.1, last));
        let earliest = Reading(earliest.at(last.1).min(last.0), last.1);
        if self.believed.bears_out(last) {
            Self { last, believed: last, step: None, ..self }
        } else if last.1 - since >= STEP_DOUBTED_FOR
            && (earliest.0 <= self.believed.at(last.1) + SAME_WITHIN || witness.allows(earliest))
        {
            Self { last, believed: earliest, step: None, ..self }
        } else {
            // A Helper whose own clock is behind still shows that part of a long step was real.
            let passed = witness.at(last.1).map(|time| time.min(earliest.0)).filter(|&time| {
                last.1 - since >= STEP_DOUBTED_FOR && time > self.believed.at(last.1) + WITNESS_WITHIN
            });
            let believed = passed.map_or(self.believed, |time| Reading(time, last.1));
            Self { last, believed, step: Some((since, earliest)), ..self }
        }
    }

    /// Whether the node has believed no reading yet, and so counts on from its origin.
    fn doubts_its_start(&self) -> bool {
        self.step.is_some() && self.origin == Some(self.believed)
    }

    /// Has a node that doubts its start count on from a later `proof`, though from no later time than the clocks show.
    fn helped_by(self, proof: Reading) -> Self {
        let gain = proof.0.min(self.last.at(proof.1)).saturating_sub(self.believed.at(proof.1));
        let believed = Reading(self.believed.0 + gain, self.believed.1);
        if self.doubts_its_start() { Self { believed, origin: Some(believed), ..self } } else { self }
    }

    fn steady(&self, moment: Instant) -> Duration {
        self.last.at(moment).min(self.believed.at(moment))
    }

    /// The latest time that may be right, if a disputed clock counts for `at_most`.
    fn latest(&self, moment: Instant, at_most: Duration) -> Duration {
        let (last, believed) = (self.last.at(moment), self.believed.at(moment));
        // The watermark stands still during a step back, so a node that started in one is behind by the step's age.
        let before_step = if believed > last { believed + STEP_DOUBTED_FOR } else { last };
        before_step.max(last + self.disputed.unwrap_or_default().min(at_most))
    }

    fn proven(&self, moment: Instant, by_others: Option<Reading>) -> Duration {
        let origin = self.origin.filter(|origin| moment - origin.1 < STEP_DOUBTED_FOR);
        let by_others = by_others.map_or(Duration::ZERO, |reading| reading.at(moment));
        origin.map_or(Duration::MAX, |origin| origin.at(moment).max(by_others)).min(self.steady(moment))
    }
}

/// This node's estimate of cluster time.
#[derive(Default)]
pub(crate) struct ClusterClock {
    readings: ArcSwapOption<Readings>,
    witness: Mutex<Witness>,
    /// The most that another of control's voters has said that it has proven.
    proven_by_others: Mutex<Option<Reading>>,
    /// The time that another voter has [counted](Self::counted).
    counted_by_other: Mutex<Option<Reading>>,
}

impl ClusterClock {
    /// Cluster time, once there has been a reading.
    pub(crate) fn now(&self) -> Option<Time> {
        self.time_by(|readings, moment| readings.last.at(moment))
    }

    /// Cluster time, without any step forward that is still in doubt. A node that has just started notices only a
    /// step of over two minutes.
    pub(crate) fn steady(&self) -> Option<Time> {
        self.time_by(Readings::steady)
    }

    /// Cluster time, without a step forward that this node has seen and still doubts. An outage before its start is no such step.
    pub(crate) fn not_seen_to_step_forward(&self) -> Option<Time> {
        self.time_by(|it, moment| {
            let Some(origin) = it.origin else { return it.steady(moment) };
            let time = match origin == it.believed {
                true => it.step.map_or(it.last, |(_, earliest)| earliest).at(moment),
                false => it.steady(moment),
            };
            // Nor is the correction of clocks that were behind the watermark.
            time.max(origin.at(moment).min(it.last.at(moment)))
        })
    }

    /// The times by which uploads are judged. Both give a report the benefit of any doubt.
    pub(crate) fn bounds(&self) -> Option<TimeBounds> {
        let (readings, moment) = (self.readings.load(), Instant::now());
        let readings = readings.as_deref()?;
        let (earliest, now) = (readings.steady(moment), readings.last.at(moment));
        let likely = readings.witness.at(moment).map_or(now, |time| time.clamp(earliest, now));
        let [undisputed, trusted, latest] = [Duration::ZERO, MAX_OUTVOTED, Duration::MAX]
            .map(|at_most| Latest(Time(readings.latest(moment, at_most).as_secs())));
        let [earliest, likely, now] = [earliest, likely, now].map(|time| Time(time.as_secs()));
        Some(TimeBounds { earliest: Earliest(earliest), likely, now, undisputed, trusted, latest })
    }

    /// Cluster time, without any step back that is still in doubt. It is for what must not be dated too early.
    pub(crate) fn not_stepped_back(&self) -> Option<Time> {
        self.time_by(|readings, moment| readings.last.at(moment).max(readings.believed.at(moment)))
    }

    /// Cluster time or, while two clocks disagree without a third, the later of them. A Helper calls a report too early only
    /// by this, since that loses it at some Leaders, whereas one that is taken early still counts in its own bucket.
    pub(crate) fn later_of_two(&self) -> Option<Time> {
        self.time_by(|readings, moment| readings.last.at(moment) + readings.disputed.unwrap_or_default())
    }

    /// The [later of two](Self::later_of_two), unless that is over a day ahead of the time that has been [counted](Self::counted).
    pub(crate) fn later_if_plausible(&self) -> Option<Time> {
        let at_most = self.counted().map(|counted| Time((counted + MAX_OUTVOTED).as_secs()));
        self.later_of_two().map(|later| later.min(at_most.unwrap_or(later))).max(self.now())
    }

    /// The time as a running node has counted it on from an undisputed reading. There is none after a stop of the whole cluster, until
    /// the clocks agree.
    pub(crate) fn counted(&self) -> Option<Duration> {
        let own = self.readings.load().as_deref().filter(|it| it.has_agreed).map(|it| it.last);
        own.or(*self.counted_by_other.lock()).map(|reading| reading.at(Instant::now()))
    }

    /// Notes the time that another voter has just said that it has [counted](Self::counted).
    pub(super) fn hear_count(&self, time: Duration) {
        *self.counted_by_other.lock() = Some(Reading(time, Instant::now()));
    }

    /// The time that a Helper tells its Leader: cluster time, or a disputed later clock that the `leader`'s agrees with.
    pub(crate) fn told_to(&self, leader: Option<Time>) -> Option<Time> {
        self.time_by(|readings, moment| {
            let now = readings.last.at(moment);
            let later = now + readings.disputed.unwrap_or_default();
            let is_right = |Time(secs)| later.abs_diff(Duration::from_secs(secs)) <= WITNESS_WITHIN;
            if leader.is_some_and(is_right) { later } else { now }
        })
    }

    /// Whether the clocks have stepped, and it is not yet known whether rightly.
    pub(crate) fn is_stepping(&self) -> bool {
        self.readings.load().as_deref().is_some_and(|readings| readings.step.is_some())
    }

    /// Whether they have stepped, and that has not lasted long enough to be believed, whatever a Helper says.
    pub(crate) fn has_just_stepped(&self) -> bool {
        let step = self.readings.load().as_deref().and_then(|readings| readings.step);
        step.is_some_and(|(since, _)| since.elapsed() < STEP_DOUBTED_FOR)
    }

    /// The time that has surely passed, for what cannot be undone. It is [steady](Self::steady) time, except that a
    /// node counts on from control's watermark in its first ten minutes, or from [another's proof](Self::hear_proof).
    pub(crate) fn proven(&self) -> Option<Proven> {
        self.time_by(|readings, moment| readings.proven(moment, *self.proven_by_others.lock())).map(Proven)
    }

    /// Whether `time` has passed by [proven](Self::proven) time.
    pub(crate) fn has_proven(&self, time: Time) -> bool {
        self.proven().is_some_and(|proven| proven.has_passed(time))
    }

    /// Proven time for another node, unrounded. Until there is a watermark, nothing is proven.
    pub(crate) fn proof(&self) -> Option<Duration> {
        let readings = self.readings.load_full().filter(|readings| readings.origin.is_some())?;
        Some(readings.proven(Instant::now(), *self.proven_by_others.lock()))
    }

    /// Notes the [proof](Self::proof) that one of control's voters has just given.
    pub(crate) fn hear_proof(&self, time: Duration) {
        let (mut known, now) = (self.proven_by_others.lock(), Instant::now());
        *known = Some(Reading(known.map_or(time, |known| known.at(now).max(time)), now));
        self.readings.rcu(|own| own.as_deref().map(|own| own.helped_by(Reading(time, now)).into()));
    }

    /// Whether the clocks were far from any time that was proven when this node started, and it has believed none since.
    pub(crate) fn doubts_its_start(&self) -> bool {
        self.readings.load().as_deref().is_some_and(Readings::doubts_its_start)
    }

    /// The latest time that has surely passed by another's word: the `watermark`, or a voter's proof.
    fn vouched_for(&self, watermark: Option<Time>, moment: Instant) -> Option<Duration> {
        let proof = self.proven_by_others.lock().map_or(Duration::ZERO, |proof| proof.at(moment));
        watermark.map(|Time(secs)| Duration::from_secs(secs).max(proof))
    }

    /// Whether this node has yet to run for ten minutes with a watermark.
    pub(crate) fn is_new(&self) -> bool {
        let origin = self.readings.load().as_deref().and_then(|readings| readings.origin);
        origin.is_none_or(|origin| origin.1.elapsed() < STEP_DOUBTED_FOR)
    }

    /// Whether proven time trails steady time.
    pub(crate) fn proves_less_than_it_reads(&self) -> bool {
        self.proven().map(|proven| proven.0.plus(SAME_WITHIN.as_secs())) < self.steady()
    }

    /// Proven time, or what a node that has just started can prove beyond that: the time that it has `kept` from before its
    /// restart, and steady time as far beyond the date at which the cluster was `restored` as this node has run.
    pub(super) fn proven_with(&self, restored: Option<Time>, kept: Option<Time>) -> Option<Proven> {
        let counted_from = |Time(secs)| {
            self.time_by(|readings, moment| {
                let began = readings.origin.map_or(moment, |origin| origin.1);
                Reading(Duration::from_secs(secs), began).at(moment).min(readings.steady(moment))
            })
        };
        Some(self.proven()?).max(restored.and_then(counted_from).max(kept.min(self.now())).map(Proven))
    }

    /// Whether only two clocks gave the last reading, and disagreed. Cluster time may then be far behind.
    pub(crate) fn is_disputed(&self) -> bool {
        self.readings.load().as_deref().is_some_and(|readings| readings.disputed.is_some())
    }

    /// Says whether this cluster has a Helper, without whose word no step forward is believed.
    pub(crate) fn expect_witness(&self, has_helper: bool) {
        let mut witness = self.witness.lock();
        *witness = match *witness {
            _ if !has_helper => Witness::Nobody,
            Witness::Nobody => Witness::Helper(None),
            known => known,
        };
    }

    /// Whether a Helper's time would settle a doubt: a dispute, or a step forward that has lasted nearly long enough.
    pub(crate) fn wants_witness(&self) -> bool {
        self.readings.load().as_deref().is_some_and(|&Readings { last, believed, step, disputed, .. }| {
            let has_lasted =
                step.is_some_and(|(since, _)| since.elapsed() + WITNESS_LASTS >= STEP_DOUBTED_FOR);
            disputed.is_some() || (has_lasted && last.0 > believed.at(last.1))
        })
    }

    /// Notes the time that a Helper has just given.
    pub(crate) fn hear_witness(&self, Time(secs): Time) {
        *self.witness.lock() = Witness::Helper(Some(Reading(Duration::from_secs(secs), Instant::now())));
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
        self.take(watermark, |known| {
            let known = known.filter(|known| known.last.1 < at && known.last.bears_out(heard))?;
            Some((heard, known.disputed))
        });
    }

    /// Takes one reading from each voter, or `None` from one that did not answer. Returns cluster time, unless they
    /// were too few to set it.
    pub(super) fn set(&self, mut readings: Vec<Option<Duration>>, watermark: Option<Time>) -> Option<Time> {
        let (middle, missing) = (readings.len() / 2, readings.iter().filter(|it| it.is_none()).count());
        readings.sort_unstable_by(|a, b| b.cmp(a));
        // The median, if the missing clocks are all ahead, and if they are all behind.
        let (latest, passed) = ((*readings.get(middle.checked_sub(missing)?)?)?, readings[middle]?);
        let at = Instant::now();
        let witness = self.witness.lock().at(at);
        let bears_out = |clock: Duration| witness.is_some_and(|time| time.abs_diff(clock) <= WITNESS_WITHIN);
        self.take(watermark, |known| {
            if latest - passed <= AGREE_WITHIN {
                return Some((Reading(passed, at), None));
            }
            if bears_out(latest) && latest - passed > 2 * WITNESS_WITHIN {
                return Some((Reading(latest, at), Some(Duration::ZERO)));
            }
            // Either of the two may be the wrong one. A time that has surely passed stands in for the missing voter.
            let own = known.map(|known| known.last.at(at));
            let time = own.or_else(|| self.vouched_for(watermark, at))?.clamp(passed, latest);
            Some((
                Reading(time, at),
                Some(if bears_out(passed) { MAX_OUTVOTED.min(latest - time) } else { latest - time }),
            ))
        });
        self.now()
    }

    /// Takes the reading that `next` makes of the earlier ones, if any, and by how much it is disputed.
    fn take(
        &self,
        watermark: Option<Time>,
        next: impl Fn(Option<&Readings>) -> Option<(Reading, Option<Duration>)>,
    ) {
        let witness = *self.witness.lock();
        self.readings.rcu(|own| {
            let Some((reading, disputed)) = next(own.as_deref()) else { return own.clone() };
            let readings = match own.as_deref() {
                Some(known) if known.origin.is_some() => known.followed_by(reading, witness),
                // Until there is a watermark, the time may be the founder's alone, and its correction is no step.
                _ => Readings::first(reading, self.vouched_for(watermark, reading.1)),
            };
            let has_agreed = readings.has_agreed || disputed.is_none();
            Some(Readings { disputed, has_agreed, witness, ..readings }.into())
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
    async fn without_a_watermark_two_clocks_set_the_first_time_only_if_they_agree() {
        assert_eq!(after(&[[None, Some(1001), Some(1000)]]), Some(1000));
        assert_eq!(after(&[[None, Some(5), Some(1000)]]), None);
    }

    /// The bounds of a node that starts with these clocks, and a watermark of a million.
    fn first_bounds(clocks: [Option<u64>; 3]) -> [u64; 2] {
        let clock = ClusterClock::default();
        clock.set(clocks.map(|secs| secs.map(Duration::from_secs)).into(), Some(Time(1_000_000)));
        clock.bounds().map(|bounds| [bounds.earliest.0.0, bounds.latest.0.0]).unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn the_watermark_stands_in_for_a_missing_voter_between_two_that_disagree() {
        let right = Some(1_000_050);
        assert_eq!(first_bounds([None, right, Some(5)]), [1_000_000, 1_000_050]);
        assert_eq!(first_bounds([None, right, Some(1_000_110)]), [1_000_050, 1_000_110]);
        assert_eq!(first_bounds([None, right, Some(999_000_000)]), [1_000_050, 999_000_000]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_helper_decides_between_two_clocks_that_disagree() {
        for (helper, time) in [(1_000_040, 1_000_050), (2_000_010, 2_000_000), (u64::MAX, 1_000_050)] {
            let clock = ClusterClock::default();
            clock.hear_witness(Time(helper));
            let clocks = [None, Some(1_000_050), Some(2_000_000)].map(|secs| secs.map(Duration::from_secs));
            assert_eq!(clock.set(clocks.into(), Some(Time(1_000_000))), Some(Time(time)));
            assert!(clock.is_disputed());
            let latest = if helper == 1_000_040 { 1_086_450 } else { 2_000_000 };
            assert_eq!(clock.bounds().unwrap().latest.0, Time(latest));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_helper_that_is_behind_bears_out_a_step_as_far_as_its_own_time() {
        let clock = ClusterClock::default();
        clock.expect_witness(true);
        let read = |secs| clock.set(vec![Some(Duration::from_secs(secs)); 3], Some(Time(1_000_000)));
        read(2_000_000);
        tokio::time::advance(STEP_DOUBTED_FOR).await;
        clock.hear_witness(Time(2_000_000));
        read(2_000_600);
        assert_eq!(clock.proven(), Some(Proven(Time(2_000_000))));
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_starts_counts_on_from_another_s_proof_but_not_beyond_the_clocks() {
        let clock = ClusterClock::default();
        clock.set(vec![Some(Duration::from_secs(1100)); 3], None);
        assert_eq!(clock.proof(), None);
        clock.set(vec![Some(Duration::from_secs(1100)); 3], Some(Time(1000)));
        for (heard, proven) in [(900, 1000), (1050, 1050), (1020, 1050), (9000, 1100)] {
            clock.hear_proof(Duration::from_secs(heard));
            assert_eq!(clock.proven(), Some(Proven(Time(proven))));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_proof_that_comes_after_a_doubted_start_ends_the_doubt_as_far_as_it_goes() {
        let clock = ClusterClock::default();
        let read = || clock.set(vec![Some(Duration::from_secs(2000)); 3], Some(Time(1000)));
        read();
        for (heard, earliest) in [(900, 1000), (1500, 1500), (9000, 2000)] {
            assert!(clock.doubts_its_start());
            clock.hear_proof(Duration::from_secs(heard));
            assert_eq!(clock.bounds().unwrap().earliest.0, Time(earliest));
            read();
        }
        assert!(!clock.is_stepping());
    }

    #[tokio::test(start_paused = true)]
    async fn a_first_reading_that_is_far_from_the_watermark_is_a_step() {
        assert_eq!(first_bounds([Some(1_000_050); 3]), [1_000_050; 2]);
        assert_eq!(first_bounds([Some(2_000_000); 3]), [1_000_000, 2_000_000]);
        assert_eq!(first_bounds([Some(500_000); 3]), [500_000, 1_000_600]);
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
            proven[round] = clock.proven().unwrap().0.0 as i64 - truth;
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
    async fn a_step_just_after_an_outage_is_seen() {
        let clock = ClusterClock::default();
        for secs in [2_000_000, 9_000_000] {
            clock.set(vec![Some(Duration::from_secs(secs)); 3], Some(Time(1_000_000)));
            assert_eq!(clock.not_seen_to_step_forward(), Some(Time(2_000_000)));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_minority_sets_no_time() {
        assert_eq!(after(&[[None, None, Some(1000)]]), None);
    }

    #[test]
    fn three_of_five_clocks_that_agree_give_the_time_and_two_do_not() {
        let read = |secs: [Option<u64>; 5]| {
            let clock = ClusterClock::default();
            let now = clock.set(secs.map(|it| it.map(Duration::from_secs)).into(), Some(Time(1000)));
            now.map(|now| (now.0, clock.is_disputed()))
        };
        let (right, wrong) = (Some(1000), Some(9000));
        assert_eq!(read([wrong, wrong, right, right, right]), Some((1000, false)));
        assert_eq!(read([wrong, None, right, right, right]), Some((1000, false)));
        assert_eq!(read([wrong, wrong, None, None, right]), Some((1000, true)));
        assert_eq!(read([None, None, None, right, right]), None);
    }
}
