//! Making a node's folder, by founding a cluster with [`init`] or by [`join`]ing one, and renewing its certificates.

mod folder;
mod init;
mod join;
mod renew;
mod unfinished;

pub(crate) use self::renew::keep_certificates_fresh;
pub use self::{
    folder::NodePlan,
    init::{ClusterPlan, Founded, init},
    join::join,
};
