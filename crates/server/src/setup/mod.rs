//! Making a node's folder, by founding a cluster with [`init()`] or [`restore()`], or by joining one with [`join()`].
//! [`set_up`] chooses by itself.

mod folder;
mod init;
mod join;
mod restore;
mod unattended;
mod unfinished;

pub use self::{
    folder::NodePlan,
    init::{ClusterPlan, Founded, init},
    join::join,
    restore::restore,
    unattended::{prepare, set_up},
};
