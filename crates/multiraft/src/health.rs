//! Whether this node gets its work done as well as its partners do. It does no I/O, and nothing in it bears on safety.
//!
//! Heartbeats can all be answered while nothing else moves. So each node measures how long its work has been waiting, as
//! a *delay*: a percentage of what that kind of work is allowed.
//!
//! | Work | Is allowed |
//! |---|---|
//! | A heartbeat | [`CALL_TICKS`] |
//! | What is on its way to a partner, as timed by a *probe* that queues behind it | The same for each [`CALL_BYTES`] |
//! | A sync, or an entry that the node leads | A share of the disk's timeout. See [`OwnWork`]. |
//!
//! Partners tell each other their delays. Any two of a triple can commit, so a *pair* is as late as the latest work of
//! either node, or between them. **A node is sick while every pair that it is in is late, and two of its partners make
//! a pair that is much less so.** That is relative: when all are overloaded alike, nobody is sick. And since an idle disk
//! or link proves nothing, the other pair also answers for how it did when it last had work.
//!
//! A sick node gives up the lead, and so may look well only because it is idle. Each time that it falls sick in the
//! lead again, it waits twice as long to be given it back.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use grid::Penalty;
use serde::{Deserialize, Serialize};

use crate::api::{NodeId, Timing, unless_at_end};

/// What a call is allowed. At about twice that, Raft's lease lapses before it can be renewed.
const CALL_TICKS: u32 = 2;
/// A probe is allowed that for each so many bytes before it. A link that carries more is busy, and not sick.
const CALL_BYTES: usize = 256 << 10;
/// More bytes than this excuse nothing further, so that a link which has stopped is late within seconds.
const MAX_EXCUSED_BYTES: usize = 32 * CALL_BYTES;
/// The least time between two large probes of a link, which may be short of room already.
const LARGE_PROBE_TICKS: u32 = 9;
/// A sync is allowed this fraction of the disk's timeout, which by default is as long as a call.
const SYNCS_PER_TIMEOUT: u32 = 25;
/// The other pair's delay must be this many times less.
const MARGIN: u32 = 2;
/// Or this many, if it is late too. Under overload, delays vary widely, and a handover costs much.
const OVERLOAD_MARGIN: u32 = 8;
/// For how long a link is remembered by its last probe behind [`CALL_BYTES`] or more.
const LOADED_TICKS: u32 = 1200;
/// A node is sick once it has been outdone for this many more ticks than it has not, and until that is paid off.
const DEBT_TICKS: u32 = 40;
/// Or once its heartbeats or its disk have failed for this long. Partners take a few beats to notice that a node is back.
const FAILED_TICKS: u32 = 8;
/// The first and the longest time for which a node that fell sick in the lead is not given it back.
const PENALTY_TICKS: [u32; 2] = [50, 6000];

/// How long some work has waited, in percent of what it is allowed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Delay(u32);

impl Delay {
    const ALLOWED: Self = Self(100);
    /// Work that waits this long is as good as not done.
    const STALLED: Self = Self(1000);
    /// A probe has failed, although heartbeats pass. Congestion does that now and then.
    const LOST: Self = Self(u32::MAX - 1);
    const FAILED: Self = Self(u32::MAX);

    fn of(waited: Duration, allowed: Duration) -> Self {
        Self((100.0 * waited.div_duration_f64(allowed)) as u32)
    }

    /// The rule: whether this is late, and `other` is much less so.
    fn is_outdone_by(self, other: Self) -> bool {
        let margin = if other > Self::ALLOWED { OVERLOAD_MARGIN } else { MARGIN };
        self > Self::ALLOWED && self.0 > other.0.saturating_mul(margin)
    }
}

/// How the work goes that a node does by itself.
#[derive(Clone, Copy, Default)]
pub(crate) struct OwnWork {
    pub has_disk_failed: bool,
    /// How long its syncs have lately taken.
    pub sync: Duration,
    /// Whether one is under way. If not, the disk holds up nothing here, but is still no better than a partner's.
    pub is_syncing: bool,
    /// If it leads: the longest that any of those groups has had entries waiting, and applied none. That is allowed the
    /// disk's whole timeout, since it takes several syncs and calls.
    pub standstill: Option<Duration>,
}

/// The calls by which a link is timed. A partner has one of each under way at most.
#[derive(Clone, Copy)]
pub(crate) enum Call {
    Heartbeat,
    Probe,
}

/// What a node says of itself in its answer to heartbeats.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    /// The delays of its links, as release 0.5.0 gives and reads them.
    grades: BTreeMap<NodeId, Grade>,
    /// Whether it should get the lead only if the leader must go.
    stands_back: bool,
    /// Release 0.5.0 ends before this.
    #[serde(deserialize_with = "unless_at_end")]
    delays: Option<Delays>,
    /// For how long each partner has been [out of service](Health::outage). Release 0.6.0 ends before this.
    #[serde(deserialize_with = "unless_at_end")]
    outages: BTreeMap<NodeId, Duration>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Delays {
    own: Delay,
    links: BTreeMap<NodeId, Delay>,
    /// Of those links that have lately had much work, as they were then.
    loaded: BTreeMap<NodeId, Delay>,
    /// Whether it should not get the lead at all.
    is_unfit: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Grade {
    Failing,
    Slow,
    Good,
}

impl Report {
    /// The partners that answered the node's last heartbeat.
    pub(crate) fn answering(self) -> impl Iterator<Item = NodeId> {
        self.grades.into_iter().filter(|&(_, grade)| grade != Grade::Failing).map(|(node, _)| node)
    }

    fn own(&self) -> Delay {
        self.delays.as_ref().map_or(Delay(0), |delays| delays.own)
    }

    fn loaded(&self, to: NodeId) -> Delay {
        self.delays.as_ref().and_then(|delays| delays.loaded.get(&to).copied()).unwrap_or_default()
    }

    fn link(&self, to: NodeId) -> Option<Delay> {
        match (&self.delays, self.grades.get(&to)?) {
            (Some(delays), _) => delays.links.get(&to).copied(),
            (None, Grade::Failing) => Some(Delay::FAILED),
            (None, Grade::Slow) => Some(Delay(2 * Delay::ALLOWED.0)),
            (None, Grade::Good) => Some(Delay(0)),
        }
    }
}

/// What this node knows of its own work and its partners'.
pub(crate) struct Health {
    node: NodeId,
    timing: Timing,
    partners: BTreeMap<NodeId, Partner>,
    work: OwnWork,
    /// The delay of its best pair, while that is outdone.
    outdone: Option<Delay>,
    failed_ticks: u32,
    debt_ticks: u32,
    is_in_debt: bool,
    /// Whether it led when its present sickness began.
    fell_in_the_lead: bool,
    penalty: Penalty,
    has_penalty: bool,
}

#[derive(Default)]
struct Partner {
    calls: [Stopwatch; 2],
    /// Whether it answered the last heartbeat.
    answers: bool,
    /// The time since it last answered one with a disk that works.
    outage: Duration,
    /// Whether this process has had such an answer. If not, its other partners may know of a longer outage.
    has_served: bool,
    ticks_since_probe: u32,
    /// The delay of the last probe behind much work, and for how many more ticks that counts.
    loaded: Option<(Delay, u32)>,
    /// From its last answer.
    report: Report,
}

/// Times one call after another. It counts ticks, so a pause of this process is held against nobody.
#[derive(Default)]
struct Stopwatch {
    /// How long the call under way has lasted, if there is one.
    waited: Option<Duration>,
    allowed: Duration,
    /// Of the last call that ended.
    last: Delay,
}

impl Stopwatch {
    fn delay(&self) -> Delay {
        self.waited.map_or(self.last, |waited| self.last.max(Delay::of(waited, self.allowed)))
    }
}

impl Partner {
    /// The delay of this node's calls to it.
    fn delay(&self) -> Delay {
        let [heartbeat, probe] = self.calls.each_ref().map(Stopwatch::delay);
        if self.answers { heartbeat.max(probe) } else { Delay::FAILED }
    }
}

impl Health {
    pub(crate) fn new(node: NodeId, timing: Timing) -> Self {
        let [first, longest] = PENALTY_TICKS.map(|ticks| ticks * timing.tick);
        Self {
            node,
            timing,
            partners: BTreeMap::new(),
            work: OwnWork::default(),
            outdone: None,
            failed_ticks: 0,
            debt_ticks: 0,
            is_in_debt: false,
            fell_in_the_lead: false,
            penalty: Penalty::new(first, longest),
            has_penalty: false,
        }
    }

    /// Forgets every node but these.
    pub(crate) fn keep(&mut self, partners: &BTreeSet<NodeId>) {
        self.partners.retain(|node, _| partners.contains(node));
    }

    /// Whether to probe the link to `partner`: it `has_work`, or some link is in doubt.
    pub(crate) fn wants_probe(&self, partner: NodeId, has_work: bool) -> bool {
        let is_due = |it: &Partner| {
            if self.doubts_a_link() { it.ticks_since_probe >= LARGE_PROBE_TICKS } else { has_work }
        };
        let is_free = |it: &Partner| it.answers && it.calls[Call::Probe as usize].waited.is_none();
        self.partners.get(&partner).is_some_and(|it| is_free(it) && is_due(it))
    }

    /// Whether a link is late in either direction, although its other end answers. Probes should then be as large as
    /// work is, so that they show whether the other links are any better, and when this one is mended.
    pub(crate) fn doubts_a_link(&self) -> bool {
        self.partners.values().any(|partner| partner.answers && self.link_with(partner) > Delay::ALLOWED)
    }

    /// Notes that a call has been sent to `partner`, behind this many bytes of work.
    pub(crate) fn begin(&mut self, call: Call, partner: NodeId, bytes: usize) {
        let calls = bytes.clamp(CALL_BYTES, MAX_EXCUSED_BYTES) as f64 / CALL_BYTES as f64;
        let partner = self.partners.entry(partner).or_default();
        if matches!(call, Call::Probe) {
            partner.ticks_since_probe = 0;
        }
        let watch = &mut partner.calls[call as usize];
        (watch.waited, watch.allowed) = (Some(Duration::ZERO), CALL_TICKS * self.timing.tick.mul_f64(calls));
    }

    /// Notes that the call has ended, with an answer or none.
    pub(crate) fn end(&mut self, call: Call, partner: NodeId, took: Duration, answer: Option<Report>) {
        if let (Call::Heartbeat, Some(report)) = (call, &answer) {
            self.time_outages(partner, report);
        }
        let Some(partner) = self.partners.get_mut(&partner) else { return };
        let watch = &mut partner.calls[call as usize];
        if watch.waited.take().is_none() {
            return;
        }
        watch.last = if answer.is_some() { Delay::of(took, watch.allowed) } else { Delay::LOST };
        let (delay, was_loaded) = (watch.last, watch.allowed > CALL_TICKS * self.timing.tick);
        match (call, answer) {
            (Call::Heartbeat, Some(report)) => (partner.answers, partner.report) = (true, report),
            // What a node missed while it was down is not held against it when it is back.
            (Call::Heartbeat, None) => (partner.answers, partner.calls) = (false, Default::default()),
            (Call::Probe, Some(_)) if was_loaded => partner.loaded = Some((delay, LOADED_TICKS)),
            (Call::Probe, _) => {}
        }
    }

    fn time_outages(&mut self, from: NodeId, report: &Report) {
        let Some(partner) = self.partners.get_mut(&from) else { return };
        if report.own() < Delay::FAILED {
            (partner.outage, partner.has_served) = (Duration::ZERO, true);
        }
        // Only a first answer counts, or two nodes could drive each other's figures up.
        if !partner.answers {
            for (node, other) in self.partners.iter_mut().filter(|(_, other)| !other.has_served) {
                other.outage = other.outage.max(report.outages.get(node).copied().unwrap_or_default());
            }
        }
    }

    /// For how long `node` has been silent, or has said that its disk has failed. This outlasts a change of leader, and a
    /// restart of this node.
    pub(crate) fn outage(&self, node: NodeId) -> Duration {
        self.partners.get(&node).map_or(Duration::ZERO, |partner| partner.outage)
    }

    /// Counts a wake-up's ticks, and judges this node.
    pub(crate) fn tick(&mut self, now: Instant, ticks: u32, work: OwnWork) {
        for partner in self.partners.values_mut() {
            partner.ticks_since_probe = partner.ticks_since_probe.saturating_add(ticks);
            partner.outage += ticks * self.timing.tick;
            let waits = partner.calls.iter_mut().flat_map(|call| &mut call.waited);
            waits.for_each(|waited| *waited += ticks * self.timing.tick);
            partner.loaded = partner.loaded.and_then(|(delay, left)| Some((delay, left.checked_sub(ticks)?)));
        }
        self.work = work;
        let was_sick = self.is_sick();
        let pairs = self.best_own_pair().zip(self.best_other_pair());
        self.outdone = pairs.filter(|&(own, other)| own.is_outdone_by(other)).map(|(own, _)| own);
        (self.failed_ticks, self.debt_ticks) = match self.outdone {
            Some(Delay::FAILED) => (self.failed_ticks.saturating_add(ticks), self.debt_ticks),
            Some(_) => (0, DEBT_TICKS.min(self.debt_ticks + ticks)),
            None => (0, self.debt_ticks.saturating_sub(ticks)),
        };
        self.is_in_debt = self.debt_ticks == DEBT_TICKS || was_sick && self.debt_ticks > 0;
        match (was_sick, self.is_sick()) {
            (false, true) => self.fell_in_the_lead = work.standstill.is_some(),
            (true, false) if self.fell_in_the_lead => self.penalty.impose(now),
            _ => {}
        }
        self.has_penalty = self.penalty.left(now).is_some();
    }

    fn own_delay(&self, counts_sync: bool) -> Delay {
        let OwnWork { has_disk_failed, sync, standstill, .. } = self.work;
        let sync = if counts_sync { SYNCS_PER_TIMEOUT * sync } else { Duration::ZERO };
        let delay = Delay::of(sync.max(standstill.unwrap_or_default()), self.timing.disk_timeout);
        if has_disk_failed { Delay::FAILED } else { delay }
    }

    fn link_with(&self, partner: &Partner) -> Delay {
        partner.delay().max(partner.report.link(self.node).unwrap_or_default())
    }

    fn best_own_pair(&self) -> Option<Delay> {
        let best = self.partners.values().map(|it| self.link_with(it).max(it.report.own())).min()?;
        Some(best.max(self.own_delay(self.work.is_syncing)))
    }

    fn best_other_pair(&self) -> Option<Delay> {
        let half = |from: &Partner, to| {
            Some(from.report.link(to)?.max(from.report.loaded(to)).max(from.report.own()))
        };
        let pairs = self.partners.iter().flat_map(|a| self.partners.iter().map(move |b| (a, b)));
        pairs.filter_map(|((&a, of_a), (&b, of_b))| Some(half(of_a, b)?.max(half(of_b, a)?))).min()
    }

    /// Whether its partners would do better without this node in the lead, or in front of clients.
    pub(crate) fn is_sick(&self) -> bool {
        self.is_in_debt || self.failed_ticks >= FAILED_TICKS
    }

    /// Whether it is so sick that it would never fill a replica. One that is only busy filling it is not.
    pub(crate) fn is_stalled(&self) -> bool {
        self.is_sick() && self.outdone >= Some(Delay::STALLED)
    }

    /// Whether the link to `target` has stalled, while a third node has a good link with each end.
    pub(crate) fn should_go_around(&self, target: NodeId) -> bool {
        let is_good = |delay| delay <= Delay::ALLOWED;
        let is_way = |via: &Partner| is_good(via.delay()) && via.report.link(target).is_some_and(is_good);
        self.partners.get(&target).is_some_and(|it| it.answers && it.delay() >= Delay::STALLED)
            && self.partners.values().any(is_way)
    }

    /// Whether `node` does not answer this one, but does answer a partner. The fault is then in a link.
    pub(crate) fn answers_only_others(&self, node: NodeId) -> bool {
        let hears_it =
            |via: &Partner| via.answers && via.report.link(node).is_some_and(|it| it < Delay::FAILED);
        !self.partners.get(&node).is_some_and(|it| it.answers) && self.partners.values().any(hears_it)
    }

    /// Whether `partner` has asked not to be given the lead by a leader that can keep it.
    pub(crate) fn stands_back(&self, partner: NodeId) -> bool {
        self.partners.get(&partner).is_some_and(|partner| partner.report.stands_back)
    }

    /// Whether it should not be given the lead at all.
    pub(crate) fn is_unfit(&self, partner: NodeId) -> bool {
        let says_so = |it: &Report| it.delays.as_ref().map_or(it.stands_back, |delays| delays.is_unfit);
        self.partners.get(&partner).is_some_and(|partner| says_so(&partner.report))
    }

    /// What this node says of itself. One that can call nobody gets no reports, but could win no election either.
    pub(crate) fn report(&self) -> Report {
        let grade = |partner: &Partner| match partner.delay() {
            _ if !partner.answers => Grade::Failing,
            delay if delay > Delay::ALLOWED => Grade::Slow,
            _ => Grade::Good,
        };
        let can_call = self.partners.values().any(|partner| partner.answers);
        let is_unfit = self.is_sick() || self.outdone.is_some() || !can_call;
        let links = self.partners.iter().map(|(&id, partner)| (id, partner.delay())).collect();
        let loaded =
            self.partners.iter().filter_map(|(&id, partner)| Some((id, partner.loaded?.0))).collect();
        Report {
            grades: self.partners.iter().map(|(&id, partner)| (id, grade(partner))).collect(),
            stands_back: is_unfit || self.has_penalty,
            delays: Some(Delays { own: self.own_delay(true), links, loaded, is_unfit }),
            outages: self.partners.iter().map(|(&id, partner)| (id, partner.outage)).collect(),
        }
    }
}
