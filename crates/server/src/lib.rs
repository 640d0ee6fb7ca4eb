//! The splitsum server: the process that gives an aggregator its sockets, disks, threads and admin endpoint.

mod admin;
pub mod config;
pub mod runtime;
pub mod setup;

pub use self::runtime::run;
