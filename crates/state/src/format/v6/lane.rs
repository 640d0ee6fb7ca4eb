//! A lane, as versions 6 and 7 store it.

use std::collections::BTreeMap;

use dap::{Bucket, Time};
use serde::{Deserialize, Serialize};

use super::aggregates::AggregatesV6;
use crate::{
    TaskKey,
    lane::{Lane, PendingReports},
};

#[derive(Serialize, Deserialize)]
pub struct LaneV6 {
    aggregates: AggregatesV6,
    pending: PendingReports,
    accepted: BTreeMap<TaskKey, u64>,
    written: u64,
    newest: BTreeMap<TaskKey, Bucket>,
    sealed: BTreeMap<TaskKey, Vec<Bucket>>,
    held: BTreeMap<TaskKey, Time>,
}

impl From<Lane> for LaneV6 {
    fn from(live: Lane) -> Self {
        Self {
            aggregates: live.aggregates.into(),
            pending: live.pending,
            accepted: live.accepted,
            written: live.written,
            newest: live.newest,
            sealed: live.sealed,
            held: live.held,
        }
    }
}

impl From<LaneV6> for Lane {
    fn from(stored: LaneV6) -> Self {
        Self {
            aggregates: stored.aggregates.into(),
            pending: stored.pending,
            accepted: stored.accepted,
            written: stored.written,
            newest: stored.newest,
            sealed: stored.sealed,
            held: stored.held,
        }
    }
}
