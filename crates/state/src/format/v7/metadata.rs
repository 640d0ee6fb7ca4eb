//! Control's metadata, as version 7 stores and sends it.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
};

use dap::Time;
use serde::{Deserialize, Serialize};

use crate::{
    GroupId, NodeId, TaskKey,
    control::{ClusterMetadata, Succession},
    format::v6::metadata::MetadataV6,
};

/// What follows the numbers that name the layout.
#[derive(Serialize, Deserialize)]
pub struct MetadataV7 {
    earlier: MetadataV6,
    copy_noticed_at: Option<Time>,
    recovery_noticed_at: Option<Time>,
    settled_anew: BTreeSet<TaskKey>,
    moves: BTreeMap<GroupId, BTreeSet<NodeId>>,
    successions: BTreeMap<TaskKey, Succession>,
}

impl From<ClusterMetadata> for MetadataV7 {
    fn from(mut live: ClusterMetadata) -> Self {
        Self {
            copy_noticed_at: live.copy_noticed_at,
            recovery_noticed_at: live.recovery_noticed_at,
            settled_anew: take(&mut live.settled_anew),
            moves: take(&mut live.moves),
            successions: take(&mut live.successions),
            earlier: live.into(),
        }
    }
}

impl From<MetadataV7> for ClusterMetadata {
    fn from(stored: MetadataV7) -> Self {
        Self {
            copy_noticed_at: stored.copy_noticed_at,
            recovery_noticed_at: stored.recovery_noticed_at,
            settled_anew: stored.settled_anew,
            moves: stored.moves,
            successions: stored.successions,
            ..stored.earlier.into()
        }
    }
}
