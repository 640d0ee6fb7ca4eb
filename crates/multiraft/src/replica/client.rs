//! Sends one group's Raft messages to one of its other replicas.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use openraft::errors::{RPCError, Unreachable};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, StreamAppendResult, VoteRequest, VoteResponse,
};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::absence::{Recall, is_absent};
use super::applier::Applier;
use super::ballots::{Ballots, Round};
use super::comparison::Trust;
use super::incarnations::Incarnations;
use super::pauses::Pauses;
use super::second_witness::Wholeness;
use super::standby::Standby;
use crate::api::GroupId;
use crate::checkpoint::Verifier;
use crate::disk::{Disk, FaultLatch};
use crate::log::Log;
use crate::message::{Append, RaftMessage, Refusal, Request, decode_reply};
use crate::net::{ConnectionClass, Net, Packet};
use crate::raft::{ReplicaId, Types, Vote};
use crate::rollback::Rollbacks;

/// What all of one replica's clients share. `openraft` makes them from it.
#[derive(Clone)]
pub(crate) struct Network {
    pub net: Arc<Net>,
    pub disk: Arc<Disk>,
    pub verifier: Verifier,
    /// Tripped if a checkpoint that is being sent cannot be read.
    pub latch: FaultLatch,
    pub group: GroupId,
    pub log: Arc<Log>,
    pub applier: Arc<Applier>,
    pub incarnations: Arc<Incarnations>,
    pub recall: Arc<Recall>,
    pub ballots: Arc<Ballots>,
    pub pauses: Arc<Pauses>,
    pub wholeness: Arc<Wholeness>,
    pub rollbacks: Arc<Rollbacks>,
    pub rolled_back: CancellationToken,
    /// Raft has been asked to purge the entries before this index.
    pub purging: watch::Receiver<u64>,
    pub refused: Refused,
    pub standby: Arc<Standby>,
    pub trust: Arc<Mutex<Trust>>,
}

/// For each follower that has refused entries, the index of the first in its last refusal.
pub(crate) type Refused = Arc<Mutex<BTreeMap<ReplicaId, u64>>>;

/// The sender of messages to one replica.
pub(crate) struct Client {
    pub network: Network,
    pub target: ReplicaId,
    /// The connection for appends.
    pub class: ConnectionClass,
}

impl Client {
    /// Resolves once the message is queued, to a future of the reply.
    pub(crate) async fn send<T: DeserializeOwned>(
        &self,
        class: ConnectionClass,
        message: RaftMessage,
        blobs: Vec<Bytes>,
    ) -> Result<impl Future<Output = Result<T, Refusal>> + use<T>, Refusal> {
        let Network { log, net, recall, rollbacks, rolled_back, .. } = &self.network;
        // It may have become absent since it was told to stand.
        let stands_while_absent = matches!(&message, RaftMessage::Vote(request) if is_absent(log, request.vote.leader_id.voted_for));
        if stands_while_absent || recall.shuns(log, self.target) {
            return Err(Refusal::NotSent);
        }
        let mut slot = net.reserve(self.target.node, class).await?;
        while !slot.link().is_greeted() {
            rollbacks.exchange(self.target.node, slot, Vec::new()).await.map_err(|_| Refusal::NotSent)?;
            slot = net.reserve(self.target.node, class).await?;
        }
        if rolled_back.is_cancelled() {
            return Err(Refusal::NotSent);
        }
        let request = Request::Raft { group: self.network.group, to: self.target, message };
        let (known, is_whole) = (self.network.incarnations.known(), self.network.wholeness.holds(log));
        let reply = slot.send(Packet::new(&(request, &*known, is_whole), blobs));
        let (incarnations, log) = (self.network.incarnations.clone(), self.network.log.clone());
        Ok(async move {
            let reply = reply.await?;
            // Only the refusal of a superseded incarnation has a blob. If that cannot be stored, it comes again.
            if let Some(known) = reply.blobs.first() {
                _ = incarnations.hear(known, &log);
            }
            decode_reply(&reply)
        })
    }

    /// One small call on the urgent connection.
    pub(crate) async fn call<T: DeserializeOwned>(&self, message: RaftMessage) -> Result<T, RPCError<Types>> {
        Ok(self.send(ConnectionClass::Urgent, message, Vec::new()).await?.await?)
    }

    /// Asks for a vote or a pre-vote, and returns the answer as far as it counts.
    pub(super) async fn canvass(
        &self,
        request: VoteRequest<Types>,
        round: Round,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let (Network { ballots, log, .. }, vote) = (&self.network, request.vote);
        let message = match round {
            Round::PreVote => RaftMessage::PreVote(request),
            Round::Vote => RaftMessage::Vote(request),
        };
        if round == Round::Vote {
            let (group, term) = (self.network.group, vote.leader_id.term);
            tracing::info!(%group, term, voter = %self.target.node, "asking for a vote");
        }
        ballots.ask(self.target);
        let asked = Instant::now();
        let answer = self.call(message).await?;
        Ok(ballots
            .count(log.membership().membership(), (vote, round), asked.elapsed(), self.target, answer)
            .await)
    }

    /// Resolves once the append is queued, to a future of the reply.
    pub(crate) async fn send_append(&self, request: AppendEntriesRequest<Types>) -> AppendReply {
        let term = request.vote.leader_id.term;
        if self.network.pauses.look(&self.network.log) >= Some(term) {
            let next = AppendError::HigherVote(Vote::new(term + 1, ReplicaId::NOBODY));
            return std::future::ready(Ok(Err(next))).boxed();
        }
        let first = request.entries.first().map(|entry| (self.target, entry.log_id.index));
        let (append, blobs) = Append::split(request);
        let sent =
            self.send::<StreamAppendResult<Types>>(self.class, RaftMessage::Append(append), blobs).await;
        let refused = self.network.refused.clone();
        async move {
            let reply = sent?.await;
            if matches!(reply, Err(Refusal::Unavailable)) {
                refused.lock().extend(first);
            }
            Ok(reply?.map_err(Into::into))
        }
        .boxed()
    }
}

/// A follower's answer to an append that has been sent.
pub(crate) type AppendReply = BoxFuture<'static, Result<AppendResult<Types>, RPCError<Types>>>;

impl From<Refusal> for RPCError<Types> {
    fn from(refusal: Refusal) -> Self {
        Self::Unreachable(Unreachable::new(&refusal))
    }
}
