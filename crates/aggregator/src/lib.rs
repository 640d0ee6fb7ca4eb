//! x

mod background;
mod batching;
mod core;
pub mod env;
mod error;
pub mod failure_watch;
pub mod helper;
pub mod leader;
mod ledger;
mod limits;
mod node;
mod readiness;
mod settings;
mod share;
pub mod test_job;

pub use self::{
    core::{
        Core,
        alarms::{Alarm, AlarmKind, Alarms},
        hash::{Hasher, token_hash},
        losses::Losses,
        metadata::{KnownTask, MetadataCache},
        metrics,
    },
    error::{RequestError, TransientError},
    ledger::LedgerRow,
    limits::memory,
    node::Node,
    settings::Settings,
};
