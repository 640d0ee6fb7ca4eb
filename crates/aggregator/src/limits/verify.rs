//! Shares the compute threads fairly among tasks.
//!
//! The threads' queue is first come, first served. So each task may have only a little work in it, and a cheap
//! task's job never waits behind a costly task's whole backlog.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use state::TaskKey;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{core::Core, settings::Settings};

/// However short a report is, it costs as much to verify as this many bytes of a long one.
const MIN_REPORT_WEIGHT: u64 = 1024;

/// What reports count for in the memory for jobs, which thereby bounds the work under way too.
pub(crate) fn weight(reports: u64, bytes: u64) -> u64 {
    bytes.max(reports * MIN_REPORT_WEIGHT)
}

/// A semaphore for each task, which bounds its jobs in the compute threads' queue.
pub(crate) struct VerifyLimiter {
    per_task: usize,
    free: Mutex<BTreeMap<TaskKey, Arc<Semaphore>>>,
}

/// The right to one place in the threads' queue. The work holds it, since that outlives a cancelled request.
pub(crate) struct VerifyPermit(OwnedSemaphorePermit);

impl VerifyPermit {
    /// Runs `work` on a compute thread, and then frees the place.
    pub(crate) async fn run<T: Send + 'static>(
        self,
        core: &Core,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let Self(place) = self;
        let work = move || {
            let output = work();
            drop(place);
            output
        };
        core.compute(work).await
    }
}

impl VerifyLimiter {
    pub(crate) fn new(settings: &Settings) -> Self {
        // A thread that ends one job finds the next already waiting.
        Self { per_task: 2 * settings.cores(), free: Mutex::default() }
    }

    /// Waits for a place for one job of `task`.
    pub(crate) async fn acquire(&self, task: TaskKey) -> VerifyPermit {
        let free =
            self.free.lock().entry(task).or_insert_with(|| Semaphore::new(self.per_task).into()).clone();
        VerifyPermit(free.acquire_owned().await.expect("the semaphore is never closed"))
    }
}
