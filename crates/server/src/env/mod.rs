//! The real implementations of the aggregator's [`Env`](aggregator::env::Env).

pub(crate) mod groups;
mod machines;
pub(crate) mod platform;

pub use self::{groups::directory, machines::Machines};
