//! Administering a splitsum cluster from outside it.
//!
//! - [`api`] defines the calls of a node's admin endpoint, and [`Admin`] makes them.
//! - [`status`] combines every node's answers into one picture of the cluster, and [`forecast`] says where it is heading.
//! - [`setup`] provisions tasks, collectors and invitations.
//! - [`authority`] issues the certificates of a cluster's nodes.
//! - [`backup`] writes and reads backups.
//! - [`local`] reads the tasks of the clusters that `splitsum local up` starts.
//! - [`files`] reads and writes the files that all of these use.
//!
//! The endpoint itself is in the server crate.

#![warn(missing_docs, unreachable_pub)]

pub mod api;
pub mod authority;
pub mod backup;
mod client;
pub mod files;
pub mod forecast;
pub mod local;
pub mod setup;
pub mod status;
mod terms;
mod url;

pub use self::client::{Admin, Declined, NotAdmitted, Overtaken, Profile};
