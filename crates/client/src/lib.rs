//! Upload reports to, and collect totals from, any DAP-09 or DAP-18 server.
//!
//! A [`Client`] splits a measurement into two encrypted shares and uploads them. A [`Collector`] asks
//! for the total of a time interval. Both work for one [`dap::Task`], which is the JSON file that the
//! operators publish.
//!
//! ```no_run
//! use splitsum_client::{Client, Collector, Measurement, http::Http};
//!
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! let task: dap::Task = serde_json::from_slice(&std::fs::read("page-load.task.json")?)?;
//! // Both operators have certificates from public authorities.
//! let http = Http::new(None)?;
//!
//! // On each install:
//! let client = Client::new(task.clone(), http.clone(), http.clone())?;
//! client.upload(&Measurement::Histogram(7)).await?;
//!
//! // At the collector, once the hour has ended:
//! let credential = serde_json::from_slice(&std::fs::read("collector.json")?)?;
//! let hour = task.bucket_of(splitsum_client::now().minus(3600));
//! let collector = Collector::new(task, http, credential)?;
//! let batch = collector.collect(dap::Interval::of(hour), std::time::Duration::from_secs(600)).await?;
//! println!("{} reports: {:?}", batch.count, batch.totals);
//! # Ok(())
//! # }
//! ```

mod aggregator;
mod collect;
mod error;
mod keys;
pub mod upload;

pub use aggregator::{Aggregator, Backoff};
pub use collect::{Batch, CollectionJob, Collector, Progress, resolve_location};
pub use crypto::Measurement;
pub use error::Error;
pub use keys::SavedKeys;
pub use transport::{CollectorCredential, Stage, http, retry_after};
pub use upload::{Client, SealedReport};

/// This machine's wall clock.
pub fn now() -> dap::Time {
    dap::Time(std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs())
}
