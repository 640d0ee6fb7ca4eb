//! The cryptography of a report: HPKE and Prio3, a batch at a time.
//!
//! A [`Sharder`] makes reports. Each aggregator's [`Verifier`] checks them and adds them up in a
//! [`Tally`], and [`unshard`] turns the two tallies into the result.

mod field;
pub mod hpke;
pub mod lanes;
mod measurement;
pub mod prio3;
mod shape;
mod sharder;
mod tally;
mod verifier;

pub use measurement::{Measurement, MeasurementError};
pub use prio3::Messages;
pub use shape::{ConfigError, check, default_chunk_length, verify_key_len};
pub use sharder::{Forgery, Sharder};
pub use tally::{ShareError, Tally, unshard};
pub use verifier::{Leading, Verified, Verifier};
