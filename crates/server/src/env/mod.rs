//! The real implementations of the traits through which the aggregator reaches the outside, and the state
//! machines that Raft runs. The simulator has its own in their place.

mod control;
pub(crate) mod groups;
mod history;
mod kept_time;
mod machines;
pub(crate) mod peer;
mod places;
pub(crate) mod platform;

pub use self::{
    control::load_control,
    groups::{directory, recall},
    machines::Machines,
};
