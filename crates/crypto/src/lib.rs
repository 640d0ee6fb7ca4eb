//! The cryptography of a report: HPKE and Prio3, a batch at a time.
//!
//! A [`Sharder`] makes reports. Each aggregator's [`Verifier`] checks them and adds them up in a
//! [`BatchAggregation`], and [`unshard`] turns the two tallies into the result.

mod aggregation;
mod field;
pub mod hpke;
pub mod prio3;
mod sharder;
pub mod simd;
mod verifier;

pub use aggregation::{BatchAggregation, unshard};
pub use dap::{ConfigError, Measurement, MeasurementError, ShareError, verify_key_len};
pub use prio3::{Messages, check, default_chunk_length};
pub use sharder::{Forgery, Sharder};
pub use verifier::{Leading, Verified, Verifier};
