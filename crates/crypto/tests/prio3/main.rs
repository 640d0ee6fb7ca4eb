//! Prio3 and its DAP wrapping, through the crate's public interface.

mod differential;
mod limits;
mod noise;
mod pair;
mod pings;
mod reports;
mod stock;
mod task_ids;
mod vectors;
