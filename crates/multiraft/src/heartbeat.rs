//! A node's background tasks: the tick, the watch on the disk, and the upkeep of the directory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use rand::seq::IndexedRandom;
use tokio::time::MissedTickBehavior;

use crate::disk::{Room, files};
use crate::message::{Heartbeat, HeartbeatAck, Refusal, Request, decode_reply};
use crate::net::{Class, Packet};
use crate::node::Node;
use crate::{Directory, NodeId};

/// How many known nodes, and how many seeds, are asked for a directory at a time.
const DIRECTORY_SOURCES: usize = 3;

pub async fn run(node: Arc<Node>) {
    let all = async {
        tokio::join!(tick(&node), watch_disk(&node), follow_directory(&node), fetch_directory(&node))
    };
    node.stop.run_until_cancelled(all).await;
    node.leading.send_replace(BTreeSet::new());
}

async fn tick(node: &Node) {
    let mut ticks = tokio::time::interval(node.timing.tick);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut beats, mut awaited) = (FuturesUnordered::new(), BTreeSet::new());
    loop {
        tokio::select! {
            biased;
            Some(peer) = beats.next() => drop(awaited.take(&peer)),
            _ = ticks.tick() => {
                node.net.tick();
                let due = collect_heartbeats(node).into_iter().filter(|(peer, _)| awaited.insert(*peer));
                beats.extend(due.map(|(peer, heartbeats)| beat(node, peer, heartbeats)));
                node.publish_leading();
            }
            () = node.new_term.notified() => {
                node.open_replicas().iter().for_each(|replica| replica.refresh());
                node.publish_leading();
            }
        }
    }
}

fn collect_heartbeats(node: &Node) -> BTreeMap<NodeId, Vec<Heartbeat>> {
    let directory = node.directory();
    let mut heartbeats = BTreeMap::<_, Vec<_>>::new();
    for replica in node.open_replicas() {
        for heartbeat in replica.tick(directory.wanted(replica.group), &node.disk) {
            heartbeats.entry(heartbeat.to.node).or_default().push(heartbeat);
        }
    }
    heartbeats
}

async fn beat(node: &Node, peer: NodeId, heartbeats: Vec<Heartbeat>) -> NodeId {
    if !node.net.knows(peer) {
        node.seek_directory();
    }
    let request = Packet::new(&Request::Heartbeats(heartbeats.clone()), Vec::new());
    let reply = node.net.call(peer, Class::Urgent, request).await.ok();
    let room = reply.as_ref().and_then(|reply| postcard::from_bytes::<Room>(reply.blobs.first()?).ok());
    let acks = reply.and_then(|reply| decode_reply::<Vec<Result<HeartbeatAck, Refusal>>>(&reply).ok());
    let mut acks = acks.unwrap_or_default().into_iter();
    for heartbeat in &heartbeats {
        let ack = acks.next().unwrap_or(Err(Refusal::NotSent));
        if let Ok(replica) = node.replica(heartbeat.group) {
            replica.hear_ack(heartbeat, ack, room);
        }
    }
    peer
}

/// The check runs among the log's writes, so a disk that hangs is noticed even when nothing is being written.
async fn watch_disk(node: &Node) {
    let mut was_full = false;
    loop {
        let disk = node.disk.clone();
        disk.space.note_log_size(node.open_replicas().iter().map(|replica| replica.log.size_bytes()).sum());
        let examine = move || {
            disk.examine();
            Ok(())
        };
        _ = node.disk.syncs.run(examine).await;
        let is_full = node.disk.space.is_full();
        match (std::mem::replace(&mut was_full, is_full), is_full) {
            (false, true) => tracing::error!("the disk is full: this node is out of service"),
            (true, false) => tracing::info!("the disk is no longer full"),
            _ => {}
        }
        tokio::time::sleep(10 * node.timing.tick).await;
    }
}

async fn follow_directory(node: &Node) {
    loop {
        node.directory_changed.notified().await;
        save_directory(node).await;
        let directory = node.directory();
        for group in node.groups().into_iter().filter(|group| directory.retired.contains(group)) {
            let _lifecycle = node.lifecycle.lock().await;
            _ = node.delete(group).await;
        }
    }
}

pub async fn save_directory(node: &Node) {
    let writing = node.saving_directory.clone().lock_owned().await;
    let (disk, directory) = (node.disk.clone(), node.directory());
    let save = move || {
        let _writing = writing;
        files::replace(&disk.cipher, &disk.directory_path(), &directory)
    };
    if let Err(error) = node.disk.reads.run(save).await {
        tracing::warn!(%error, "cannot save the directory");
    }
}

async fn fetch_directory(node: &Node) {
    loop {
        node.directory_wanted.notified().await;
        let pick =
            |all: &[String]| all.choose_multiple(&mut rand::rng(), DIRECTORY_SOURCES).cloned().collect();
        let sources: [Vec<String>; 2] = [pick(&node.seeds), pick(&node.net.known_addresses())];
        let fetch = |address| async {
            let reply = node.net.call_seed(address, Packet::new(&Request::Directory, Vec::new())).await;
            let directory = reply.ok().and_then(|reply| decode_reply::<Directory>(&reply).ok());
            let current = node.directory();
            if let Some(newer) =
                directory.filter(|it| it.version > current.version || current.nodes.is_empty())
            {
                node.set_directory(newer);
            }
        };
        join_all(sources.into_iter().flatten().collect::<BTreeSet<_>>().into_iter().map(fetch)).await;
        let pause_ticks = if node.directory().groups.is_empty() { 2 } else { 10 };
        tokio::time::sleep(pause_ticks * node.timing.tick).await;
    }
}
