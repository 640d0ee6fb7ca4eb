//! Which of the nodes that hold a certificate from the operator's authority are members.

use std::collections::BTreeSet;
use std::io;

use crate::{KeyPin, NodeId, Pins};

/// What a handshake proved about the other end.
#[derive(Clone, Copy)]
pub struct Credential {
    pub node: NodeId,
    pub key: KeyPin,
    /// Whether its build reads format version 2.
    pub is_upgraded: bool,
}

/// Who is a member, as far as this node has heard.
#[derive(Default)]
pub struct Trust {
    pub removed: BTreeSet<NodeId>,
    pub pins: Pins,
}

impl Trust {
    pub fn check(&self, Credential { node, key, is_upgraded }: Credential) -> io::Result<()> {
        use io::ErrorKind::{Other, PermissionDenied, Unsupported};
        let (kind, cause) = match self.pins.get(&node) {
            _ if self.removed.contains(&node) => (PermissionDenied, "was removed"),
            _ if self.pins.is_empty() => return Ok(()),
            None => (Other, "is not among the members that this node has heard of"),
            Some(pinned) if *pinned != key => (Other, "does not hold the key that is pinned for it"),
            Some(_) if !is_upgraded => (Unsupported, "runs a build that is older than the cluster's format"),
            Some(_) => return Ok(()),
        };
        Err(io::Error::new(kind, format!("node {node} {cause}")))
    }
}
