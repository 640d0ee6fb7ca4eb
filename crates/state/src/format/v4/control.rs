//! Control, as version 4 stores it.

use std::collections::{BTreeMap, BTreeSet};

use dap::{Bucket, Time};
use serde::{Deserialize, Serialize};

use crate::{
    NodeId, TaskKey,
    control::{Batches, Bearer, ClusterMetadata, Founded, TokenHash},
};

#[derive(Serialize, Deserialize)]
pub struct ControlV4 {
    /// It names its own layout.
    pub(crate) metadata: ClusterMetadata,
    pub(crate) batches: Batches,
    pub(crate) invitations: BTreeMap<TokenHash, Time>,
    pub(crate) lapsing: BTreeMap<(Bearer, TokenHash), Time>,
    pub(crate) key_holders: BTreeSet<NodeId>,
    pub(crate) holds: BTreeMap<(TaskKey, Bucket), Time>,
    pub(crate) index: u64,
}

impl From<Founded> for ControlV4 {
    fn from(mut live: Founded) -> Self {
        Self {
            lapsing: std::mem::take(&mut live.metadata.lapsing),
            metadata: live.metadata,
            batches: live.batches,
            invitations: live.invitations,
            key_holders: live.key_holders,
            holds: live.holds,
            index: live.index,
        }
    }
}

impl From<ControlV4> for Founded {
    fn from(
        ControlV4 { metadata, batches, invitations, lapsing, key_holders, holds, index }: ControlV4,
    ) -> Self {
        Self {
            metadata: ClusterMetadata { lapsing, ..metadata },
            batches,
            invitations,
            rotated_at: BTreeMap::new(),
            retried: Vec::new(),
            last_pause_orders: BTreeMap::new(),
            key_holders,
            holds,
            index,
        }
    }
}
