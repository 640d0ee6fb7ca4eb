//! The `dap` crate.
