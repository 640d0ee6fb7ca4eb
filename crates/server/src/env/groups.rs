//! [`Groups`] on Raft.

use std::{
    collections::BTreeSet,
    io,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use dap::Role;
use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use multiraft::{Directory, Host};
use state::{
    Format, GroupId, NodeId,
    control::{ClusterMetadata, KeyPin, Stage},
};

use crate::config::pins;
use aggregator::{
    Node,
    env::{Entry, GroupError, GroupReply, Groups, NO_ROOM, Need, need_of},
};

/// A group that has grown needs less than this to rebuild its founder's old copy.
const REBUILT_WITHIN: Duration = Duration::from_secs(5);

pub(crate) struct Replicated(pub Host);

/// Where control wants each group, in replication's terms.
pub fn directory(metadata: &ClusterMetadata) -> Directory {
    let placement = &metadata.placement;
    let nodes_of = |group| placement.nodes(group).into_iter().map(|node| multiraft::NodeId(node.0)).collect();
    let settled = placement.groups.iter().filter(|(_, group)| group.stage == Stage::Settled);
    Directory {
        version: metadata.version,
        nodes: metadata
            .members
            .iter()
            .map(|(id, member)| (multiraft::NodeId(id.0), member.address.clone()))
            .collect(),
        removed: metadata.removed().map(|id| multiraft::NodeId(id.0)).collect(),
        groups: placement.groups.keys().map(|&group| (raft(group), nodes_of(group))).collect(),
        retired: placement.scrapped.iter().copied().map(raft).collect(),
        settled: settled.map(|(&group, _)| raft(group)).collect(),
        source: Some(raft(GroupId::CONTROL)),
        pins: pins::for_replication(&metadata.pins),
    }
}

/// Resolves if this node is control's only voter and has lost its mark, which nothing in the cluster can repair.
pub(crate) async fn stranded_founder(host: &Host) -> anyhow::Error {
    tokio::time::sleep(REBUILT_WITHIN).await;
    if !host.is_stranded(raft(GroupId::CONTROL)) {
        return std::future::pending().await;
    }
    anyhow::anyhow!(
        "this node is control's only voter, and its mark is gone: the machine has rebooted, mark_dir is not the \
         one that `init` or `recover` used, or data_dir is an old copy.\n\
         If the cluster has never had three nodes, or not since `recover`, run\n  \
         splitsum recover --config FILE --all --accept-risk\n\
         or set the cluster up again. Otherwise do neither: start this node when the others can reach it, and \
         they rebuild it"
    )
}

/// Resolves once this node hears that it is no longer a member. It could only go on refusing uploads.
pub(crate) async fn removed(host: &Host, node: NodeId) -> anyhow::Error {
    while !host.directory().removed.contains(&multiraft::NodeId(node.0)) {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    anyhow::anyhow!("this node was removed from its cluster: destroy its keys and its data")
}

/// Has the groups that `node` leads refuse the entries that would take their disks' reserve.
pub(crate) fn keep_reserve(host: &Host, node: &Arc<Node>) {
    let (reserve_bytes, node) = (u64::from(node.settings.disk_reserve_mb) << 20, Arc::downgrade(node));
    host.keep_reserve(reserve_bytes, move |group, entry| {
        // A node can lead before it has read control. Only a Leader has lanes, and its rule spares the shards.
        let role = node.upgrade().and_then(|node| node.cache()).map_or(Role::Leader, |known| known.role());
        need_of(role, GroupId(group.0), &Entry { command: entry.head.clone(), body: entry.body.clone() })
            .map(raft_need)
    });
}

fn raft(group: GroupId) -> multiraft::GroupId {
    multiraft::GroupId(group.0)
}

fn raft_need(need: Need) -> multiraft::Need {
    match need {
        Need::NotFull => multiraft::Need::NotFull,
        Need::AboveReserve => multiraft::Need::AboveReserve,
    }
}

fn group_error(error: multiraft::Error) -> GroupError {
    match error {
        multiraft::Error::Refused(cause) if cause == multiraft::NO_ROOM => {
            GroupError::Refused(NO_ROOM.into())
        }
        multiraft::Error::Refused(cause) => GroupError::Refused(cause.to_string()),
        multiraft::Error::Unknown(cause) => GroupError::Unknown(cause.to_string()),
    }
}

impl Groups for Replicated {
    fn propose(&self, group: GroupId, entry: Entry, timeout: Duration) -> GroupReply<'_> {
        // Storage encrypts the head, and every key and sum is in a command.
        self.0
            .propose(raft(group), multiraft::Entry { head: entry.command, body: entry.body }, timeout)
            .map_err(group_error)
            .boxed()
    }

    fn read(&self, group: GroupId, query: Bytes, timeout: Duration) -> GroupReply<'_> {
        self.0.read(raft(group), query, timeout).map_err(group_error).boxed()
    }

    fn probe(&self, group: GroupId, need: Need, query: Bytes, timeout: Duration) -> GroupReply<'_> {
        self.0.probe(raft(group), raft_need(need), query, timeout).map_err(group_error).boxed()
    }

    fn read_stale(&self, group: GroupId, query: Bytes) -> GroupReply<'_> {
        self.0.read_stale(raft(group), query).map_err(group_error).boxed()
    }

    fn entry(&self, group: GroupId, index: u64) -> BoxFuture<'_, io::Result<Option<Entry>>> {
        let entry = self.0.entry(raft(group), index);
        entry.map_ok(|entry| entry.map(|entry| Entry { command: entry.head, body: entry.body })).boxed()
    }

    fn leading(&self) -> BTreeSet<GroupId> {
        self.0.leading().borrow().iter().map(|group| GroupId(group.0)).collect()
    }

    fn voters(&self, group: GroupId) -> BTreeSet<NodeId> {
        let replica = self.0.replicas().into_iter().filter(|replica| replica.group == raft(group));
        replica.flat_map(|replica| replica.voters).map(|node| NodeId(node.0)).collect()
    }

    fn found(&self, group: GroupId) -> BoxFuture<'_, io::Result<()>> {
        self.0.found(raft(group)).boxed()
    }

    fn place(&self, metadata: &ClusterMetadata) {
        self.0.set_directory(directory(metadata));
    }

    fn clock_of(&self, node: NodeId, timeout: Duration) -> BoxFuture<'_, Option<SystemTime>> {
        self.0.clock_of(multiraft::NodeId(node.0), timeout).map(Result::ok).boxed()
    }

    fn agrees_to(
        &self,
        node: NodeId,
        format: Format,
        mark: bool,
        timeout: Duration,
    ) -> BoxFuture<'_, Option<KeyPin>> {
        let answer = self.0.agrees_to(multiraft::NodeId(node.0), format.into(), mark, timeout);
        answer.map(|key| key.map(KeyPin)).boxed()
    }

    fn call(&self, node: NodeId, call: Bytes, timeout: Duration) -> BoxFuture<'_, Option<Bytes>> {
        self.0.call(multiraft::NodeId(node.0), call, timeout).boxed()
    }
}
