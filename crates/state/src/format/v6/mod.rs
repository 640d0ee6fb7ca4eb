//! The layouts of version 6, which release 0.6.0 stored. Each converts to today's type and back.
//!
//! A type that has not changed since is used as it is. Before changing one, copy it into this folder.

pub(super) mod aggregates;
pub(super) mod control;
pub(super) mod lane;
pub(super) mod metadata;
