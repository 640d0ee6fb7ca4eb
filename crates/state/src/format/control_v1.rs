//! Control, as version 1 stores it.

use std::collections::{BTreeMap, BTreeSet};

use dap::{Interval, JobId, Time};
use serde::{Deserialize, Serialize};

use super::{Checkpoint, Format};
use crate::{
    NodeId, TaskKey,
    control::{Batch, Batches, Bearer, ClusterMetadata, Control, Founded, PendingCollections, TokenHash},
};

#[derive(Serialize, Deserialize)]
pub struct ControlV1 {
    /// It has the layout of its own version.
    metadata: ClusterMetadata,
    batches: BatchesV1,
    invitations: BTreeMap<TokenHash, Time>,
    lapsing: BTreeMap<(Bearer, TokenHash), Time>,
    key_holders: BTreeSet<NodeId>,
    index: u64,
}

#[derive(Serialize, Deserialize)]
struct BatchesV1 {
    batches: BTreeMap<(TaskKey, Interval), Batch>,
    requests: BTreeMap<TaskKey, BTreeMap<JobId, Interval>>,
    pending: PendingCollections,
}

impl Checkpoint for Control {
    type V1 = Option<ControlV1>;

    fn format(&self) -> Format {
        self.0.as_ref().map_or(Format::V1, |state| state.metadata.format)
    }

    fn to_v1(&self) -> Self::V1 {
        let state = self.0.clone()?;
        Some(ControlV1 {
            metadata: state.metadata,
            batches: state.batches.into(),
            invitations: state.invitations,
            lapsing: state.lapsing,
            key_holders: state.key_holders,
            index: state.index,
        })
    }

    fn from_v1(stored: Self::V1) -> Self {
        Self(stored.map(|ControlV1 { metadata, batches, invitations, lapsing, key_holders, index }| {
            Founded { metadata, batches: batches.into(), invitations, lapsing, key_holders, index }
        }))
    }
}

impl From<Batches> for BatchesV1 {
    fn from(live: Batches) -> Self {
        Self { requests: live.job_intervals(), batches: live.batches, pending: live.pending }
    }
}

impl From<BatchesV1> for Batches {
    fn from(BatchesV1 { batches, requests, pending }: BatchesV1) -> Self {
        let mut live = Self { batches, jobs: BTreeMap::new(), pending };
        live.set_job_intervals(requests);
        live
    }
}
