//! Control, as version 2 stores it.

use std::collections::{BTreeMap, BTreeSet};

use dap::Time;
use serde::{Deserialize, Serialize};

use crate::{
    NodeId,
    control::{Batches, Bearer, ClusterMetadata, Founded, TokenHash},
};

#[derive(Serialize, Deserialize)]
pub struct ControlV2 {
    /// It names its own layout.
    pub(crate) metadata: ClusterMetadata,
    pub(crate) batches: Batches,
    pub(crate) invitations: BTreeMap<TokenHash, Time>,
    pub(crate) lapsing: BTreeMap<(Bearer, TokenHash), Time>,
    pub(crate) key_holders: BTreeSet<NodeId>,
    pub(crate) index: u64,
}

impl From<Founded> for ControlV2 {
    fn from(live: Founded) -> Self {
        Self {
            metadata: live.metadata,
            batches: live.batches,
            invitations: live.invitations,
            lapsing: live.lapsing,
            key_holders: live.key_holders,
            index: live.index,
        }
    }
}

impl From<ControlV2> for Founded {
    fn from(ControlV2 { metadata, batches, invitations, lapsing, key_holders, index }: ControlV2) -> Self {
        Self { metadata, batches, invitations, lapsing, key_holders, index }
    }
}
