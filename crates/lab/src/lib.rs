//! The test tools: they start real clusters, load them, inject faults, and check the results from outside.
//!
//! - [`local`] sets up and runs both operators' clusters on this machine.
//! - [`fleet`] is an open-loop load generator that knows the true totals.
//! - [`scenario`] reads the file that describes a *drill*, which is a test under load and faults.
//! - [`faults`] injects a scenario's faults.
//! - [`run`] carries out a drill.
//! - [`history`] is the record that a drill leaves: every request and its answer.
//! - [`check`] judges histories against the promises.
//! - [`leaks`] searches the nodes' files for secrets.
//!
//! The `splitsum` command includes this crate with its feature `lab`. No node depends on it.

#![warn(missing_docs, unreachable_pub)]

pub mod check;
pub mod faults;
pub mod fleet;
pub mod history;
pub mod leaks;
pub mod local;
pub mod noise;
pub mod round;
pub mod run;
pub mod scenario;
mod system;
