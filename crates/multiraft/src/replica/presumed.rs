//! The nodes that a forced group presumes to be lost, on the operator's word.
//!
//! Such a node may only have been stopped or hidden, and may hold entries that the group gave up. So it is neither rebuilt
//! nor told to delete its replica until it has shown that it holds none. If it does hold some, the group halts.
//! It is watched until that replica is gone, since two such replicas can still elect a leader and commit.
//! `recovery::overruled` does the asking.
//!
//! The record is a file in the replica's folder, which each new learner inherits.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::api::{GroupId, NodeId};
use crate::disk::{Disk, files};
use crate::message::{Fork, RecoveryStatus};
use crate::raft::{LogId, ReplicaId, log_id, members, term_of, times_forced};

/// One replica's record.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Presumed {
    nodes: BTreeMap<NodeId, Presumption>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Presumption {
    /// The last entry that the group kept when it was first forced without the node, or [`forgotten`].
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

/// The nodes that have told a replica of a history other than its own. It lasts as long as the process.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Rivals {
    /// Those that the group has forgotten, until that is in its [record](Presumed).
    pub forgotten: BTreeSet<NodeId>,
    /// Those on which the group was forced to go on without this replica.
    pub forced: BTreeSet<NodeId>,
    /// Where two histories have parted without an operator's word. It is read from its record when the replica opens.
    pub fork: Option<Fork>,
}

impl Rivals {
    /// What the operator is told while the replica stands still for one.
    pub(crate) fn why_halted(&self) -> Option<String> {
        let Some(node) = self.forced.first() else { return self.fork.map(Fork::why_halted) };
        Some(format!(
            "`splitsum recover` took this node for lost, and the group went on without it on node {node}. To give up \
             what it has done since, stop this node and run `recover` here. To keep that instead, start this node with \
             an empty data_dir"
        ))
    }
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

    /// Notes that the group is forced to go on from the entry `kept`, without the `lost` nodes. Returns those of them that
    /// it had halted for, which are given up. A forgotten node that is among the `members` is asked like any other.
    pub(crate) fn force(
        &mut self,
        lost: &BTreeSet<NodeId>,
        members: &BTreeSet<NodeId>,
        kept: LogId,
    ) -> BTreeSet<NodeId> {
        let given_up = BTreeSet::from_iter(lost.iter().copied().filter(|&it| self.fork_with(it).is_some()));
        self.nodes.retain(|node, it| it.holds == Holds::Unknown || !lost.contains(node));
        for node in lost - &given_up {
            self.nodes.entry(node).or_insert(Presumption { kept, holds: Holds::Unknown });
        }
        // It joined after the fork, so any replica that it has of this group holds more.
        for node in &self.forgotten() & members {
            self.nodes.insert(node, Presumption { kept: log_id(0, 1), holds: Holds::Unknown });
        }
        given_up
    }

    /// Notes that a node has said that it was [forgotten](crate::recovery::forgotten).
    pub(crate) fn add_forgotten(&mut self, node: NodeId) {
        self.nodes.insert(node, Presumption { kept: forgotten(), holds: Holds::More });
    }

    /// The nodes that have said so.
    pub(crate) fn forgotten(&self) -> BTreeSet<NodeId> {
        self.nodes.keys().copied().filter(|&node| self.fork_with(node) == Some(forgotten())).collect()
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
        let forgotten = Vec::from_iter(self.forgotten().iter().map(NodeId::to_string)).join(", ");
        if !forgotten.is_empty() {
            return Some(format!(
                "`splitsum recover` had not heard of node {forgotten}, whose data would be left out. To keep it, stop \
                 this node, copy keys/members.json to it from such a node, and recover control again with them in \
                 --survivors. To give it up, destroy it, and recover control again with them in --lost"
            ));
        }
        let node = self.overruled()?;
        Some(format!(
            "`splitsum recover` took node {node} for lost, but it is back and holds entries that were given up. To go on \
             from those, and give up what the group has done since, stop that node and run `recover` there, naming \
             this one in --lost if each took the other for lost. To give them up instead, start it with an empty data_dir"
        ))
    }
}

/// What is recorded as kept for a forgotten node, since nobody knows where its history parts from the group's.
fn forgotten() -> LogId {
    log_id(0, 0)
}

fn path(disk: &Disk, group: GroupId) -> PathBuf {
    disk.group_dir(group).join("presumed")
}
