//! Measurements that wait on a device's disk until the Leader has them. Each counts at most once, whenever the program is killed.
//!
//! [`Outbox`] keeps them in files. Another [`Store`], such as a browser's, needs only [`Item::new`] and [`flush`].

#[cfg(not(target_family = "wasm"))]
mod folder;
#[cfg(not(target_family = "wasm"))]
mod on_disk;
mod queue;

use std::collections::HashSet;

use dap::{Measurement, MeasurementError, ReportId, Shape, Task, Time};
use transport::random;

#[cfg(not(target_family = "wasm"))]
pub use self::on_disk::Outbox;
pub use self::queue::{Item, Queue};
use crate::{Client, Error, runtime::is_offline};

/// The default bound, which holds about 16,000 values of a histogram.
pub const DEFAULT_MAX_BYTES: u64 = 1 << 20;
/// The size of the reports that are made, and held in memory, at one time.
const ROUND_BYTES: usize = 1 << 20;

/// Where a [`Queue`] is kept.
pub trait Store {
    /// How it fails.
    type Error;

    /// The queue as it is now.
    fn load(&self) -> impl Future<Output = Result<Queue, Self::Error>>;

    /// Changes the queue atomically, and returns once that is durable.
    fn change<T: Send + 'static>(
        &self,
        change: impl FnOnce(&mut Queue) -> T + Send + 'static,
    ) -> impl Future<Output = Result<T, Self::Error>>;
}

/// How a flush has ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Flush {
    /// Everything that was recorded before it began has its outcome.
    Done,
    /// Another flush of the same folder is under way.
    Busy,
    /// Some measurements are left for a later flush.
    Paused {
        /// Any flush before this time returns at once.
        until: Time,
        /// What has failed, unless this flush came during an earlier one's pause.
        cause: Option<Error>,
    },
}

impl Item {
    /// Checks a measurement, and draws its ID.
    pub fn new(task: &Task, measurement: Measurement, time: Option<Time>) -> Result<Self, MeasurementError> {
        measurement.check(&task.vdaf)?;
        Ok(Self { id: ReportId(random::bytes()), time: time.map(|time| rounded(task, time)), measurement })
    }
}

/// Does [`Outbox::try_flush`] for any store. The caller sees to it that no other flush of that store is under way.
pub async fn flush<S: Store>(
    client: &Client,
    store: &S,
    mut settled: impl FnMut(ReportId, Result<(), Error>) -> Result<(), S::Error>,
) -> Result<Flush, S::Error> {
    let queue = store.load().await?;
    if let Some(until) = queue.paused_until(crate::now()) {
        return Ok(Flush::Paused { until, cause: None });
    }
    let most = Shape::of_task(client.task()).map_or(1, |shape| (ROUND_BYTES / shape.report_bytes()).max(1));
    let rounds = queue.items().len().div_ceil(most);
    if rounds > 0
        && let Err(cause) = client.reach_operators().await
    {
        return pause(store, cause).await;
    }
    // Reports that are too early stay at the head of the queue, and hold up no others.
    let (mut early, mut too_early) = (0, None);
    let (mut done, mut failure) = (HashSet::new(), None);
    for _ in 0..rounds {
        let now = rounded(client.task(), crate::now());
        // Each change rewrites and syncs the whole queue, so one ends the last round and begins this one.
        let earlier = std::mem::take(&mut done);
        let advance = move |queue: &mut Queue| {
            queue.settle(&earlier);
            queue.stamp(early, most, now)
        };
        let items = store.change(advance).await?;
        let outcomes = match client.upload_items(&items).await {
            Ok(outcomes) => outcomes,
            Err(cause) => return pause(store, cause).await,
        };
        for (&(id, time, _), outcome) in items.iter().zip(outcomes) {
            if Queue::is_final(&outcome, time, now) {
                settled(id, outcome.map(drop))?;
                done.insert(id);
            } else if outcome.as_ref().is_err_and(Error::is_too_early) {
                (early, too_early) = (early + 1, outcome.err());
            } else {
                failure = failure.or(outcome.err());
            }
        }
        if failure.is_some() {
            break;
        }
    }
    if !done.is_empty() {
        store.change(move |queue| queue.settle(&done)).await?;
    }
    match failure.or(too_early) {
        Some(cause) => pause(store, cause).await,
        None => Ok(Flush::Done),
    }
}

async fn pause<S: Store>(store: &S, cause: Error) -> Result<Flush, S::Error> {
    // A pause spares the operators, which a device with no network does not reach. It would only delay its return.
    if is_offline() {
        return Ok(Flush::Paused { until: crate::now(), cause: Some(cause) });
    }
    let asked = cause.retry_after();
    let until = store.change(move |queue| queue.pause(crate::now(), asked, random::fraction())).await?;
    Ok(Flush::Paused { until, cause: Some(cause) })
}

fn rounded(task: &Task, time: Time) -> Time {
    task.start_of(task.bucket_of(time))
}
