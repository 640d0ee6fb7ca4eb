//! Control, as version 5 stores it.

use std::collections::{BTreeMap, BTreeSet};

use dap::{Bucket, Time};
use serde::{Deserialize, Serialize};

use crate::{
    NodeId, TaskKey,
    control::{Batch, Batches, Bearer, ClusterMetadata, Founded, TokenHash, Try},
};

/// The metadata names its own layout.
#[derive(Serialize, Deserialize)]
pub struct ControlV5 {
    pub(crate) metadata: ClusterMetadata,
    /// With the results among them.
    pub(crate) batches: Batches,
    pub(crate) invitations: BTreeMap<TokenHash, Time>,
    pub(crate) rotated_at: BTreeMap<Bearer, u64>,
    pub(crate) retried: Vec<Try>,
    pub(crate) last_pause_orders: BTreeMap<TaskKey, u64>,
    pub(crate) key_holders: BTreeSet<NodeId>,
    pub(crate) holds: BTreeMap<(TaskKey, Bucket), Time>,
    pub(crate) index: u64,
}

impl From<Founded> for ControlV5 {
    fn from(mut live: Founded) -> Self {
        let results =
            live.results(None, true).map(|(task, it)| ((task, it.request.batch), Batch::Finished(it)));
        let results = Vec::from_iter(results);
        live.batches.batches.extend(results);
        Self {
            metadata: live.metadata,
            batches: live.batches,
            invitations: live.invitations,
            rotated_at: live.rotated_at,
            retried: live.retried,
            last_pause_orders: live.last_pause_orders,
            key_holders: live.key_holders,
            holds: live.holds,
            index: live.index,
        }
    }
}

impl From<ControlV5> for Founded {
    fn from(stored: ControlV5) -> Self {
        let mut live = Self {
            batches: stored.batches,
            invitations: stored.invitations,
            rotated_at: stored.rotated_at,
            retried: stored.retried,
            last_pause_orders: stored.last_pause_orders,
            key_holders: stored.key_holders,
            holds: stored.holds,
            ..Self::new(stored.metadata, stored.index)
        };
        for (key, batch) in std::mem::take(&mut live.batches.batches) {
            match batch {
                Batch::Finished(result) => live.store_result(key.0, result.request, Some(result.body)),
                batch => _ = live.batches.batches.insert(key, batch),
            }
        }
        live
    }
}
