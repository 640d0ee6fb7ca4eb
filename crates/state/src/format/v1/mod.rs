//! The layouts of version 1, which release 0.1.0 stored. They are only read, and each converts to version 2's.

pub(super) mod aggregates;
pub(super) mod control;
pub(super) mod lane;
pub(super) mod metadata;
