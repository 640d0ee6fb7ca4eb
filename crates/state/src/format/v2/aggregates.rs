//! Sums and counts, as version 2 stores them in lanes and shards.

use std::collections::BTreeMap;

use crypto::BatchAggregation;
use dap::{Bucket, Time};
use serde::Deserialize;

use crate::{
    Closed, Format, TaskKey,
    aggregates::{Account, Counts},
    format::v5::aggregates::AggregatesV5,
    refusals::Refusals,
};

#[derive(Deserialize)]
pub struct AggregatesV2 {
    pub(crate) format: Format,
    pub(crate) tasks: BTreeMap<TaskKey, TaskAggregatesV2>,
    pub(crate) watermark: Option<Time>,
    pub(crate) refusals: Refusals,
}

#[derive(Deserialize)]
pub(crate) struct TaskAggregatesV2 {
    closed: Closed,
    accounts: BTreeMap<Bucket, (Counts, BatchAggregation)>,
}

impl From<AggregatesV2> for AggregatesV5 {
    fn from(AggregatesV2 { format, tasks, watermark, refusals }: AggregatesV2) -> Self {
        let account = |(bucket, (counts, aggregation))| (bucket, Account { counts, aggregation });
        let of_task = |(task, TaskAggregatesV2 { closed, accounts })| {
            (task, (closed, accounts.into_iter().map(account).collect()))
        };
        Self {
            format,
            tasks: tasks.into_iter().map(of_task).collect(),
            watermark,
            refusals,
            cohorts: Default::default(),
        }
    }
}
