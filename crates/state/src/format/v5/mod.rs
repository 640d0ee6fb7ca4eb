//! The layouts of version 5, which release 0.5.0 stored. Each converts to today's type and back.
//!
//! A type that has not changed since is used as it is. Before changing one, copy it into this folder.

pub(super) mod aggregates;
pub(super) mod control;
pub(super) mod key;
pub(super) mod lane;
pub(super) mod metadata;
pub(super) mod task;
