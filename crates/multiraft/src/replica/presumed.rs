//! The nodes that a forced group merely presumed to be lost, since nothing ran at their addresses.
//!
//! Such a node may only have been stopped or hidden, and may hold entries that the group gave up. So it is neither rebuilt
//! nor told to delete its replica until it has shown that it holds none. If it does hold some, the group halts.
//! It is watched until that replica is gone, since two such replicas can still elect a leader and commit.
//! `recovery::overruled` does the asking.
//!
//! The record is a file in the replica's folder, which each new learner inherits. Older releases ignore it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::api::{GroupId, NodeId};
use crate::disk::{Disk, files};
use crate::message::RecoveryStatus;
use crate::raft::{LogId, ReplicaId, members, term_of, times_forced};

/// One replica's record.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Presumed {
    nodes: BTreeMap<NodeId, Presumption>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Presumption {
    /// The last entry that the group kept when it was first forced without the node.
    kept: LogId,
    holds: Holds,
}

/// What the node was last found to hold of the history that the group left.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Holds {
    Unknown,
    /// Entries after the one that was kept.
    More,
    /// A replica that may be deleted.
    NoMore,
}

/// Where a replica's log ends, and the replicas that it names there, itself included.
#[derive(Default)]
pub(crate) struct LogEnd {
    pub last: Option<LogId>,
    pub replicas: BTreeSet<ReplicaId>,
}

impl From<&RecoveryStatus> for LogEnd {
    fn from(status: &RecoveryStatus) -> Self {
        Self {
            // One that has halted for the asker gives the fork as its end.
            last: status.last.max(*status.membership.log_id()),
            replicas: members(status.membership.membership()).chain([status.id]).collect(),
        }
    }
}

impl Presumed {
    /// A record that is missing or damaged is an empty one.
    pub(crate) fn read(disk: &Disk, group: GroupId) -> io::Result<Self> {
        files::read(&disk.cipher, &path(disk, group))
            .or_else(|error| if files::is_damage(&error) { Ok(Self::default()) } else { Err(error) })
    }

    /// Stores it durably. An empty one takes no file.
    pub(crate) fn save(&self, disk: &Disk, group: GroupId) -> io::Result<()> {
        if !self.nodes.is_empty() {
            return files::replace(disk, &path(disk, group), self);
        }
        let removed = disk.storage.remove(&path(disk, group));
        files::unless_missing(removed.and_then(|()| disk.storage.sync_dir(&disk.group_dir(group))))
    }

    /// Notes that the group is forced to go on from the entry `kept`, without these nodes.
    pub(crate) fn add(&mut self, nodes: &BTreeSet<NodeId>, kept: LogId) {
        self.nodes.retain(|node, it| it.holds != Holds::NoMore || !nodes.contains(node));
        let new = Presumption { kept, holds: Holds::Unknown };
        nodes.iter().for_each(|&node| _ = self.nodes.entry(node).or_insert(new));
    }

    /// Forgets a node that the operator has given up.
    pub(crate) fn give_up(&mut self, node: NodeId) {
        self.nodes.remove(&node);
    }

    /// Compares a node's log with this replica's `own`.
    ///
    /// The node may have been rebuilt meanwhile, and so hold this very history. Or it may have been forced too. A forced replica
    /// takes a new identity, so two histories name no replica in common after they part.
    pub(crate) fn hear(&mut self, node: NodeId, theirs: &LogEnd, own: &LogEnd) {
        let Some(presumption) = self.nodes.get_mut(&node) else { return };
        let is_past_fork = |log: &LogEnd| log.last > Some(presumption.kept);
        let era = |id: LogId| times_forced(term_of(&id));
        let is_rebuilt = presumption.holds == Holds::NoMore
            && theirs.last.map(era) > Some(era(presumption.kept))
            || is_past_fork(theirs) && is_past_fork(own) && !theirs.replicas.is_disjoint(&own.replicas);
        if theirs.last.is_none() || is_rebuilt {
            self.give_up(node);
        } else if !is_past_fork(theirs) {
            presumption.holds = Holds::NoMore;
        } else if is_past_fork(own) {
            presumption.holds = Holds::More;
        }
    }

    /// The nodes that have yet to show that they hold nothing more.
    pub(crate) fn nodes(&self) -> BTreeSet<NodeId> {
        self.nodes.iter().filter(|(_, it)| it.holds != Holds::NoMore).map(|(&node, _)| node).collect()
    }

    /// Those, and the nodes that may still have a replica of the history that the group left.
    pub(crate) fn watched(&self) -> BTreeSet<NodeId> {
        self.nodes.keys().copied().collect()
    }

    /// A node that has been found to hold more, if there is one.
    pub(crate) fn overruled(&self) -> Option<NodeId> {
        self.nodes.iter().find(|(_, it)| it.holds == Holds::More).map(|(&node, _)| node)
    }

    /// Where the history of `node` and this one part, if it has been found to hold more.
    pub(crate) fn fork_with(&self, node: NodeId) -> Option<LogId> {
        self.nodes.get(&node).filter(|it| it.holds == Holds::More).map(|it| it.kept)
    }

    /// What the operator is told while the replica stands still for such a node.
    pub(crate) fn why_halted(&self) -> Option<String> {
        let node = self.overruled()?;
        Some(format!(
            "`splitsum recover` took node {node} for lost, but it is back and holds entries that were given up. To go on \
             from those, and give up what the group has done since, stop that node and run `recover` there, naming \
             this one in --lost if both have halted. To give them up instead, start it with an empty data_dir"
        ))
    }
}

fn path(disk: &Disk, group: GroupId) -> PathBuf {
    disk.group_dir(group).join("presumed")
}
