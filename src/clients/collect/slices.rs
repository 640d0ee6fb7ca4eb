//! Collecting many slices at once. Each goes its own way, so that one which is short or stuck holds up no other.

use std::time::{Duration, Instant};

use client::{Backoff, Batch, CollectionJob, Collector, Error, Progress, Stage};
use dap::Task;
use tokio::sync::{Semaphore, SemaphorePermit};

/// How many calls to the Leader are under way, and so how many connections it gets.
const CALLS_AT_ONCE: usize = 64;
/// How long a slice waits before it says why. Most never wait so long.
const QUIET: Duration = Duration::from_secs(30);

/// The turns that the slices of one command take at their Leader. A single task needs none.
pub(super) struct Turns(Option<Semaphore>);

impl Turns {
    pub(super) fn among(tasks: usize) -> Self {
        Self((tasks > 1).then(|| Semaphore::new(CALLS_AT_ONCE)))
    }

    pub(super) fn are_shared(&self) -> bool {
        self.0.is_some()
    }

    pub(super) async fn take(&self) -> Option<SemaphorePermit<'_>> {
        self.0.as_ref()?.acquire().await.ok()
    }

    /// A collector that keeps no turn while it waits.
    pub(super) fn fit(&self, collector: Collector) -> Collector {
        if self.are_shared() { collector.without_long_polls() } else { collector }
    }

    /// How a message about one task begins.
    pub(super) fn whose(&self, task: &Task) -> String {
        if self.are_shared() { format!("{}: ", task.name) } else { String::new() }
    }

    /// Whether a wait that began at `since` is worth a line. One for a bucket's end is the same for all, so only the first slice
    /// says that.
    pub(super) fn is_worth_saying(&self, stage: Option<Stage>, since: Instant, is_first: bool) -> bool {
        match stage {
            _ if !self.are_shared() => true,
            Some(Stage::Open) => is_first,
            Some(Stage::Short) => true,
            None => is_first || since.elapsed() > QUIET,
            Some(_) => since.elapsed() > QUIET,
        }
    }

    /// [`Collector::wait`] for one slice. A rare slice may never reach its minimum, so only a `timeout` waits for that.
    pub(super) async fn wait(
        &self,
        collector: &Collector,
        job: &mut CollectionJob,
        timeout: Option<Duration>,
        mut waiting: impl FnMut(&str, Option<Stage>),
    ) -> Result<Batch, Error> {
        // It begins with the first answer, since the wait for a turn is no fault of this slice.
        let mut backoff = None;
        loop {
            let turn = self.take().await;
            let (cause, after) = match collector.poll(job).await {
                Ok(Progress::Ready(batch)) => return Ok(batch),
                Ok(Progress::Waiting { reason, retry_after }) => {
                    (reason.unwrap_or_else(|| "the Leader is still working on it".into()), retry_after)
                }
                Err(Error::Retry { cause, after } | Error::Unknown { cause, after, .. }) => (cause, after),
                Err(error) => return Err(error),
            };
            drop(turn);
            if timeout.is_none() && job.stage() == Some(Stage::Short) {
                return Err(Error::Retry { cause, after });
            }
            waiting(&cause, job.stage());
            let backoff = backoff.get_or_insert_with(|| Backoff::new(timeout.unwrap_or(Duration::MAX)));
            if !backoff.pause(after).await {
                return Err(Error::Retry { cause, after });
            }
        }
    }
}
