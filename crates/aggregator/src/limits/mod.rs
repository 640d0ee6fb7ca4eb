//! Backpressure: the limits that keep a node within its memory and cores under any load.
//!
//! - [`memory`] bounds the bytes that bodies, uploads and jobs hold.
//! - [`job_memory`] shares a Leader's memory for jobs among its partners.
//! - [`disk_share`] does the same for its disks and, with [`backlog_memory`], for the memory that waiting reports take.
//! - [`verify`] shares the compute threads fairly among partners, and then among their tasks, by [`Shares`](crate::Shares).
//! - [`quota`] holds each of a Helper's partners to its rate.
//! - [`window`] adapts the jobs in flight, and their size, to what a Helper and the link to it can take.
//! - [`backoff`] spaces the attempts at jobs that fail.
//! - [`patience`] adapts the time that a Helper has to answer.
//! - [`throttle`] slows bulk uploads to the rate of aggregation.
//! - [`turns`] keeps large uploads from delaying small ones.

mod backlog_memory;
pub(crate) mod backoff;
pub(crate) mod disk_share;
pub(crate) mod job_memory;
pub mod memory;
pub(crate) mod patience;
pub(crate) mod quota;
pub(crate) mod throttle;
pub(crate) mod turns;
pub(crate) mod verify;
pub(crate) mod window;
