//! The short names that one cluster gives to its nodes, groups and tasks.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A member of the cluster. Numbers are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u32);

/// A task, as this cluster numbers it. Numbers are never reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskKey(pub u32);

/// A replicated group. The number tells its kind, so a replica can be opened before control is reachable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u64);

/// Which state machine a group runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum GroupKind {
    /// The one group that holds the cluster's metadata and its batches.
    Control,
    /// One of the Leader's report logs.
    Lane,
    /// One hash range of report IDs.
    Shard,
}

impl GroupId {
    /// The control group, which has this number in every cluster.
    pub const CONTROL: Self = Self(0);

    pub(crate) fn new(kind: GroupKind, serial: u64) -> Self {
        match kind {
            GroupKind::Control => Self::CONTROL,
            GroupKind::Lane => Self(2 * serial + 1),
            GroupKind::Shard => Self(2 * serial + 2),
        }
    }

    /// The serial number after this group's.
    pub(crate) fn next_serial(self) -> u64 {
        self.0.div_ceil(2)
    }

    /// The kind that the number encodes: odd for a lane, and even for a shard.
    pub fn kind(self) -> GroupKind {
        match self.0 {
            0 => GroupKind::Control,
            id if id % 2 == 1 => GroupKind::Lane,
            _ => GroupKind::Shard,
        }
    }
}

impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.kind() {
            GroupKind::Control => f.write_str("control"),
            GroupKind::Lane => write!(f, "lane-{}", self.0),
            GroupKind::Shard => write!(f, "shard-{}", self.0),
        }
    }
}
