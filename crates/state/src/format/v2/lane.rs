//! A lane, as version 2 stores it.

use std::collections::BTreeMap;

use dap::Bucket;
use serde::Deserialize;

use super::aggregates::AggregatesV2;
use crate::{TaskKey, format::v4::lane::LaneV4, lane::PendingReports};

#[derive(Deserialize)]
pub struct LaneV2 {
    pub(crate) aggregates: AggregatesV2,
    pub(crate) pending: PendingReports,
    pub(crate) accepted: BTreeMap<TaskKey, u64>,
    pub(crate) written: u64,
    pub(crate) newest: BTreeMap<TaskKey, Bucket>,
    pub(crate) sealed: BTreeMap<TaskKey, Vec<Bucket>>,
}

impl From<LaneV2> for LaneV4 {
    fn from(LaneV2 { aggregates, pending, accepted, written, newest, sealed }: LaneV2) -> Self {
        Self { aggregates: aggregates.into(), pending, accepted, written, newest, sealed }
    }
}
