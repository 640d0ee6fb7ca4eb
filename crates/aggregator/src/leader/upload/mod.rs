//! Uploads: from a request's body to a durable entry in a lane's log.
//!
//! [`handler`] checks each report, [`report_writer`] stores those that pass, and [`refusals`] counts the rest.
//! [`gateway`] first decrypts the uploads that come through a relay.

mod entry_body;
pub(crate) mod gateway;
pub(crate) mod handler;
pub(crate) mod refusals;
pub(crate) mod report_writer;
