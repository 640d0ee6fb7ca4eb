//! Measurements that wait on a device's disk until the Leader has them. Each counts at most once, whenever the program is killed.
//!
//! [`Outbox`] keeps them in files. Another [`Store`], such as a browser's, needs only [`Item::new`] and [`flush`].

mod dating;
#[cfg(not(target_family = "wasm"))]
mod files;
mod flushing;
#[cfg(not(target_family = "wasm"))]
mod folder;
mod gate;
#[cfg(not(target_family = "wasm"))]
mod lock;
#[cfg(not(target_family = "wasm"))]
mod on_disk;
mod queue;
#[cfg(not(target_family = "wasm"))]
mod sliced;
#[cfg(not(target_family = "wasm"))]
mod turn;
mod unlisted;

use dap::{Measurement, MeasurementError, ReportId, Task, Time};
use transport::random;

pub use self::{
    flushing::flush,
    queue::{Item, Queue},
    unlisted::{flush_unlisted, unlisted_slice},
};
#[cfg(not(target_family = "wasm"))]
pub(crate) use self::{folder::Folder, on_disk::invalid};
#[cfg(not(target_family = "wasm"))]
pub use self::{on_disk::Outbox, sliced::SlicedOutbox};
use crate::Error;

/// The default bound, which holds about 13,000 values of a histogram.
pub const DEFAULT_MAX_BYTES: u64 = 1 << 20;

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

fn rounded(task: &Task, time: Time) -> Time {
    task.start_of(task.bucket_of(time))
}
