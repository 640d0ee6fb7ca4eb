//! x

pub(crate) mod attempt;
mod delivery;

mod job_driver;
pub(crate) mod lane_client;
pub(crate) mod lane_driver;
mod log_reader;
mod planner;
mod preflight;
mod prepare;
pub(crate) mod relocate;

mod retry;
mod scheduler;
