//! A lane, as version 5 stores it.

use std::collections::BTreeMap;

use dap::{Bucket, Time};
use serde::{Deserialize, Serialize};

use super::aggregates::AggregatesV5;
use crate::{
    TaskKey,
    lane::{Lane, PendingReports},
};

#[derive(Serialize, Deserialize)]
pub struct LaneV5 {
    pub(crate) aggregates: AggregatesV5,
    pub(crate) pending: PendingReports,
    pub(crate) accepted: BTreeMap<TaskKey, u64>,
    pub(crate) written: u64,
    pub(crate) newest: BTreeMap<TaskKey, Bucket>,
    pub(crate) sealed: BTreeMap<TaskKey, Vec<Bucket>>,
    pub(crate) held: BTreeMap<TaskKey, Time>,
}

impl From<Lane> for LaneV5 {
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

impl From<LaneV5> for Lane {
    fn from(stored: LaneV5) -> Self {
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
