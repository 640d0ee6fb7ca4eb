//! The layouts of version 2, which release 0.2.0 stored. They are only read, and each converts to version 3's.

pub(super) mod aggregates;
pub(super) mod lane;
pub(super) mod metadata;
