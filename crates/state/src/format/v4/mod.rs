//! The layouts of version 4, which release 0.4.0 stored. They are only read, and each converts to version 5's.

pub(super) mod control;
pub(super) mod lane;
pub(super) mod metadata;
pub(super) mod shard;
