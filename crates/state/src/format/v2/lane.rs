//! A lane, as version 2 stores it.

use std::collections::BTreeMap;

use dap::Bucket;
use serde::{Deserialize, Serialize};

use super::aggregates::AggregatesV2;
use crate::{
    TaskKey,
    lane::{Lane, PendingReports},
};

#[derive(Serialize, Deserialize)]
pub struct LaneV2 {
    pub(crate) aggregates: AggregatesV2,
    pub(crate) pending: PendingReports,
    pub(crate) accepted: BTreeMap<TaskKey, u64>,
    pub(crate) written: u64,
    pub(crate) newest: BTreeMap<TaskKey, Bucket>,
    pub(crate) sealed: BTreeMap<TaskKey, Vec<Bucket>>,
}

impl From<Lane> for LaneV2 {
    fn from(live: Lane) -> Self {
        Self {
            aggregates: live.aggregates.into(),
            pending: live.pending,
            accepted: live.accepted,
            written: live.written,
            newest: live.newest,
            sealed: live.sealed,
        }
    }
}

impl From<LaneV2> for Lane {
    fn from(LaneV2 { aggregates, pending, accepted, written, newest, sealed }: LaneV2) -> Self {
        Self { aggregates: aggregates.into(), pending, accepted, written, newest, sealed }
    }
}
