//! A start without a matching mark is a recovery: the disk may be an old copy, which looks valid from inside.
//!
//! The replica takes no part until every other member of the newest membership that it can find has told it
//! their term and log position, in two rounds. It adopts that term and never votes in it. Until its own synced log
//! reaches that position it acknowledges entries, but backs no candidate who is behind it, and never stands.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Acquire;

use futures::future::join_all;
use openraft::Vote;

use super::Replica;
use super::inquiry::{Inquiry, Round, Target, Verdict};
use crate::log::Store;
use crate::message::{self, RecoveryStatus, Refusal, Request};
use crate::node::Node;
use crate::raft::{LogId, ReplicaId};
use crate::{Directory, GroupId, NodeId};

/// A replica that is catching up asks afresh when it has heard no leader for this long.
const LEADERLESS_TICKS: u32 = 15;
/// An inquiry that is stuck says what it waits for once in this many rounds.
const ROUNDS_A_WARNING: u32 = 50;

pub enum Phase {
    Inquiring,
    CatchingUp(Option<LogId>),
    Recovered,
}

/// Runs before Raft starts.
pub async fn begin(node: &Node, replica: &Replica) -> io::Result<()> {
    tracing::info!(group = %replica.group, "no mark vouches for this disk: asking the other members");
    node.seek_directory();
    let target = inquire(node, replica).await;
    if target.term > replica.term() {
        replica.log.save_vote(Vote::new(target.term, ReplicaId::NOBODY)).await?;
    }
    *replica.phase.lock() = Phase::CatchingUp(target.position);
    Ok(())
}

/// Runs beside Raft. Returns false if a higher term was learnt, so that Raft must start again to adopt it.
pub async fn finish(node: &Node, replica: &Replica) -> io::Result<bool> {
    let mut ask_at = LEADERLESS_TICKS;
    loop {
        tokio::select! {
            () = catch_up(replica) => break,
            target = inquire_when_leaderless(node, replica, ask_at) => {
                if target.term > replica.term() {
                    return Ok(false);
                }
                *replica.phase.lock() = Phase::CatchingUp(target.position);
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
    while replica.is_behind_target(replica.log.position().synced) {
        tokio::time::sleep(replica.timing.tick / 2).await;
    }
}

async fn inquire_when_leaderless(node: &Node, replica: &Replica, mut ask_at: u32) -> Target {
    while replica.silent_ticks() < ask_at {
        if replica.leader().is_some() {
            ask_at = LEADERLESS_TICKS;
        }
        tokio::time::sleep(replica.timing.tick).await;
    }
    inquire(node, replica).await
}

async fn inquire(node: &Node, replica: &Replica) -> Target {
    let (group, mut inquiry) = (replica.group, Inquiry::new(replica.group, replica.recovery_status()));
    let mut failed_rounds = 0_u32;
    loop {
        let mut asked = inquiry.to_ask(usable_directory(node, group).as_deref());
        asked.extend(node.directory().wanted(group));
        asked.extend(&*replica.callers.lock());
        asked.remove(&node.id);
        let answers = join_all(asked.iter().map(|&other| ask(node, group, other))).await;
        let round: Round = answers.into_iter().flatten().collect();
        asked.retain(|other| !round.contains_key(other));
        let directory = usable_directory(node, group);
        match inquiry.take(round, directory.as_deref()) {
            Verdict::Target(target) => return target,
            Verdict::AskAgain => {}
            Verdict::Incomplete => {
                failed_rounds += 1;
                if failed_rounds.is_multiple_of(ROUNDS_A_WARNING) {
                    let has_directory = directory.is_some();
                    tracing::warn!(%group, silent = ?asked, has_directory, "a recovery is still waiting");
                }
                node.seek_directory();
                tokio::time::sleep(2 * replica.timing.tick).await;
            }
        }
    }
}

/// The directory's own source has to make do with the newest that its answerers hold.
fn usable_directory(node: &Node, group: GroupId) -> Option<Arc<Directory>> {
    let is_fresh = node.directory_is_fresh.load(Acquire);
    Some(node.directory()).filter(|directory| is_fresh || directory.source == Some(group))
}

async fn ask(node: &Node, group: GroupId, other: NodeId) -> Option<(NodeId, Option<RecoveryStatus>)> {
    let status =
        match message::call(&node.net, other, &Request::RecoveryStatus { group, asker: node.id }).await {
            Ok(status) => Some(status),
            Err(Refusal::Empty) => None,
            Err(_) => return None,
        };
    if node.directory().source == Some(group) {
        // A node deletes its replica only under a directory that says where the group went.
        node.set_directory(message::call(&node.net, other, &Request::Directory).await.ok()?);
    }
    Some((other, status))
}

impl Replica {
    pub fn answer_inquiry(&self, asker: NodeId) -> RecoveryStatus {
        _ = self.running(asker);
        self.recovery_status()
    }

    pub fn is_recovering(&self) -> bool {
        !matches!(*self.phase.lock(), Phase::Recovered)
    }

    /// Whether a log that ends at `last` may lack what this replica acknowledged in an earlier life.
    pub(super) fn is_behind_target(&self, last: Option<LogId>) -> bool {
        match *self.phase.lock() {
            Phase::Inquiring => true,
            Phase::CatchingUp(target) => last < target,
            Phase::Recovered => false,
        }
    }
}
