//! Control, as version 4 stores it.

use std::collections::{BTreeMap, BTreeSet};

use dap::{Bucket, Time};
use serde::Deserialize;

use crate::{
    NodeId, TaskKey,
    control::{Batches, Bearer, ClusterMetadata, TokenHash},
    format::v5::control::ControlV5,
};

#[derive(Deserialize)]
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

impl From<ControlV4> for ControlV5 {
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
