//! Sums and counts, as version 1 stores them in lanes and shards.

use std::collections::BTreeMap;

use crypto::BatchAggregation;
use dap::{Bucket, Time};
use serde::{Deserialize, Serialize};

use super::{Checkpoint, Format};
use crate::{
    Closed, TaskKey,
    aggregates::{Account, Aggregates, Counts, TaskAggregates},
    shard::Accounts,
};

#[derive(Serialize, Deserialize)]
pub struct AggregatesV1 {
    tasks: BTreeMap<TaskKey, TaskAggregatesV1>,
    watermark: Option<Time>,
}

#[derive(Serialize, Deserialize)]
struct TaskAggregatesV1 {
    closed: Closed,
    accounts: BTreeMap<Bucket, (Counts, BatchAggregation)>,
}

impl From<&Aggregates> for AggregatesV1 {
    fn from(aggregates: &Aggregates) -> Self {
        let account =
            |(&bucket, one): (&Bucket, &Account)| (bucket, (one.counts.clone(), one.aggregation.clone()));
        let of_task = |(&task, of_task): (&TaskKey, &TaskAggregates)| {
            let accounts = of_task.accounts.iter().map(account).collect();
            (task, TaskAggregatesV1 { closed: of_task.closed.clone(), accounts })
        };
        Self { tasks: aggregates.tasks.iter().map(of_task).collect(), watermark: aggregates.watermark }
    }
}

impl From<AggregatesV1> for Aggregates {
    fn from(AggregatesV1 { tasks, watermark }: AggregatesV1) -> Self {
        let account = |(bucket, (counts, aggregation))| (bucket, Account { counts, aggregation });
        let of_task = |(task, TaskAggregatesV1 { closed, accounts })| {
            (task, TaskAggregates { closed, accounts: accounts.into_iter().map(account).collect() })
        };
        Self {
            format: Format::V1,
            tasks: tasks.into_iter().map(of_task).collect(),
            watermark,
            ..Self::default()
        }
    }
}

impl Checkpoint for Accounts {
    type V1 = AggregatesV1;

    fn format(&self) -> Format {
        self.0.format
    }

    fn to_v1(&self) -> AggregatesV1 {
        (&self.0).into()
    }

    fn from_v1(stored: AggregatesV1) -> Self {
        Self(stored.into())
    }
}
