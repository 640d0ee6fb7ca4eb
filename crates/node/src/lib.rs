//! A splitsum node, Leader or Helper.
//!
//! [`api`] answers DAP requests and [`Node`] runs the drivers. Both reach the outside only through
//! [`world`], which [`runtime`] fills with real groups, sockets and threads.

pub mod admin;
mod alarms;
pub mod api;
mod budget;
mod catalog;
mod claims;
mod clock;
pub mod config;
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
pub mod world;

pub use self::{
    alarms::{Alarm, AlarmKind},
    catalog::Catalog,
    hash::{Hasher, token_hash},
    ledger::LedgerRow,
    node::{Node, Trouble},
    runtime::run,
    settings::Settings,
};
