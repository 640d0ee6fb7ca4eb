//! Tools that exercise running clusters from outside.

pub mod fleet;
pub mod local;
