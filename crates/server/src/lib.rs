//! The splitsum server: the process that gives an aggregator its sockets, disks, threads and admin endpoint.

mod admin;
pub mod config;
pub mod env;
mod health;
mod http;
pub mod logging;
mod maintenance;
mod metrics;
mod process;
mod renew;
pub mod setup;
mod stopping;
mod tls;

pub use self::process::run;

pub use self::http::dap::DapEndpoint;
