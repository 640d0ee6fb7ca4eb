//! x

pub(crate) mod handler;
pub(crate) mod refusals;
pub(crate) mod report_writer;
