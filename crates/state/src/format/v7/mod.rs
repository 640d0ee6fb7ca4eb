//! The layouts of version 7, which release 0.7.0 stored. Each is that of version 6, followed by more fields. Lanes and shards
//! have no more.
//!
//! A type that has not changed since is used as it is. Before changing one, copy it into this folder.

pub(super) mod control;
pub(super) mod metadata;
