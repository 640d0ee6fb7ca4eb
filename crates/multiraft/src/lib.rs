//! Many small Raft groups in one process, over log segments and mutual TLS. Knows nothing of DAP.
//!
//! A [`Host`] is one node. It keeps a replica of each group that the [`Directory`] places on it, and routes
//! proposals and reads for any group to that group's leader. `docs/replication.md` describes the whole.

mod api;
mod checkpoint;
mod disk;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod host;
mod inspect;
mod log;
mod message;
mod net;
mod node;
mod pulse;
mod raft;
mod replica;
mod rescue;
mod route;
mod serve;

pub use api::{
    Checkpointer, Config, Directory, Entry, Error, GroupId, KeyPin, MAX_ENTRY_BYTES, Machine, Machines,
    NodeId, Pins, ReplicaStatus, Timing, node_name,
};
pub use disk::{NO_ROOM, Need};
pub use host::Host;
pub use inspect::decrypt_file;
pub use rescue::{Forced, force_sole_voter, stored_groups};
