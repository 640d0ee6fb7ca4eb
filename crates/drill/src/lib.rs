//! Tools that exercise running clusters from outside.

pub mod fleet;
