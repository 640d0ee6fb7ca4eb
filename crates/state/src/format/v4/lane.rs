//! A lane, as versions 3 and 4 store it.

use std::collections::BTreeMap;

use dap::Bucket;
use serde::{Deserialize, Serialize};

use crate::{
    TaskKey,
    aggregates::Aggregates,
    lane::{Lane, PendingReports},
};

/// It holds no uploads back.
#[derive(Serialize, Deserialize)]
pub struct LaneV4 {
    pub(crate) aggregates: Aggregates,
    pub(crate) pending: PendingReports,
    pub(crate) accepted: BTreeMap<TaskKey, u64>,
    pub(crate) written: u64,
    pub(crate) newest: BTreeMap<TaskKey, Bucket>,
    pub(crate) sealed: BTreeMap<TaskKey, Vec<Bucket>>,
}

impl From<Lane> for LaneV4 {
    fn from(Lane { aggregates, pending, accepted, written, newest, sealed, held: _ }: Lane) -> Self {
        Self { aggregates, pending, accepted, written, newest, sealed }
    }
}

impl From<LaneV4> for Lane {
    fn from(LaneV4 { aggregates, pending, accepted, written, newest, sealed }: LaneV4) -> Self {
        Self { aggregates, pending, accepted, written, newest, sealed, held: BTreeMap::new() }
    }
}
