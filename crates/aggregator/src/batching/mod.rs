//! x

pub(crate) mod batcher;
pub(crate) mod claims;
pub(crate) mod proposals;
