//! A splitsum node, Leader or Helper.
//!
//! [`api`] answers DAP requests and [`Node`] runs the drivers. Both reach the outside only through
//! [`env`], which [`runtime`] fills with real groups, sockets and threads.

pub mod admin;
mod alarms;
pub mod api;
mod budget;
mod cache;
mod claims;
mod clock;
pub mod config;
pub mod env;
mod errands;
mod failure_watch;
pub mod files;
mod gather;
mod hash;
mod helper;
mod leader;
mod ledger;
mod losses;
mod metrics;
mod node;
mod room;
pub mod runtime;
mod settings;
pub mod setup;
mod share;
mod shifts;
mod test_job;
mod upkeep;

pub use self::{
    alarms::{Alarm, AlarmKind},
    cache::MetadataCache,
    hash::{Hasher, token_hash},
    ledger::LedgerRow,
    node::{Node, TransientError},
    runtime::run,
    settings::Settings,
};
