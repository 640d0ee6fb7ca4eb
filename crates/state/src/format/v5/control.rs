//! Control, as version 5 stores it.

use std::{
    borrow::Cow::Owned,
    collections::{BTreeMap, BTreeSet},
};

use dap::{Bucket, Time};
use serde::{Deserialize, Serialize};

use crate::{
    NodeId, TaskKey,
    archive::Archive,
    control::{Batch, Batches, Bearer, ClusterMetadata, Founded, TokenHash, Try},
    format::Stored,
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

impl From<&Founded> for ControlV5 {
    fn from(state: &Founded) -> Self {
        let live = state.stored();
        let results = live.archive.results(None, true);
        let mut batches = live.batches.into_owned();
        batches.batches.extend(results.map(|(task, it)| ((task, it.request.batch), Batch::Finished(it))));
        Self {
            metadata: state.metadata.clone(),
            batches,
            invitations: live.invitations.into_owned(),
            rotated_at: live.rotated_at.into_owned(),
            retried: live.retried.into_owned(),
            last_pause_orders: live.last_pause_orders.into_owned(),
            key_holders: live.key_holders.into_owned(),
            holds: live.holds.into_owned(),
            index: *live.index,
        }
    }
}

impl From<ControlV5> for Founded {
    fn from(mut stored: ControlV5) -> Self {
        let mut archive = Archive::default();
        for (key, batch) in std::mem::take(&mut stored.batches.batches) {
            match batch {
                Batch::Finished(result) => archive.put_result(key.0, result.request, Some(result.body), 0),
                batch => _ = stored.batches.batches.insert(key, batch),
            }
        }
        let rest = Stored {
            archive: Owned(archive),
            batches: Owned(stored.batches),
            invitations: Owned(stored.invitations),
            rotated_at: Owned(stored.rotated_at),
            retried: Owned(stored.retried),
            last_pause_orders: Owned(stored.last_pause_orders),
            key_holders: Owned(stored.key_holders),
            holds: Owned(stored.holds),
            index: Owned(stored.index),
            ..Stored::default()
        };
        Self::new(stored.metadata, rest)
    }
}
