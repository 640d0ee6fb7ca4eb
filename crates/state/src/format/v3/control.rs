//! Control, as versions 2 and 3 store it.

use std::collections::{BTreeMap, BTreeSet};

use dap::Time;
use serde::{Deserialize, Serialize};

use crate::{
    NodeId,
    control::{Batches, Bearer, ClusterMetadata, Founded, TokenHash},
};

#[derive(Serialize, Deserialize)]
pub struct ControlV3 {
    /// It names its own layout.
    pub(crate) metadata: ClusterMetadata,
    pub(crate) batches: Batches,
    pub(crate) invitations: BTreeMap<TokenHash, Time>,
    pub(crate) lapsing: BTreeMap<(Bearer, TokenHash), Time>,
    pub(crate) key_holders: BTreeSet<NodeId>,
    pub(crate) index: u64,
}

impl From<Founded> for ControlV3 {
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

impl From<ControlV3> for Founded {
    fn from(ControlV3 { metadata, batches, invitations, lapsing, key_holders, index }: ControlV3) -> Self {
        Self { metadata, batches, invitations, lapsing, key_holders, index, holds: BTreeMap::new() }
    }
}
