//! A lane, as version 1 stores it: each queue and each job holds one bucket.

use std::collections::BTreeMap;

use dap::JobId;
use serde::Deserialize;

use super::aggregates::AggregatesV1;
use crate::{
    TaskKey,
    format::v2::lane::LaneV2,
    lane::{PendingReports, QueueKey, QueueName, Run, Stretch, v1},
};

#[derive(Deserialize)]
pub struct LaneV1 {
    aggregates: AggregatesV1,
    queues: BTreeMap<QueueKey, QueueV1>,
    jobs: BTreeMap<JobId, v1::Job>,
    accepted: BTreeMap<TaskKey, u64>,
    written: u64,
}

#[derive(Deserialize)]
struct QueueV1 {
    runs: BTreeMap<(u64, bool), Run>,
    tail: u64,
}

impl From<LaneV1> for LaneV2 {
    fn from(LaneV1 { aggregates, queues, jobs, accepted, written }: LaneV1) -> Self {
        let mut pending = PendingReports::default();
        for (key @ QueueKey { task, bucket, due }, QueueV1 { runs, tail }) in queues {
            pending.change_queue(task, QueueName::Bucket { bucket, due }, |queue| {
                runs.into_values().for_each(|run| queue.runs.insert(Stretch::of(key, run)));
                queue.tail = tail;
            });
        }
        jobs.into_iter().for_each(|(id, job)| pending.insert_job(id, job.into()));
        Self {
            aggregates: aggregates.into(),
            pending,
            accepted,
            written,
            newest: BTreeMap::new(),
            sealed: BTreeMap::new(),
        }
    }
}
