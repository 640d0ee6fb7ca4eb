//! x

pub(crate) mod aimd;
pub mod memory;
pub(crate) mod throttle;
pub(crate) mod verify;
