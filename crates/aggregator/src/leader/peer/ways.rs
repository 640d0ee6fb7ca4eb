//! Which way a request takes to one of the Helper's addresses: straight, or on a [detour](super::detour). This has no I/O.
//!
//! Probes are small, so a path can pass them and still lose every job. A way that has let a request time out, and then
//! passes the probes, is *blamed*: probes say nothing of it, and others are preferred for a time that doubles with each
//! relapse. If the Helper is merely slow, every way is blamed in turn, and a job at worst crosses the cluster once more.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use grid::Penalty;
use state::NodeId;
use tokio::time::Instant;

/// For how long a way is blamed. Trying it again costs each job under way one timeout.
const BLAME: Penalty = Penalty::new(Duration::from_secs(30), Duration::from_secs(960));

/// One of the Helper's base URLs, and the authority that it is trusted by.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Destination {
    /// The Helper's public URL, which its addresses have in common.
    pub helper: String,
    pub base: String,
    pub ca_pem: Option<String>,
}

/// The member through which requests go, if any.
type Way = Option<NodeId>;

/// What this node knows of its ways to its Helpers.
#[derive(Default)]
pub(super) struct Ways {
    probed: BTreeMap<Destination, Probed>,
    /// By Helper and not by address, or each of its addresses would cost a timeout of its own. Each has its last time.
    blamed: BTreeMap<String, BTreeMap<Way, (Penalty, Instant)>>,
}

#[derive(Default)]
struct Probed {
    /// What the last round of probes chose.
    way: Way,
    /// The ways on which requests have timed out since that began.
    losers: BTreeSet<Way>,
}

impl Ways {
    /// The way for the next request.
    pub(super) fn choose(&self, to: &Destination, now: Instant) -> Way {
        let mut siblings = self.probed.iter().filter(|(other, _)| other.helper == to.helper);
        let borrowed = || self.blamed_at(to, None, now).and_then(|_| siblings.find_map(|(_, it)| it.way));
        self.probed.get(to).and_then(|it| it.way).or_else(borrowed)
    }

    /// Notes that a request has failed, and whether it `is_lost` without a word. Returns whether probes are to begin.
    pub(super) fn note_failure(&mut self, to: &Destination, way: Way, is_lost: bool) -> bool {
        let is_new = !self.probed.contains_key(to);
        self.probed.entry(to.clone()).or_default().losers.extend(is_lost.then_some(way));
        is_new
    }

    /// The ways that have lost requests since this was last asked.
    pub(super) fn take_losers(&mut self, to: &Destination) -> BTreeSet<Way> {
        self.probed.get_mut(to).map(|it| std::mem::take(&mut it.losers)).unwrap_or_default()
    }

    /// Notes that one of those passes the probes.
    pub(super) fn blame(&mut self, to: &Destination, way: Way, now: Instant) {
        let ways = self.blamed.entry(to.helper.clone()).or_default();
        let (penalty, at) = ways.entry(way).or_insert((BLAME, now));
        penalty.impose(now);
        *at = now;
    }

    /// When the way was last blamed, if that still counts.
    fn blamed_at(&self, to: &Destination, way: Way, now: Instant) -> Option<Instant> {
        let &(penalty, at) = self.blamed.get(&to.helper)?.get(&way)?;
        penalty.left(now).map(|_| at)
    }

    /// The order in which to probe: the straight way and then those through `members`, but blamed ones last, in turn.
    pub(super) fn rank(
        &self,
        to: &Destination,
        members: impl Iterator<Item = NodeId>,
        now: Instant,
    ) -> Vec<Way> {
        let mut ways = Vec::from_iter([None].into_iter().chain(members.map(Some)));
        ways.sort_by_key(|&way| self.blamed_at(to, way, now));
        ways
    }

    /// Notes what a round of probes has chosen.
    pub(super) fn set(&mut self, to: &Destination, way: Way) {
        self.probed.entry(to.clone()).or_default().way = way;
    }

    /// Returns whether the probes are over: there is no detour to keep, and no loss to look into.
    pub(super) fn end_probes(&mut self, to: &Destination) -> bool {
        let is_over = self.probed.get(to).is_none_or(|it| it.way.is_none() && it.losers.is_empty());
        if is_over {
            self.probed.remove(to);
        }
        is_over
    }
}
