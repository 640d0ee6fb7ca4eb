//! The aggregator: the protocol logic of a Leader or Helper node, with no sockets or disks.
//!
//! [`api`] answers DAP requests and [`Node`] runs the drivers. Both reach the outside only through
//! [`env`], which the server crate fills with real groups, sockets and threads.

mod alarms;
pub mod api;
mod budget;
mod cache;
mod claims;
mod clock;
pub mod env;
mod errands;
pub mod failure_watch;
mod gather;
mod hash;
mod helper;
pub mod leader;
mod ledger;
mod losses;
pub mod metrics;
mod node;
mod room;
mod settings;
mod share;
mod shifts;
pub mod test_job;
mod upkeep;

pub use self::{
    alarms::{Alarm, AlarmKind},
    cache::{KnownTask, MetadataCache},
    hash::{Hasher, token_hash},
    ledger::LedgerRow,
    node::{Node, TransientError},
    settings::Settings,
};
