//! The cluster itself: its members, placement, keys and tokens, and the envelope and record of each admin change.

mod audit;
mod condition;
mod grants;
mod guard;
mod keys;
mod members;
mod placement;
pub(super) mod tokens;
mod tries;

use std::collections::{BTreeMap, BTreeSet};

use dap::Time;

pub use self::{
    audit::*, condition::*, grants::*, guard::*, keys::*, members::*, placement::*, tokens::*, tries::*,
};
use crate::{NodeId, control::TokenHash};

handlers! { audit, grants, guard, keys, members, placement, tokens, tries }

part! {
    /// What only control knows of the cluster itself.
    Cluster {
        invitations: BTreeMap<TokenHash, Time>,
        /// The time of the last [`DateInvitations`], unless that left none.
        invitations_dated: Option<Time>,
        /// The [version](super::ClusterMetadata::version) that each bearer's last rotation made, from format 5 on.
        rotated_at: BTreeMap<Bearer, u64>,
        /// The latest try of each admin call that has had several, the newest first, from format 5 on.
        retried: Vec<Try>,
        /// The nodes that hold the pending key.
        key_holders: BTreeSet<NodeId>,
        latest_calls: LatestCalls,
        audit: Audit,
    }
}

impl Cluster {
    /// A restored cluster has other nodes.
    pub(super) fn note_restore(&mut self) {
        self.invitations.clear();
        self.key_holders.clear();
    }

    /// Whether a collector's or a Leader's token has been replaced since this version of the metadata.
    pub(super) fn has_rotated_a_peers_token_since(&self, version: u64) -> bool {
        self.rotated_at.iter().any(|(&who, &at)| who != Bearer::Admin && at > version)
    }
}
