//! Control's metadata, as version 5 stores and sends it.

use std::collections::BTreeMap;

use dap::{Bucket, Time};
use serde::{Deserialize, Serialize};

use super::task::TaskSettingsV5;
use crate::{
    Closed, Format, NodeId, TaskKey,
    control::{
        Authority, Bearer, ClusterMetadata, HelperKey, Identity, Key, KeyPin, Member, Placement, Policy,
        Standing, TaskRecord, TokenHash,
    },
};

/// What follows the numbers that name the layout.
#[derive(Serialize, Deserialize)]
pub(crate) struct MetadataV5 {
    pub version: u64,
    pub format: Format,
    pub identity: Identity,
    pub admin_tokens: Vec<TokenHash>,
    pub lapsing: BTreeMap<(Bearer, TokenHash), Time>,
    pub authority: Authority,
    pub members: BTreeMap<NodeId, Member>,
    pub pins: BTreeMap<NodeId, KeyPin>,
    pub last_node: NodeId,
    pub placement: Placement,
    pub tasks: BTreeMap<TaskKey, TaskRecordV5>,
    pub keys: Vec<Key>,
    pub rotate_keys_every_secs: Option<u64>,
    pub policy: Policy,
    pub watermark: Option<Time>,
}

impl From<ClusterMetadata> for MetadataV5 {
    fn from(live: ClusterMetadata) -> Self {
        Self {
            version: live.version,
            format: live.format,
            identity: live.identity,
            admin_tokens: live.admin_tokens,
            lapsing: live.lapsing,
            authority: live.authority,
            members: live.members,
            pins: live.pins,
            last_node: live.last_node,
            placement: live.placement,
            tasks: live.tasks.into_iter().map(|(key, record)| (key, record.into())).collect(),
            keys: live.keys,
            rotate_keys_every_secs: live.rotate_keys_every_secs,
            policy: live.policy,
            watermark: live.watermark,
        }
    }
}

impl From<MetadataV5> for ClusterMetadata {
    fn from(stored: MetadataV5) -> Self {
        Self {
            version: stored.version,
            format: stored.format,
            identity: stored.identity,
            admin_tokens: stored.admin_tokens,
            lapsing: stored.lapsing,
            authority: stored.authority,
            members: stored.members,
            pins: stored.pins,
            last_node: stored.last_node,
            placement: stored.placement,
            tasks: stored.tasks.into_iter().map(|(key, record)| (key, record.into())).collect(),
            keys: stored.keys,
            rotate_keys_every_secs: stored.rotate_keys_every_secs,
            policy: stored.policy,
            watermark: stored.watermark,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TaskRecordV5 {
    pub settings: TaskSettingsV5,
    pub closed: Closed,
    pub starts_at: Option<Time>,
    pub ends_at: Option<Time>,
    pub helper_ends_at: Option<Time>,
    pub helper_vouches: bool,
    pub helper_keys: Vec<HelperKey>,
    pub spoiled: Vec<Bucket>,
    pub imported_at: Option<Time>,
    pub standing: Standing,
}

impl From<TaskRecord> for TaskRecordV5 {
    fn from(live: TaskRecord) -> Self {
        Self {
            settings: live.settings.into(),
            closed: live.closed,
            starts_at: live.starts_at,
            ends_at: live.ends_at,
            helper_ends_at: live.helper_ends_at,
            helper_vouches: live.helper_vouches,
            helper_keys: live.helper_keys,
            spoiled: live.spoiled,
            imported_at: live.imported_at,
            standing: live.standing,
        }
    }
}

impl From<TaskRecordV5> for TaskRecord {
    fn from(stored: TaskRecordV5) -> Self {
        Self {
            settings: stored.settings.into(),
            closed: stored.closed,
            starts_at: stored.starts_at,
            ends_at: stored.ends_at,
            helper_ends_at: stored.helper_ends_at,
            helper_vouches: stored.helper_vouches,
            helper_keys: stored.helper_keys,
            spoiled: stored.spoiled,
            imported_at: stored.imported_at,
            standing: stored.standing,
        }
    }
}
