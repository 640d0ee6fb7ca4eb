//! Format 5's form of [`Guard::version`](crate::control::Guard::version).

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::message::requests;

requests! {
    V5 Command IfUnchanged => Option<Bytes>;
}

/// Applies an encoded command only if the metadata has this version.
#[derive(Debug, Serialize, Deserialize)]
pub struct IfUnchanged {
    /// The [version](crate::control::ClusterMetadata::version) that the proposer has read.
    pub version: u64,
    /// The encoded command. The reply is its reply, or `None` if the metadata has changed.
    pub command: Bytes,
}
