//! The `verify` crate.

pub mod hpke;
