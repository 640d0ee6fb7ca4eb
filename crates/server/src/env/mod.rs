//! The real implementations of the traits through which the aggregator reaches the outside, and the state
//! machines that Raft runs. The simulator has its own in their place.

pub(crate) mod groups;
mod machines;
pub(crate) mod platform;

pub use self::{
    groups::{directory, recall},
    machines::Machines,
};
