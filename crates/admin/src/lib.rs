//! Administering a splitsum cluster: the admin API's types and client, and the files that operators exchange.

pub mod api;
mod client;
pub mod files;
pub mod setup;
pub mod status;

pub use self::client::{Admin, Profile};
