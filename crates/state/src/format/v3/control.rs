//! Control, as versions 2 and 3 store it.

use std::collections::{BTreeMap, BTreeSet};

use dap::Time;
use serde::Deserialize;

use crate::{
    NodeId,
    control::{Batches, Bearer, ClusterMetadata, TokenHash},
    format::v4::control::ControlV4,
};

#[derive(Deserialize)]
pub struct ControlV3 {
    /// It names its own layout.
    pub(crate) metadata: ClusterMetadata,
    pub(crate) batches: Batches,
    pub(crate) invitations: BTreeMap<TokenHash, Time>,
    pub(crate) lapsing: BTreeMap<(Bearer, TokenHash), Time>,
    pub(crate) key_holders: BTreeSet<NodeId>,
    pub(crate) index: u64,
}

impl From<ControlV3> for ControlV4 {
    fn from(ControlV3 { metadata, batches, invitations, lapsing, key_holders, index }: ControlV3) -> Self {
        Self { metadata, batches, invitations, lapsing, key_holders, index, holds: BTreeMap::new() }
    }
}
