//! Asks for the later buckets of `--each` while the earlier ones are awaited, so that they go in one round.
//!
//! Results are still printed in order. A bucket that is closed but never printed keeps its result, which only a splitsum Leader
//! promises. Even so, buckets are asked for only in step with the results that have been printed.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use client::{Batch, CollectionJob, Collector, Progress, Stage};
use dap::{Bucket, Interval};
use tokio::{sync::Mutex, task::JoinHandle, time::sleep};

/// How many more buckets may be asked for ahead with each result that has been printed.
const MORE_PER_RESULT: u64 = 32;
/// The most that are asked for ahead. Each takes a connection.
const MOST_AHEAD: u64 = 256;
/// The least time from one poll of a bucket to the next, if the Leader names none.
const POLL_EVERY: Duration = Duration::from_secs(1);

/// A request, with its result once that has come.
pub(super) type Asked = (CollectionJob, Option<Batch>);

/// The requests that have been made ahead.
#[derive(Default)]
pub(super) struct Ahead {
    asked: BTreeMap<Bucket, (JoinHandle<()>, Arc<Mutex<Asked>>)>,
    width: u64,
}

impl Ahead {
    /// Follows a printed result: asks for more of the buckets that are `left`.
    pub(super) fn widen(&mut self, collector: &Collector, left: Interval) {
        self.width = MOST_AHEAD.min(self.width + MORE_PER_RESULT);
        for bucket in (left.start.0..left.end.0.min(left.start.0 + self.width)).map(Bucket) {
            self.asked.entry(bucket).or_insert_with(|| {
                let asked = Arc::new(Mutex::new((CollectionJob::new(Interval::of(bucket)), None)));
                (tokio::spawn(wait(collector.clone(), asked.clone())), asked)
            });
        }
    }

    /// The request for `bucket` as far as it has got, or else a new one. It is the caller's from now on.
    pub(super) async fn take(&mut self, bucket: Bucket) -> Asked {
        let Some((polling, asked)) = self.asked.get(&bucket) else {
            return (CollectionJob::new(Interval::of(bucket)), None);
        };
        polling.abort();
        let asked = asked.lock().await.clone();
        self.asked.remove(&bucket);
        asked
    }

    /// Stops all polls, and returns the requests.
    pub(super) async fn stop(&mut self) -> Vec<CollectionJob> {
        self.asked.values().for_each(|(polling, _)| polling.abort());
        let mut jobs = Vec::new();
        while let Some((&bucket, _)) = self.asked.first_key_value() {
            jobs.push(self.take(bucket).await.0);
        }
        jobs
    }
}

/// Polls while the result is on its way. Anything else is left for the bucket's turn.
async fn wait(collector: Collector, asked: Arc<Mutex<Asked>>) {
    let (job, result) = &mut *asked.lock().await;
    loop {
        let began = Instant::now();
        match collector.poll(job).await {
            Ok(Progress::Ready(batch)) => return *result = Some(batch),
            Ok(Progress::Waiting { retry_after, .. })
                if matches!(job.stage(), Some(Stage::Filling | Stage::Closed)) =>
            {
                sleep(retry_after.unwrap_or(POLL_EVERY).saturating_sub(began.elapsed())).await
            }
            _ => return,
        }
    }
}
