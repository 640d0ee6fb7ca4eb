//! Raising the cluster's format version.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Founded, KeyPin};
use crate::{Format, NodeId, message::requests};

requests! {
    since V2;
    181: Command Raise => bool;
}

/// Raises the cluster to version 2. The reply is false if the members are no longer exactly these.
///
/// This is the first entry that release 0.1.0 cannot read, so it is proposed only when every node that it names has
/// marked its data directory.
#[derive(Debug, Serialize, Deserialize)]
pub struct Raise {
    /// Each member, with the key that it holds.
    pub marked: BTreeMap<NodeId, KeyPin>,
}

impl Founded {
    pub(super) fn raise(&mut self, Raise { marked }: Raise) -> bool {
        if self.metadata.format == Format::V1 && marked.keys().eq(self.metadata.members.keys()) {
            self.change_metadata().pins = marked;
            self.enter_v2();
        }
        self.metadata.format >= Format::V2
    }

    /// Makes the one-time changes that version 2 brings.
    fn enter_v2(&mut self) {
        self.change_metadata().format = Format::V2;
        self.batches.enter_v2();
        self.reopen_all_keys();
    }
}
