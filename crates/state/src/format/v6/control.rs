//! Control, as version 6 stores it.

use std::collections::{BTreeMap, BTreeSet};

use dap::Time;
use serde::{Deserialize, Serialize};

use crate::{
    NodeId, TaskKey,
    archive::Archive,
    control::{
        Ages, Audit, Batches, Bearer, ClusterMetadata, Demands, Founded, Holds, LatestCalls, ResultKey,
        Selection, Timelines, TokenHash, Try,
    },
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

impl From<Founded> for ControlV6 {
    fn from(live: Founded) -> Self {
        Self {
            metadata: live.metadata,
            batches: live.batches,
            archive: live.archive,
            ages: live.ages,
            second_copies: live.second_copies,
            invitations: live.invitations,
            invitations_dated: live.invitations_dated,
            rotated_at: live.rotated_at,
            retried: live.retried,
            last_pause_orders: live.last_pause_orders,
            key_holders: live.key_holders,
            holds: live.holds,
            sweeps_from: live.sweeps_from,
            demands: live.demands,
            latest_calls: live.latest_calls,
            audit: live.audit,
            timelines: live.timelines,
            selections: live.selections,
            restoring: live.restoring,
            index: live.index,
        }
    }
}

impl From<ControlV6> for Founded {
    fn from(stored: ControlV6) -> Self {
        Self {
            batches: stored.batches,
            archive: stored.archive,
            ages: stored.ages,
            second_copies: stored.second_copies,
            invitations: stored.invitations,
            invitations_dated: stored.invitations_dated,
            rotated_at: stored.rotated_at,
            retried: stored.retried,
            last_pause_orders: stored.last_pause_orders,
            key_holders: stored.key_holders,
            holds: stored.holds,
            sweeps_from: stored.sweeps_from,
            demands: stored.demands,
            latest_calls: stored.latest_calls,
            audit: stored.audit,
            timelines: stored.timelines,
            selections: stored.selections,
            restoring: stored.restoring,
            ..Self::new(stored.metadata, stored.index)
        }
    }
}
