//! A start without a matching mark is a recovery: the disk may be an old copy, which looks valid from inside.
//!
//! The replica takes no part until every other member of the newest membership that it can find has told it
//! their term and log position, in two rounds. It adopts that term and never votes in it. Until its own synced log
//! reaches that position it acknowledges entries, but backs no candidate who is behind it, and never stands.
//!
//! Both rounds count. Whatever an earlier life acknowledged, it told a leader. If that leader still leads when it
//! answers the first round, its position covers the acknowledgement. If not, it has made its last commit, and the
//! second round reaches the rest of that commit's quorum. `tests/recovery_model` checks these rules.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use futures::future::join_all;
use openraft::Vote;

use super::Replica;
use crate::NodeId;
use crate::log::Store;
use crate::message::{self, Refusal, Request, Standing};
use crate::node::Node;
use crate::raft::{LogId, ReplicaId, StoredMembership, is_alone, is_quorum, members};

/// A replica that is catching up asks afresh when it has heard no leader for this long.
const LEADERLESS_TICKS: u32 = 15;
/// A sole voter listens this long for a leader who shows that the group has since grown.
const LISTEN_TICKS: u32 = 30;

pub enum Phase {
    Inquiring,
    CatchingUp(Option<LogId>),
    Recovered,
}

struct Learnt {
    term: u64,
    position: Option<LogId>,
}

/// Each node's answer, or `None` for "empty".
type Round = BTreeMap<NodeId, Option<Standing>>;

/// Runs before Raft starts.
pub async fn begin(node: &Node, replica: &Replica) -> io::Result<()> {
    tracing::info!(group = %replica.group, "no mark vouches for this disk: asking the other members");
    node.seek_directory();
    if is_alone(&replica.log.standing().1, replica.id) {
        tokio::time::sleep(LISTEN_TICKS * replica.timing.tick).await;
    }
    let learnt = inquire(node, replica).await;
    if learnt.term > replica.term() {
        replica.log.save_vote(Vote::new(learnt.term, ReplicaId::NOBODY)).await?;
    }
    *replica.phase.lock() = Phase::CatchingUp(learnt.position);
    Ok(())
}

/// Runs beside Raft. Returns false if a higher term was learnt, so that Raft must start again to adopt it.
pub async fn finish(node: &Node, replica: &Replica) -> io::Result<bool> {
    let mut ask_at = LEADERLESS_TICKS;
    loop {
        tokio::select! {
            () = catch_up(replica) => break,
            learnt = inquire_when_leaderless(node, replica, ask_at) => {
                if learnt.term > replica.term() {
                    return Ok(false);
                }
                *replica.phase.lock() = Phase::CatchingUp(learnt.position);
                ask_at = replica.silent_ticks() + LEADERLESS_TICKS;
            }
        }
    }
    replica.log.write(Store::start_marking).await?;
    *replica.phase.lock() = Phase::Recovered;
    tracing::info!(group = %replica.group, "recovered");
    Ok(true)
}

async fn catch_up(replica: &Replica) {
    while replica.is_behind_learnt(replica.log.position().synced) {
        tokio::time::sleep(replica.timing.tick / 2).await;
    }
}

async fn inquire_when_leaderless(node: &Node, replica: &Replica, mut ask_at: u32) -> Learnt {
    while replica.silent_ticks() < ask_at {
        if replica.leader().is_some() {
            ask_at = LEADERLESS_TICKS;
        }
        tokio::time::sleep(replica.timing.tick).await;
    }
    inquire(node, replica).await
}

async fn inquire(node: &Node, replica: &Replica) -> Learnt {
    let own = replica.standing();
    let mut best = (own.last, own.membership);
    let mut previous: Option<Round> = None;
    loop {
        // A sole voter has nobody to vouch for it but the nodes that the directory or its callers point to.
        let mut hinted: BTreeSet<NodeId> = node.directory().wanted(replica.group).iter().copied().collect();
        hinted.extend(&*replica.callers.lock());
        let round =
            ask(node, replica, members(best.1.membership()).map(|id| id.node).chain(hinted.clone())).await;
        for standing in round.values().flatten().filter(|standing| standing.membership.log_id().is_some()) {
            if standing.last > best.0 {
                best = (standing.last, standing.membership.clone());
            }
        }
        let required = if is_alone(&best.1, replica.id) { hinted } else { BTreeSet::new() };
        let is_complete = |round: &Round| is_complete(round, &best.1, &required, replica.id);
        match previous.filter(is_complete) {
            Some(first) if is_complete(&round) => {
                return conclude(first.values().chain(round.values()).flatten());
            }
            _ if is_complete(&round) => {}
            _ => {
                node.seek_directory();
                tokio::time::sleep(2 * replica.timing.tick).await;
            }
        }
        previous = Some(round);
    }
}

async fn ask(node: &Node, replica: &Replica, nodes: impl Iterator<Item = NodeId>) -> Round {
    let nodes: BTreeSet<NodeId> = nodes.filter(|other| *other != node.id).collect();
    let request = &Request::Ask { group: replica.group, asker: node.id };
    let answers = nodes.into_iter().map(|other| async move {
        match message::call(&node.net, other, request).await {
            Ok(standing) => Some((other, Some(standing))),
            Err(Refusal::Empty) => Some((other, None)),
            Err(_) => None,
        }
    });
    join_all(answers).await.into_iter().flatten().collect()
}

/// Every other member has answered, and those that are not empty make a quorum with the asker.
fn is_complete(round: &Round, membership: &StoredMembership, also: &BTreeSet<NodeId>, me: ReplicaId) -> bool {
    let mut nodes = members(membership.membership()).map(|id| id.node).chain(also.iter().copied());
    let is_there = |id: &ReplicaId| *id == me || round.values().flatten().any(|standing| standing.id == *id);
    nodes.all(|node| node == me.node || round.contains_key(&node))
        && is_quorum(membership.membership(), is_there)
}

fn conclude<'a>(answers: impl Iterator<Item = &'a Standing> + Clone) -> Learnt {
    Learnt {
        term: answers.clone().map(|answer| answer.term).max().unwrap_or(0),
        position: answers.filter(|answer| answer.counts).filter_map(|answer| answer.last).max(),
    }
}

impl Replica {
    pub fn answer_inquiry(&self, asker: NodeId) -> Standing {
        _ = self.running(asker);
        self.standing()
    }

    pub fn is_recovering(&self) -> bool {
        !matches!(*self.phase.lock(), Phase::Recovered)
    }

    /// Whether a log that ends at `last` may lack what this replica acknowledged in an earlier life.
    pub(super) fn is_behind_learnt(&self, last: Option<LogId>) -> bool {
        match *self.phase.lock() {
            Phase::Inquiring => true,
            Phase::CatchingUp(learnt) => last < learnt,
            Phase::Recovered => false,
        }
    }
}
