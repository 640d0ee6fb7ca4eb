//! The `verify` crate.
