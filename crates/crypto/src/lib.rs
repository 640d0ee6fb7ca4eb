//! The cryptography of a report: HPKE and Prio3, a batch at a time.
//!
//! A [`Sharder`] makes reports. Each aggregator's [`Verifier`] checks them and adds them up in a
//! [`BatchAggregation`], and [`unshard`] turns the two tallies into the result.

mod aggregation;
mod field;
pub mod hpke;
mod measurement;
pub mod prio3;
mod shape;
mod sharder;
pub mod simd;
mod verifier;

pub use aggregation::{BatchAggregation, ShareError, unshard};
pub use measurement::{Measurement, MeasurementError};
pub use prio3::Messages;
pub use shape::{ConfigError, check, default_chunk_length, verify_key_len};
pub use sharder::{Forgery, Sharder};
pub use verifier::{Leading, Verified, Verifier};
