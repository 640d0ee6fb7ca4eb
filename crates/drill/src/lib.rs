//! The `drill` crate.
