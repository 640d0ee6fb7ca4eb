//! What version 7 stores beyond version 6. Each of its layouts is that of version 6, followed by one of these.
//!
//! Version 6 has no place for them, so each must keep its default until its group has reached version 7.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::TaskKey;

/// Follows the metadata, and so comes whole with each page of the feed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AddedToMetadata {
    /// When the latest old copy was noticed that the cluster has gone on from.
    pub copy_noticed_at: Option<dap::Time>,
    /// When the latest recovery of a lane or a shard was noticed.
    pub recovery_noticed_at: Option<dap::Time>,
    /// The keys that repairs have given, since the last backup, to tasks which a backup had settled.
    pub settled_anew: std::collections::BTreeSet<TaskKey>,
    /// The nodes that each moving group has been placed on since it was last settled, where that is known.
    pub moves: BTreeMap<crate::GroupId, std::collections::BTreeSet<crate::NodeId>>,
    /// What a Helper knows of its moved tasks' Leaders, where their records do not say it all.
    pub successions: BTreeMap<TaskKey, crate::control::Succession>,
}

/// Follows control's state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AddedToControl {
    /// The valid reports with which this Leader has tested its tasks' Helpers.
    pub(crate) own_reports: BTreeMap<TaskKey, crate::control::OwnReport>,
    /// The public keys that each Helper has advertised, where a test needs them.
    pub(crate) helper_configs: BTreeMap<crate::control::PartnerKey, Vec<crate::control::HelperConfig>>,
    /// Each collector's token that a rotation has replaced.
    pub(crate) replaced_tokens: std::collections::BTreeSet<crate::control::TokenHash>,
    /// The version of the metadata that a backup must have reached.
    pub backups_outdated_at: u64,
    /// The epochs that the timeline no longer has.
    pub(crate) early_epochs: crate::control::EarlyEpochs,
    /// The latest old copy that each partner has exposed, once the cluster has gone on from it.
    pub(crate) exposed_copies: BTreeMap<crate::control::PartnerKey, crate::control::ExposedCopy>,
    /// The latest restore of each cluster for which a task's sums were reset, before the one in the task's record.
    pub generations: BTreeMap<TaskKey, BTreeMap<[u8; 8], dap::Time>>,
}

/// Follows the state of a lane or a shard.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AddedToAggregates {}
