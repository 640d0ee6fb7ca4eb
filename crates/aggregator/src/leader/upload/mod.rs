//! Uploads: from a request's body to a durable entry in a lane's log.
//!
//! [`handler`] checks each report, [`report_writer`] stores those that pass, and [`refusals`] counts the rest.

mod detour;
mod entry_body;
pub(crate) mod handler;
pub(crate) mod refusals;
pub(crate) mod report_writer;
pub(crate) mod uncounted;
