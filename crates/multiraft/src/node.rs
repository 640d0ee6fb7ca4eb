//! Answers the requests of other nodes.

use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;

use crate::Entry;
use crate::message::{Heartbeat, Refusal, Request, blob, reply, to_blob};
use crate::net::{Credential, Packet};
use crate::node::Node;
use crate::route::{self, Operation};

pub async fn answer(node: Arc<Node>, peer: Credential, request: Packet) -> Packet {
    dispatch(&node, peer, request).await.unwrap_or_else(|refusal| reply::<()>(Err(refusal)))
}

async fn dispatch(
    node: &Arc<Node>,
    peer: Credential,
    Packet { message, blobs }: Packet,
) -> Result<Packet, Refusal> {
    let with_blob = |blob: Bytes| Packet::new(&Ok::<(), Refusal>(()), vec![blob]);
    let request =
        postcard::from_bytes(&message).map_err(|error| Refusal::Failed(format!("a bad request: {error}")))?;
    // The directory holds no secret, and tells such a node why it is refused.
    if !matches!(request, Request::Directory) && !node.net.trusts(peer) {
        // It may have joined since this node's directory was made.
        node.seek_directory();
        return Err(Refusal::Unavailable);
    }
    match request {
        Request::Raft { group, to, message } => node.replica_named(group, to)?.receive(message, blobs).await,
        Request::Clock => Ok(reply(Ok(SystemTime::now()))),
        Request::Directory => Ok(reply(Ok(node.directory()))),
        Request::Heartbeats(heartbeats) => {
            let room = node.disk.room();
            let ack = |heartbeat: &Heartbeat| {
                node.replica_named(heartbeat.group, heartbeat.to)?
                    .answer_heartbeat(heartbeat, room.is_healthy)
            };
            let acks: Vec<_> = heartbeats.iter().map(ack).collect();
            Ok(Packet::new(&Ok::<_, Refusal>(acks), vec![to_blob(&room)]))
        }
        Request::RecoveryStatus { group, asker } => Ok(reply(Ok(node.replica(group)?.answer_inquiry(asker)))),
        Request::HasFiles(group) => Ok(reply(Ok(node.keeps(group)))),
        Request::Format { version, mark } => Ok(reply(node.agree_to(version, mark).await)),
        Request::AddLearner(group, committed) => {
            Ok(reply(Box::pin(node.add_learner(group, committed)).await))
        }
        Request::Propose(forward) => {
            let mut blobs = blobs.into_iter();
            let entry = Entry { head: blob(&mut blobs)?, body: blob(&mut blobs)? };
            route::receive(node, forward, Operation::Propose(entry)).await.map(with_blob)
        }
        Request::Call => {
            let call = blob(&mut blobs.into_iter())?;
            node.answerer.get().and_then(|answer| answer(call)).map(with_blob).ok_or(Refusal::Unavailable)
        }
        Request::Read(forward) => {
            let mut blobs = blobs.into_iter();
            let query = blob(&mut blobs)?;
            let need = blobs.next().and_then(|need| postcard::from_bytes(&need).ok());
            route::receive(node, forward, Operation::Read(query, need)).await.map(with_blob)
        }
    }
}
