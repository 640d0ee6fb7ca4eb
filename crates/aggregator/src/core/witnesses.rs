//! Whose clocks give [cluster time](super::clock).
//!
//! They are those of the nodes that control is placed on. But placement says only what is wanted: during a move, or
//! after `splitsum recover`, control can be up while most of those nodes are gone. Nothing could mend that without the
//! time, so control's real voters then give it, and other members make their number up to three.
//!
//! A node that cannot call most of those it needs asks for their clocks through its partners, as it does for the metadata.

use std::{
    collections::BTreeSet,
    time::{Duration, UNIX_EPOCH},
};

use bytes::Bytes;
use futures::future::{join_all, select_ok};
use state::{GroupId, NodeId, control::ClusterMetadata, format};
use tokio::time::Instant;

use super::Core;

/// How long a node has to say what its clock shows. A later answer would be too old to count.
pub(super) const CLOCK_TIMEOUT: Duration = Duration::from_secs(1);
/// The first byte of a call that asks for a third node's clock.
pub(crate) const CALL_TAG: u8 = b't';
/// The one byte of a call for a node's proven time.
pub(crate) const PROOF_TAG: u8 = b'P';
/// The one byte of a call for the time that a node has [counted](super::clock::ClusterClock::counted).
pub(crate) const COUNT_TAG: u8 = b'C';
/// How many clocks outvote one that is wrong.
const WITNESSES: usize = 3;
/// How many members are asked at most, when control's voters are too few.
const CANDIDATES: usize = 9;

/// Nodes, and what the clock of each showed if it answered.
type Readings = (Vec<NodeId>, Vec<Option<Duration>>);

impl Core {
    /// A node's wall clock, as the time since the epoch.
    pub(super) async fn wall_clock(&self, node: NodeId) -> Option<Duration> {
        let time = self.env.groups.clock_of(node, CLOCK_TIMEOUT).await?;
        Some(time.duration_since(UNIX_EPOCH).unwrap_or_default())
    }

    /// Reads the clocks that count. `None` if this process was paused meanwhile, so that the readings are old.
    pub(super) async fn ask_witnesses(&self, metadata: &ClusterMetadata) -> Option<Readings> {
        let (placed, readings) = self.ask_clocks(metadata.placement.nodes(GroupId::CONTROL)).await?;
        if is_majority(&readings) {
            return Some((placed, readings));
        }
        if let Some(readings) = self.ask_through_partners(metadata, &placed, &readings).await {
            return Some((placed, readings));
        }
        let voters = self.env.groups.voters_if_up(GroupId::CONTROL, CLOCK_TIMEOUT).await;
        if voters.iter().all(|voter| placed.contains(voter)) && voters.len() != 1 {
            return Some((placed, readings));
        }
        let others = metadata.members.keys().filter(|id| !voters.contains(id) && !placed.contains(id));
        let (asked, readings) =
            self.ask_clocks(voters.iter().chain(others).take(CANDIDATES).copied().collect()).await?;
        // A control that `recover` has left with one voter must tell the time before more nodes can join.
        let wanted = voters.len().clamp(WITNESSES, metadata.copies.count());
        let answered = asked.into_iter().zip(readings).filter(|(_, reading)| reading.is_some());
        let (nodes, mut readings): Readings = answered.take(wanted).unzip();
        // One clock is believed only if it is the only voter's, as a founder's is. Either of two may be wrong.
        if nodes.len() != 1 || voters != nodes.iter().copied().collect() {
            readings.resize(wanted, None);
        }
        Some((nodes, readings))
    }

    async fn ask_clocks(&self, nodes: Vec<NodeId>) -> Option<Readings> {
        let asked = Instant::now();
        let readings = join_all(nodes.iter().map(|&node| self.wall_clock(node))).await;
        (asked.elapsed() < 2 * CLOCK_TIMEOUT).then_some((nodes, readings))
    }

    /// Reads the clocks of `nodes` afresh, through partners for those that gave no `direct` reading. `None` unless most answer.
    async fn ask_through_partners(
        &self,
        metadata: &ClusterMetadata,
        nodes: &[NodeId],
        direct: &[Option<Duration>],
    ) -> Option<Vec<Option<Duration>>> {
        let is_silent = |node: &NodeId| nodes.iter().zip(direct).any(|it| it == (node, &None));
        let partners = BTreeSet::from_iter(metadata.placement.partners(self.id).filter(|id| !is_silent(id)));
        if partners.is_empty() {
            return None;
        }
        let through = async |partner, node| {
            let call = format::append(&node, vec![CALL_TAG]).into();
            let answer = self.env.groups.call(partner, call, CLOCK_TIMEOUT).await.ok_or(())?;
            format::decode::<Duration>(&answer).map_err(drop)
        };
        let read = async |&node: &NodeId| {
            if !is_silent(&node) {
                return self.wall_clock(node).await;
            }
            let ways = Vec::from_iter(partners.iter().map(|&partner| Box::pin(through(partner, node))));
            select_ok(ways).await.ok().map(|(reading, _)| reading)
        };
        let asked = Instant::now();
        let readings = join_all(Vec::from_iter(nodes.iter().map(read))).await;
        (asked.elapsed() < 2 * CLOCK_TIMEOUT && is_majority(&readings)).then_some(readings)
    }

    /// Tells this node's clock what control's other voters have proven. An answer that comes late is only too small.
    pub(crate) async fn ask_for_proofs(&self, metadata: &ClusterMetadata, timeout: Duration) {
        let ask = async |voter| {
            self.clock_call(voter, PROOF_TAG, timeout).await.map(|it| self.clock.hear_proof(it))
        };
        let voters = metadata.placement.nodes(GroupId::CONTROL);
        join_all(voters.into_iter().filter(|&voter| voter != self.id).map(ask)).await;
    }

    /// Tells this node's clock the latest time that one of `voters` has counted, if any has.
    pub(super) async fn ask_for_count(&self, voters: impl Iterator<Item = NodeId>) {
        let others = Vec::from_iter(voters.filter(|&voter| voter != self.id));
        let counts =
            join_all(others.into_iter().map(|voter| self.clock_call(voter, COUNT_TAG, CLOCK_TIMEOUT)));
        counts.await.into_iter().flatten().max().inspect(|&time| self.clock.hear_count(time));
    }

    async fn clock_call(&self, node: NodeId, tag: u8, timeout: Duration) -> Option<Duration> {
        format::decode(&self.env.groups.call(node, Bytes::from(vec![tag]), timeout).await?).ok()
    }

    /// Answers a node that [asks for a count](Self::ask_for_count).
    pub(crate) fn tell_count(&self) -> Option<Bytes> {
        Some(format::append(&self.clock.counted()?, Vec::new()).into())
    }

    /// Answers a node that [asks for proofs](Self::ask_for_proofs).
    pub(crate) fn tell_proof(&self) -> Option<Bytes> {
        Some(format::append(&self.clock.proof()?, Vec::new()).into())
    }

    /// Answers a partner that asks for the clock of a node that it cannot call.
    pub(crate) async fn relay_clock(&self, call: &[u8]) -> Option<Bytes> {
        let reading = self.wall_clock(format::decode(call).ok()?).await?;
        Some(format::append(&reading, Vec::new()).into())
    }
}

fn is_majority(readings: &[Option<Duration>]) -> bool {
    2 * readings.iter().flatten().count() > readings.len()
}
