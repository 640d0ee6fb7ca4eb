//! Sums and counts, as version 1 stores them in lanes and shards.

use std::collections::BTreeMap;

use dap::Time;
use serde::Deserialize;

use crate::{
    Format, TaskKey,
    format::v2::aggregates::{AggregatesV2, TaskAggregatesV2},
};

#[derive(Deserialize)]
pub struct AggregatesV1 {
    tasks: BTreeMap<TaskKey, TaskAggregatesV2>,
    watermark: Option<Time>,
}

impl From<AggregatesV1> for AggregatesV2 {
    fn from(AggregatesV1 { tasks, watermark }: AggregatesV1) -> Self {
        Self { format: Format::V1, tasks, watermark, refusals: Default::default() }
    }
}
