//! What the cluster counts and with whom: tasks, partners, agreements and moves between Leaders.

mod added;
pub(super) mod afresh;
mod agreements;
mod deletion;
mod groups;
mod handshake;
mod helper_keys;
mod launches;
mod open_sums;
mod own_reports;
pub(super) mod ownership;
mod partners;
mod policy;
mod put;
mod repair;
mod standing;
mod start;
mod succession;
mod takeover;
mod task_table;
mod tasks;

use std::collections::{BTreeMap, BTreeSet};

pub use self::{
    added::*, agreements::*, deletion::*, groups::*, handshake::*, helper_keys::*, launches::*, open_sums::*,
    own_reports::*, ownership::*, partners::*, policy::*, put::*, standing::*, start::*, succession::*,
    takeover::*, task_table::*, tasks::*,
};
use crate::{TaskKey, control::TokenHash};

handlers! {
    added, agreements, deletion, groups, handshake, helper_keys, own_reports, ownership, launches, partners,
    policy, put, standing, start, succession, takeover, tasks
}

part! {
    /// What only control knows of tasks and partners.
    Catalog {
        /// The era and the index of each task's last [`PauseTask`], from format 5 on.
        last_pause_orders: BTreeMap<TaskKey, u64>,
        /// The valid reports with which this Leader has tested its tasks' Helpers.
        own_reports: BTreeMap<TaskKey, OwnReport>,
        /// The public keys that each Helper has advertised, where a test needs them.
        helper_configs: BTreeMap<PartnerKey, Vec<HelperConfig>>,
        /// Each collector's token that a rotation has replaced.
        replaced_tokens: BTreeSet<TokenHash>,
    }
}
