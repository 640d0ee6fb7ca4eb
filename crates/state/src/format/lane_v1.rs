//! A lane, as version 1 stores it: each queue and each job holds one bucket.

use std::collections::BTreeMap;

use dap::JobId;
use serde::{Deserialize, Serialize};

use super::{Checkpoint, Format, aggregates_v1::AggregatesV1};
use crate::{
    TaskKey,
    lane::{Lane, PendingReports, QueueKey, QueueName, Run, Stretch, v1},
};

#[derive(Serialize, Deserialize)]
pub struct LaneV1 {
    aggregates: AggregatesV1,
    queues: BTreeMap<QueueKey, QueueV1>,
    jobs: BTreeMap<JobId, v1::Job>,
    accepted: BTreeMap<TaskKey, u64>,
    written: u64,
}

#[derive(Serialize, Deserialize)]
struct QueueV1 {
    runs: BTreeMap<(u64, bool), Run>,
    tail: u64,
}

impl Checkpoint for Lane {
    type V1 = LaneV1;

    fn format(&self) -> Format {
        self.aggregates.format
    }

    fn to_v1(&self) -> LaneV1 {
        let mut queues = BTreeMap::new();
        for (&task, of_task) in self.pending.tasks() {
            for (&name, queue) in of_task {
                let QueueName::Bucket { bucket, due } = name else {
                    unreachable!("a lane has no late queue until it switches");
                };
                let runs = queue.runs.iter().map(|(&name, stretch)| (name, stretch.run)).collect();
                queues.insert(QueueKey { task, bucket, due }, QueueV1 { runs, tail: queue.tail });
            }
        }
        let released = |job| v1::Job::try_from(job).expect("only a command of version 2 makes any other job");
        LaneV1 {
            aggregates: (&self.aggregates).into(),
            queues,
            jobs: self.pending.jobs().iter().map(|(&id, job)| (id, released(job))).collect(),
            accepted: self.accepted.clone(),
            written: self.written,
        }
    }

    fn from_v1(LaneV1 { aggregates, queues, jobs, accepted, written }: LaneV1) -> Self {
        let mut pending = PendingReports::default();
        for (key @ QueueKey { task, bucket, due }, QueueV1 { runs, tail }) in queues {
            pending.change_queue(task, QueueName::Bucket { bucket, due }, |queue| {
                queue.runs = runs.into_iter().map(|(name, run)| (name, Stretch::of(key, run))).collect();
                queue.tail = tail;
            });
        }
        jobs.into_iter().for_each(|(id, job)| pending.insert_job(id, job.into()));
        Self { aggregates: aggregates.into(), pending, accepted, written, ..Self::default() }
    }
}
