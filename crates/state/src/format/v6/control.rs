//! Control, as version 6 stores it.

use std::collections::{BTreeMap, BTreeSet};

use dap::Time;

use crate::{
    NodeId, TaskKey,
    archive::Archive,
    control::{
        Ages, Audit, Batches, Bearer, ClusterMetadata, Demands, Founded, Holds, LatestCalls, ResultKey,
        Selection, Timelines, TokenHash, Try,
    },
    format::{Stored, control::layout},
};

layout! {
    /// The metadata names its own layout.
    ControlV6 {
        ClusterMetadata;
        batches: Batches,
        archive: Archive,
        ages: Ages,
        second_copies: BTreeMap<ResultKey, bytes::Bytes>,
        invitations: BTreeMap<TokenHash, Time>,
        invitations_dated: Option<Time>,
        rotated_at: BTreeMap<Bearer, u64>,
        retried: Vec<Try>,
        last_pause_orders: BTreeMap<TaskKey, u64>,
        key_holders: BTreeSet<NodeId>,
        holds: Holds,
        sweeps_from: TaskKey,
        demands: Demands,
        latest_calls: LatestCalls,
        audit: Audit,
        timelines: Timelines,
        selections: BTreeMap<TaskKey, Selection>,
        restoring: Vec<bytes::Bytes>,
        index: u64,
    }
}

impl From<&Founded> for ControlV6 {
    fn from(live: &Founded) -> Self {
        Self::of(live.metadata.clone(), live.stored())
    }
}

impl ControlV6 {
    /// The state that has this, and what a `later` version adds.
    pub(in crate::format) fn with(self, mut later: Stored<'_>) -> Founded {
        Founded::new(self.put_into(&mut later), later)
    }
}
