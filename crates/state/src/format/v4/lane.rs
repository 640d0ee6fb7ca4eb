//! A lane, as versions 3 and 4 store it.

use std::collections::BTreeMap;

use dap::Bucket;
use serde::Deserialize;

use crate::{
    TaskKey,
    format::v5::{aggregates::AggregatesV5, lane::LaneV5},
    lane::PendingReports,
};

/// It holds no uploads back.
#[derive(Deserialize)]
pub struct LaneV4 {
    pub(crate) aggregates: AggregatesV5,
    pub(crate) pending: PendingReports,
    pub(crate) accepted: BTreeMap<TaskKey, u64>,
    pub(crate) written: u64,
    pub(crate) newest: BTreeMap<TaskKey, Bucket>,
    pub(crate) sealed: BTreeMap<TaskKey, Vec<Bucket>>,
}

impl From<LaneV4> for LaneV5 {
    fn from(LaneV4 { aggregates, pending, accepted, written, newest, sealed }: LaneV4) -> Self {
        Self { aggregates, pending, accepted, written, newest, sealed, held: BTreeMap::new() }
    }
}
