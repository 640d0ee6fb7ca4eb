//! The node's ticker, and coalesced heartbeats: one message a tick to each peer, for all groups at once.
//!
//! Raft's own timers are off. On each tick, every replica advances its failure detector, and each leader names the
//! followers that it wants to reach. Their heartbeats are gathered by node, so an idle group costs a few bytes and no
//! wake-up of its own. What a replica makes of heartbeats and of silence is in `replica::liveness`.

use std::collections::{BTreeMap, BTreeSet};

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::api::NodeId;
use crate::disk::Room;
use crate::message::{Heartbeat, HeartbeatAck, Refusal, Request, decode_reply, to_blob};
use crate::net::{ConnectionClass, Packet};
use crate::replica::Context;

/// Ticks the connections and the replicas until it is dropped. A peer has one unanswered message at most.
pub(crate) async fn run_ticker(context: &Context) {
    let mut next_tick = std::pin::pin!(context.timing.sleep(0));
    let mut in_flight = FuturesUnordered::new();
    let mut unanswered = BTreeSet::new();
    loop {
        tokio::select! {
            biased;
            Some(peer) = in_flight.next() => drop(unanswered.take(&peer)),
            () = &mut next_tick => {
                next_tick.set(context.timing.sleep(1));
                context.net.tick();
                let due = tick_replicas(context).into_iter().filter(|(peer, _)| unanswered.insert(*peer));
                in_flight.extend(due.map(|(peer, heartbeats)| send(context, peer, heartbeats)));
                context.replicas.publish_leading();
            }
            // A new leader is announced at once, and not at the next tick.
            () = context.new_term.notified() => {
                context.replicas.all_open().iter().for_each(|replica| replica.refresh());
                context.replicas.publish_leading();
            }
        }
    }
}

/// Returns the heartbeats that are due, by the node that they are for.
fn tick_replicas(context: &Context) -> BTreeMap<NodeId, Vec<Heartbeat>> {
    let directory = context.directory.get();
    let mut heartbeats = BTreeMap::<_, Vec<_>>::new();
    for replica in context.replicas.all_open() {
        for heartbeat in replica.tick(directory.wanted(replica.group), &context.disk) {
            heartbeats.entry(heartbeat.to.node).or_default().push(heartbeat);
        }
    }
    heartbeats
}

/// Sends a peer its heartbeats, and gives each leader its answer, or the lack of one. Returns `peer`.
async fn send(context: &Context, peer: NodeId, heartbeats: Vec<Heartbeat>) -> NodeId {
    if !context.net.knows(peer) {
        context.directory.request_refresh();
    }
    let request = Packet::new(&Request::Heartbeats(heartbeats.clone()), Vec::new());
    let reply = context.net.call(peer, ConnectionClass::Urgent, request).await.ok();
    let room = reply.as_ref().and_then(|reply| postcard::from_bytes::<Room>(reply.blobs.first()?).ok());
    let acks = reply.and_then(|reply| decode_reply::<Vec<Result<HeartbeatAck, Refusal>>>(&reply).ok());
    let mut acks = acks.unwrap_or_default().into_iter();
    for heartbeat in &heartbeats {
        let ack = acks.next().unwrap_or(Err(Refusal::NotSent));
        if let Ok(replica) = context.replicas.get(heartbeat.group) {
            replica.hear_ack(heartbeat, ack, room);
        }
    }
    peer
}

/// The reply to another node's heartbeats: each follower's answer, and the state of this node's disk.
pub(crate) fn answer(context: &Context, heartbeats: &[Heartbeat]) -> Packet {
    let room = context.disk.room();
    let ack = |heartbeat: &Heartbeat| {
        context
            .replicas
            .get_by_id(heartbeat.group, heartbeat.to)?
            .answer_heartbeat(heartbeat, room.is_healthy)
    };
    let acks: Vec<_> = heartbeats.iter().map(ack).collect();
    Packet::new(&Ok::<_, Refusal>(acks), vec![to_blob(&room)])
}
