//! Asks for a window of `--each`'s later buckets at once, so that they go in one round.
//!
//! Asking releases a batch, and this process may end before it has printed that. So a window opens only right after a result
//! has been printed, with which the Leader has said that the task's results are kept for good.
//!
//! A window only saves time. Whatever it leaves undone, or fails at, is done in that bucket's turn, which begins when the
//! window's calls have ended and so never queues behind them.

use std::{collections::BTreeMap, time::Duration};

use client::{Batch, CollectionJob, Collector, Error, Progress, Stage};
use dap::{Bucket, Interval, Shape};
use futures::{StreamExt, TryStreamExt, stream};

/// How many buckets the first window has. Each that meets no error doubles that, and any other quarters it.
const FIRST_WIDTH: usize = 32;
/// The most buckets in a window.
const MOST_WIDTH: usize = 256;
/// About the most memory that its results take.
const MOST_BYTES: usize = 16 << 20;
/// How many calls to the Leader are under way, and so how many connections it gets. It takes that many five times a second.
const CALLS_AT_ONCE: usize = 64;
/// How long the withdrawal of a window's requests may take. One that is left closes nothing, since nobody polls it.
const WITHDRAWAL_PATIENCE: Duration = Duration::from_secs(5);

/// A request, with its result once that has come.
pub(super) type Asked = (CollectionJob, Option<Batch>);

/// The requests that have been made ahead of their turns.
pub(super) struct Ahead {
    asked: BTreeMap<Bucket, Asked>,
    width: usize,
}

impl Ahead {
    pub(super) fn new() -> Self {
        Self { asked: BTreeMap::new(), width: FIRST_WIDTH }
    }

    /// Asks for the first of the buckets that are `left`, unless some of the last window still await their turns.
    pub(super) async fn ask(&mut self, collector: &Collector, left: Interval) {
        if !self.asked.is_empty() || !collector.are_results_kept() {
            return;
        }
        let task = collector.task();
        let room = Shape::new(task.draft, &task.vdaf).map_or(0, |shape| MOST_BYTES / shape.output_bytes());
        let window = (left.start.0..left.end.0).map(Bucket).take(self.width.min(room));
        self.asked.extend(window.map(|bucket| (bucket, (CollectionJob::new(Interval::of(bucket)), None))));
        // A held poll would keep the later buckets from being asked for.
        let mut outcome = poll_all(&collector.clone().without_long_polls(), self.asked.values_mut()).await;
        if outcome.is_ok() {
            outcome = self.await_results(collector).await;
        }
        self.width = if outcome.is_ok() { self.width * 2 } else { self.width / 4 }.clamp(1, MOST_WIDTH);
        self.asked.retain(|_, (job, batch)| batch.is_some() || job.may_stand());
    }

    /// Fetches the results that are on their way. It ends once a whole set of held polls has brought none.
    async fn await_results(&mut self, collector: &Collector) -> Result<(), Error> {
        let is_near = |(job, _): &&mut Asked| matches!(job.stage(), Some(Stage::Filling | Stage::Closed));
        for set in Vec::from_iter(self.asked.values_mut().filter(is_near)).chunks_mut(CALLS_AT_ONCE) {
            poll_all(collector, set.iter_mut().map(|asked| &mut **asked)).await?;
            if set.iter().all(|(_, batch)| batch.is_none()) {
                break;
            }
        }
        Ok(())
    }

    /// The request for `bucket` as far as it has got, or else a new one. It is the caller's from now on.
    pub(super) fn take(&mut self, bucket: Bucket) -> Asked {
        self.asked.remove(&bucket).unwrap_or_else(|| (CollectionJob::new(Interval::of(bucket)), None))
    }

    /// Takes back the requests that have no result, and returns how many buckets may be closed all the same.
    pub(super) async fn give_up(&mut self, collector: &Collector) -> usize {
        let mut jobs = Vec::from_iter(std::mem::take(&mut self.asked).into_values().map(|(job, _)| job));
        let may_be_closed = jobs.iter().filter(|job| job.stage() != Some(Stage::Short)).count();
        let withdraw = async |job| _ = collector.give_up(job).await;
        let all = stream::iter(&mut jobs).for_each_concurrent(CALLS_AT_ONCE, withdraw);
        _ = tokio::time::timeout(WITHDRAWAL_PATIENCE, all).await;
        may_be_closed
    }
}

/// Polls each request once, up to the first error.
async fn poll_all(collector: &Collector, asked: impl Iterator<Item = &mut Asked>) -> Result<(), Error> {
    let poll = async |(job, result): &mut Asked| {
        if let Progress::Ready(batch) = collector.poll(job).await? {
            *result = Some(batch);
        }
        Ok(())
    };
    stream::iter(asked).map(Ok).try_for_each_concurrent(CALLS_AT_ONCE, poll).await
}
