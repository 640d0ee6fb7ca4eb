//! Making a node's folder, by founding a cluster with [`init()`] or by joining one with [`join()`].

mod folder;
mod init;
mod join;
mod unfinished;

pub use self::{
    folder::NodePlan,
    init::{ClusterPlan, Founded, init},
    join::join,
};
