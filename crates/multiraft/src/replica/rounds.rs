//! Group commit at a lane's leader, for entries with bodies that several nodes send to it at about the same moment.
//!
//! Nodes that share a lane send their entries in step. The first to arrive opens a *round*, which closes once every
//! node that has lately sent one has joined it, or else after a short window. Its entries then share one append and
//! one sync on each replica. A node that has a lane to itself never waits. This only delays proposals, so it does not
//! bear on safety.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use super::Replica;
use crate::api::{Entry, NodeId};
use crate::message::Refusal;

/// The window is a tick divided by this, for each node that is expected.
const TICK_A_SENDER: u32 = 200;
/// It grows no further beyond this many nodes. It must be short beside the leader's lease of a few ticks.
const MOST_SENDERS: usize = 20;

/// An entry, its deadline, and who waits for its outcome.
pub(super) type Proposal = (Entry, Instant, oneshot::Sender<Result<Bytes, Refusal>>);

/// The rounds of one group, each of which gathers some `T`.
pub(super) struct Rounds<T> {
    /// When each node last sent an entry, if that was within a tick.
    heard: BTreeMap<NodeId, Instant>,
    open: Option<Round<T>>,
}

struct Round<T> {
    gathered: Vec<T>,
    /// The nodes that it still waits for.
    missing: Vec<NodeId>,
    /// Dropped when there are none.
    incomplete: Option<oneshot::Sender<()>>,
}

impl<T> Default for Rounds<T> {
    fn default() -> Self {
        Self { heard: BTreeMap::new(), open: None }
    }
}

impl<T> Rounds<T> {
    /// Notes an entry from `sender`, and returns whether no other node's is expected, so that it need not join a round.
    fn is_alone(&mut self, sender: NodeId, now: Instant, tick: Duration) -> bool {
        self.heard.retain(|_, at| now - *at < tick);
        self.heard.insert(sender, now);
        self.heard.len() == 1
    }

    /// Adds to the open round. If this opens it, returns when it ends at the latest, and what tells that it is whole.
    fn join(
        &mut self,
        sender: NodeId,
        item: T,
        now: Instant,
        tick: Duration,
    ) -> Option<(Instant, oneshot::Receiver<()>)> {
        let mut opened = None;
        let round = self.open.get_or_insert_with(|| {
            let (incomplete, whole) = oneshot::channel();
            opened = Some((now + tick * self.heard.len().min(MOST_SENDERS) as u32 / TICK_A_SENDER, whole));
            Round {
                gathered: Vec::new(),
                missing: self.heard.keys().copied().collect(),
                incomplete: Some(incomplete),
            }
        });
        round.gathered.push(item);
        round.missing.retain(|&other| other != sender);
        if round.missing.is_empty() {
            round.incomplete = None;
        }
        opened
    }

    fn close(&mut self) -> Vec<T> {
        self.open.take().map(|round| round.gathered).unwrap_or_default()
    }
}

impl Replica {
    /// As [`Self::propose`], for an entry from `sender` that may wait for other nodes' to share its append.
    pub(crate) async fn propose_in_round(
        self: Arc<Self>,
        sender: NodeId,
        entry: Entry,
        deadline: Instant,
    ) -> Result<Bytes, Refusal> {
        let (now, tick) = (Instant::now(), self.timing.tick);
        if entry.body.is_empty() || self.rounds.lock().is_alone(sender, now, tick) {
            return self.propose(entry, deadline).await;
        }
        let (answer, outcome) = oneshot::channel();
        let opened = self.rounds.lock().join(sender, (entry, deadline, answer), now, tick);
        if let Some((end, whole)) = opened {
            // One task gives Raft all the entries before Raft runs. It outlives any caller that gives up.
            tokio::spawn(async move {
                _ = timeout_at(end, whole).await;
                let proposals = self.rounds.lock().close();
                let propose = async |(entry, deadline, answer): Proposal| {
                    _ = answer.send(self.propose(entry, deadline).await);
                };
                join_all(proposals.into_iter().map(propose)).await;
            });
        }
        outcome.await.unwrap_or_else(|_| Err(Refusal::Unknown("the node is stopping".into())))
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const TICK: Duration = Duration::from_millis(100);

    #[test]
    fn a_round_waits_briefly_for_just_the_nodes_that_have_lately_sent() {
        let (start, mut rounds) = (Instant::now(), Rounds::default());
        let is_alone = [1, 1, 2, 3, 4].map(|node| rounds.is_alone(NodeId(node), start, TICK));
        assert_eq!(is_alone, [true, true, false, false, false]);

        let (end, mut whole) = rounds.join(NodeId(2), 'a', start, TICK).unwrap();
        assert_eq!(end, start + 2 * MS);
        for (node, item) in [(1, 'b'), (1, 'c'), (4, 'd'), (3, 'e')] {
            assert_eq!(whole.try_recv(), Err(TryRecvError::Empty));
            assert!(rounds.join(NodeId(node), item, start, TICK).is_none());
        }
        assert_eq!(whole.try_recv(), Err(TryRecvError::Closed));
        assert_eq!(String::from_iter(rounds.close()), "abcde");
        assert!(rounds.is_alone(NodeId(3), start + TICK, TICK));
    }
}
