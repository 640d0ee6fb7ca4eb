//! The layouts of version 3, which release 0.3.0 stored. They are only read, and each converts to version 4's.

pub(super) mod control;
pub(super) mod metadata;
