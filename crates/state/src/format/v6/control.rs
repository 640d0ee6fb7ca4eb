//! Control, as version 6 stores it.

use std::{
    borrow::Cow::Owned,
    collections::{BTreeMap, BTreeSet},
};

use dap::Time;
use serde::{Deserialize, Serialize};

use crate::{
    NodeId, TaskKey,
    archive::Archive,
    control::{
        Ages, Audit, Batches, Bearer, ClusterMetadata, Demands, Founded, Holds, LatestCalls, ResultKey,
        Selection, Timelines, TokenHash, Try,
    },
    format::Stored,
};

/// The metadata names its own layout.
#[derive(Serialize, Deserialize)]
pub struct ControlV6 {
    metadata: ClusterMetadata,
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

impl From<&Founded> for ControlV6 {
    fn from(state: &Founded) -> Self {
        let live = state.stored();
        Self {
            metadata: state.metadata.clone(),
            batches: live.batches.into_owned(),
            archive: live.archive.into_owned(),
            ages: live.ages.into_owned(),
            second_copies: live.second_copies.into_owned(),
            invitations: live.invitations.into_owned(),
            invitations_dated: live.invitations_dated.into_owned(),
            rotated_at: live.rotated_at.into_owned(),
            retried: live.retried.into_owned(),
            last_pause_orders: live.last_pause_orders.into_owned(),
            key_holders: live.key_holders.into_owned(),
            holds: live.holds.into_owned(),
            sweeps_from: live.sweeps_from.into_owned(),
            demands: live.demands.into_owned(),
            latest_calls: live.latest_calls.into_owned(),
            audit: live.audit.into_owned(),
            timelines: live.timelines.into_owned(),
            selections: live.selections.into_owned(),
            restoring: live.restoring.into_owned(),
            index: live.index,
        }
    }
}

impl ControlV6 {
    /// The state that has this, and what a `later` version adds.
    pub(in crate::format) fn with(self, later: Stored<'_>) -> Founded {
        let stored = Stored {
            batches: Owned(self.batches),
            archive: Owned(self.archive),
            ages: Owned(self.ages),
            second_copies: Owned(self.second_copies),
            invitations: Owned(self.invitations),
            invitations_dated: Owned(self.invitations_dated),
            rotated_at: Owned(self.rotated_at),
            retried: Owned(self.retried),
            last_pause_orders: Owned(self.last_pause_orders),
            key_holders: Owned(self.key_holders),
            holds: Owned(self.holds),
            sweeps_from: Owned(self.sweeps_from),
            demands: Owned(self.demands),
            latest_calls: Owned(self.latest_calls),
            audit: Owned(self.audit),
            timelines: Owned(self.timelines),
            selections: Owned(self.selections),
            restoring: Owned(self.restoring),
            index: self.index,
            ..later
        };
        Founded::new(self.metadata, stored)
    }
}
