//! How well this node and its partners can call each other, and whether it should therefore stand back. It does no I/O.
//!
//! A leader's heartbeats can all be answered while it gets no work done: its links are too slow for Raft's lease, or
//! its partners cannot call it to forward their requests. So each node grades its own calls to each partner, and sends
//! those grades with its answers to heartbeats. A *link* is as good as the worse of its two directions.
//!
//! A node is *outclassed* while two of its partners have a better link to each other than any that it has. That is
//! relative, so the three of a triple never all are.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::api::NodeId;

/// A call is late after this many ticks. At about twice that, Raft's lease lapses before it can be renewed.
const LATE_TICKS: u32 = 2;
/// Calls are slow once they have been late for this many more ticks than they were not, and until that is paid off.
const SLOW_DEBT_TICKS: u32 = 15;
/// The most that is owed, and so how long calls must be prompt again before they count as good.
const MAX_DEBT_TICKS: u32 = 30;
/// For how long a node must be outclassed before that counts. Partners take a few beats to notice that it is back.
const OUTCLASSED_TICKS: u32 = 8;

/// How calls in one direction go, from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Grade {
    Failing,
    Slow,
    Good,
}

/// What a node says of itself in its answer to heartbeats. Release 0.4.0 sends none.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    /// How its calls to each of its partners go.
    calls: BTreeMap<NodeId, Grade>,
    /// Whether it should not be given the lead.
    stands_back: bool,
}

impl Report {
    /// The partners that answered the node's last call.
    pub(crate) fn answering(self) -> impl Iterator<Item = NodeId> {
        self.calls.into_iter().filter(|&(_, grade)| grade != Grade::Failing).map(|(node, _)| node)
    }
}

/// What this node knows of the links among itself and its partners.
pub(crate) struct Reach {
    node: NodeId,
    partners: BTreeMap<NodeId, Partner>,
    outclassed_ticks: u32,
}

#[derive(Default)]
struct Partner {
    /// For how many ticks the call under way has lasted, if there is one.
    waited_ticks: Option<u32>,
    /// Whether the last call that ended was answered, and whether it was late.
    was_answered: bool,
    was_late: bool,
    debt_ticks: u32,
    is_slow: bool,
    /// From its last answer.
    report: Report,
}

impl Partner {
    fn grade(&self) -> Grade {
        match (self.was_answered, self.is_slow) {
            (false, _) => Grade::Failing,
            (true, true) => Grade::Slow,
            (true, false) => Grade::Good,
        }
    }

    fn tick(&mut self, ticks: u32) {
        self.waited_ticks = self.waited_ticks.map(|waited| waited.saturating_add(ticks));
        // The time for which a node is down is not held against it when it is back.
        if !self.was_answered {
            return;
        }
        self.debt_ticks = if self.was_late || self.waited_ticks > Some(LATE_TICKS) {
            MAX_DEBT_TICKS.min(self.debt_ticks + ticks)
        } else {
            self.debt_ticks.saturating_sub(ticks)
        };
        self.is_slow = self.debt_ticks >= SLOW_DEBT_TICKS || self.is_slow && self.debt_ticks > 0;
    }
}

impl Reach {
    pub(crate) fn new(node: NodeId) -> Self {
        Self { node, partners: BTreeMap::new(), outclassed_ticks: 0 }
    }

    /// Forgets every node but these.
    pub(crate) fn keep(&mut self, partners: &BTreeSet<NodeId>) {
        self.partners.retain(|node, _| partners.contains(node));
    }

    /// Notes that heartbeats have been sent to `partner`.
    pub(crate) fn call(&mut self, partner: NodeId) {
        self.partners.entry(partner).or_default().waited_ticks = Some(0);
    }

    /// Notes that the call has ended, after this many ticks by the clock, with an answer or none.
    pub(crate) fn hear(&mut self, partner: NodeId, ticks: f64, answer: Option<Report>) {
        let Some(partner) = self.partners.get_mut(&partner) else { return };
        partner.waited_ticks = None;
        (partner.was_answered, partner.was_late) = (answer.is_some(), ticks > LATE_TICKS.into());
        if let Some(report) = answer {
            partner.report = report;
        }
    }

    /// Counts a wake-up's ticks.
    pub(crate) fn tick(&mut self, ticks: u32) {
        self.partners.values_mut().for_each(|partner| partner.tick(ticks));
        let said = |from: &NodeId, to: &NodeId| self.partners.get(from)?.report.calls.get(to).copied();
        let own_link = |(id, partner): (&NodeId, &Partner)| {
            partner.grade().min(said(id, &self.node).unwrap_or(Grade::Good))
        };
        let own = self.partners.iter().map(own_link).max();
        let pairs = self.partners.keys().flat_map(|a| self.partners.keys().map(move |b| (a, b)));
        let theirs = pairs.filter_map(|(a, b)| said(a, b).min(said(b, a))).max();
        self.outclassed_ticks = if own < theirs { self.outclassed_ticks.saturating_add(ticks) } else { 0 };
    }

    /// Whether its partners would do better without this node in the lead, or in front of clients.
    pub(crate) fn is_outclassed(&self) -> bool {
        self.outclassed_ticks >= OUTCLASSED_TICKS
    }

    /// Whether `partner` has asked not to be given the lead.
    pub(crate) fn stands_back(&self, partner: NodeId) -> bool {
        self.partners.get(&partner).is_some_and(|partner| partner.report.stands_back)
    }

    /// What this node says of itself. One that can call nobody gets no reports, but could win no election either.
    pub(crate) fn report(&self) -> Report {
        let calls = BTreeMap::from_iter(self.partners.iter().map(|(&id, partner)| (id, partner.grade())));
        let can_call = calls.values().any(|&grade| grade != Grade::Failing);
        Report { calls, stands_back: self.outclassed_ticks > 0 || !can_call }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Triple([Reach; 3]);

    impl Triple {
        fn new() -> Self {
            let mut triple = Self([0, 1, 2].map(|node| Reach::new(NodeId(node))));
            triple.run(5, |_, _| Some(0.0));
            triple
        }

        /// On each tick every node calls the others. `takes` gives a call's ticks, or `None` if it fails.
        fn run(&mut self, ticks: u32, takes: impl Fn(u32, u32) -> Option<f64>) {
            for _ in 0..ticks {
                for (from, to) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
                    let answer = takes(from, to).map(|_| self.0[to as usize].report());
                    self.0[from as usize].call(NodeId(to));
                    self.0[from as usize].hear(NodeId(to), takes(from, to).unwrap_or(0.0), answer);
                }
                self.0.iter_mut().for_each(|reach| reach.tick(1));
            }
        }

        fn outclassed(&self) -> [bool; 3] {
            self.0.each_ref().map(Reach::is_outclassed)
        }
    }

    #[test]
    fn a_distant_node_stands_back_until_its_links_have_been_good_for_a_while() {
        let mut triple = Triple::new();
        let distant = |from, to| Some(if from == 0 || to == 0 { 3.4 } else { 0.0 });
        triple.run(10, distant);
        assert_eq!(triple.outclassed(), [false; 3]);
        triple.run(30, distant);
        assert_eq!(triple.outclassed(), [true, false, false]);
        triple.run(20, |_, _| Some(0.0));
        assert!(triple.0[1].stands_back(NodeId(0)));
        triple.run(15, |_, _| Some(0.0));
        assert!(!triple.0[1].stands_back(NodeId(0)));
    }

    #[test]
    fn nobody_stands_back_for_one_bad_link_or_when_all_are_as_bad() {
        let mut triple = Triple::new();
        triple.run(100, |from, to| (from + to != 1).then_some(0.0));
        assert_eq!(triple.outclassed(), [false; 3]);
        triple.run(100, |_, _| Some(3.4));
        assert_eq!(triple.outclassed(), [false; 3]);
    }

    #[test]
    fn the_time_for_which_a_node_was_down_is_not_held_against_it() {
        let mut triple = Triple::new();
        triple.run(100, |from, to| (from != 0 && to != 0).then_some(0.0));
        triple.run(3, |_, _| Some(0.0));
        assert!(triple.outclassed() == [false; 3] && !triple.0[1].stands_back(NodeId(0)));
    }
}
