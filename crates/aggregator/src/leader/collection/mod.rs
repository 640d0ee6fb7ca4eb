//! x

pub(crate) mod batch_driver;
pub(crate) mod census;
pub(crate) mod jobs;
pub(crate) mod watcher;
