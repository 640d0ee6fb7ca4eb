//! Whose clocks give [cluster time](super::clock).
//!
//! They are those of the nodes that control is placed on. But placement says only what is wanted: during a move, or
//! after `splitsum recover`, control can be up while most of those nodes are gone. Nothing could mend that without the
//! time, so control's real voters then give it, and other members make their number up to three.

use std::time::Duration;

use futures::future::join_all;
use state::{GroupId, NodeId, control::ClusterMetadata};
use tokio::time::Instant;

use super::{CLOCK_TIMEOUT, Core};

/// How many clocks outvote one that is wrong.
const WITNESSES: usize = 3;
/// How many members are asked at most, when control's voters are too few.
const CANDIDATES: usize = 9;

/// Nodes, and what the clock of each showed if it answered.
type Readings = (Vec<NodeId>, Vec<Option<Duration>>);

impl Core {
    /// Reads the clocks that count. `None` if this process was paused meanwhile, so that the readings are old.
    pub(super) async fn ask_witnesses(&self, metadata: &ClusterMetadata) -> Option<Readings> {
        let (placed, readings) = self.ask_clocks(metadata.placement.nodes(GroupId::CONTROL)).await?;
        if 2 * readings.iter().flatten().count() > readings.len() {
            return Some((placed, readings));
        }
        let voters = self.env.groups.voters_if_up(GroupId::CONTROL, CLOCK_TIMEOUT).await;
        if voters.iter().all(|voter| placed.contains(voter)) && voters.len() != 1 {
            return Some((placed, readings));
        }
        let others = metadata.members.keys().filter(|id| !voters.contains(id) && !placed.contains(id));
        let (asked, readings) =
            self.ask_clocks(voters.iter().chain(others).take(CANDIDATES).copied().collect()).await?;
        let answered = asked.into_iter().zip(readings).filter(|(_, reading)| reading.is_some());
        let (nodes, mut readings): Readings = answered.take(WITNESSES).unzip();
        // One clock is believed only if it is the only voter's, as a founder's is. Either of two may be wrong.
        if nodes.len() != 1 || voters != nodes.iter().copied().collect() {
            readings.resize(WITNESSES, None);
        }
        Some((nodes, readings))
    }

    async fn ask_clocks(&self, nodes: Vec<NodeId>) -> Option<Readings> {
        let asked = Instant::now();
        let readings = join_all(nodes.iter().map(|&node| self.wall_clock(node))).await;
        (asked.elapsed() < 2 * CLOCK_TIMEOUT).then_some((nodes, readings))
    }
}
