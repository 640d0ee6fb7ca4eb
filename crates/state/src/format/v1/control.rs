//! Control, as version 1 stores it.

use std::collections::{BTreeMap, BTreeSet};

use dap::{Interval, JobId, Time};
use serde::Deserialize;

use crate::{
    NodeId, TaskKey,
    control::{Batch, Batches, Bearer, ClusterMetadata, PendingCollections, TokenHash},
    format::v3::control::ControlV3,
};

#[derive(Deserialize)]
pub struct ControlV1 {
    /// It names its own layout.
    metadata: ClusterMetadata,
    batches: BTreeMap<(TaskKey, Interval), Batch>,
    requests: BTreeMap<TaskKey, BTreeMap<JobId, Interval>>,
    pending: PendingCollections,
    invitations: BTreeMap<TokenHash, Time>,
    lapsing: BTreeMap<(Bearer, TokenHash), Time>,
    key_holders: BTreeSet<NodeId>,
    index: u64,
}

impl From<ControlV1> for ControlV3 {
    fn from(stored: ControlV1) -> Self {
        let ControlV1 { metadata, batches, requests, pending, invitations, lapsing, key_holders, index } =
            stored;
        let mut batches = Batches { batches, jobs: BTreeMap::new(), pending };
        batches.set_job_intervals(requests);
        Self { metadata, batches, invitations, lapsing, key_holders, index }
    }
}
