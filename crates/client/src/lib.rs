#![doc = include_str!("../README.md")]
#![warn(missing_docs, unreachable_pub)]
#![cfg_attr(target_family = "wasm", expect(dead_code, reason = "a browser does not collect"))]

mod aggregator;
mod bulk_size;
#[cfg(not(target_family = "wasm"))]
mod collect;
mod error;
#[cfg(not(target_family = "wasm"))]
pub mod follow;
mod keys;
mod leader_traits;
pub mod metric;
pub mod outbox;
#[cfg(not(target_family = "wasm"))]
mod per_process;
mod prio3;
mod public_file;
pub mod recorder;
mod relay;
#[cfg_attr(target_family = "wasm", path = "runtime/browser.rs")]
mod runtime;
mod sharder;
pub mod upload;

pub use aggregator::{Aggregator, Backoff};
#[cfg(not(target_family = "wasm"))]
pub use collect::{Batch, CollectionJob, Collector, Progress, resolve_location};
pub use dap::{self, Bucket, Interval, Measurement, ReportId, Task, Time};
pub use error::Error;
pub use keys::SavedKeys;
pub use leader_traits::{LeaderSoftware, LeaderTraits};
#[cfg(not(target_family = "wasm"))]
pub use outbox::{Outbox, SlicedOutbox};
#[cfg(not(target_family = "wasm"))]
#[doc(hidden)]
pub use per_process::PerProcess;
pub use public_file::{PublicFile, Slice, SliceList};
#[cfg(not(target_family = "wasm"))]
pub use recorder::Recorder;
pub use relay::Relay;
pub use sharder::Sharder;
#[cfg(not(target_family = "wasm"))]
pub use transport::fingerprint::{ConfirmedCredential, NamedCollector};
pub use transport::{CollectorCredential, Stage, http, retry_after};
pub use upload::{Client, SealedReport};

#[cfg(test)]
use crate::recorder::tests::since_epoch;
#[cfg(not(test))]
use transport::since_epoch;

/// This machine's wall clock.
pub fn now() -> Time {
    Time(since_epoch().as_secs())
}

/// The error that a caught panic becomes, so that it ends a call and not the app.
#[doc(hidden)]
pub fn panicked(panic: Box<dyn std::any::Any + Send>) -> std::io::Error {
    let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    std::io::Error::other(text.unwrap_or("splitsum has panicked").to_owned())
}

/// Reads a task's public file, which its operators publish. For one with slices, see [`PublicFile`].
pub fn task_from_json(json: &[u8]) -> Result<Task, Error> {
    let file = PublicFile::from_json(json)?;
    Ok(file.choose(&[])?.expect("a file that needs no labels has one task").task())
}

fn from_task_file<T: serde::de::DeserializeOwned>(json: &[u8]) -> Result<T, Error> {
    // Editors on Windows may add a byte order mark.
    let json = json.strip_prefix("\u{feff}".as_bytes()).unwrap_or(json);
    serde_json::from_slice(json).map_err(|error| {
        Error::input(format!("not a task's public file: {}", transport::without_secrets(&error.to_string())))
    })
}
