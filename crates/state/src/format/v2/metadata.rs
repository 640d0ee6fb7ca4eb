//! Control's metadata, as version 2 stores and sends it.

use std::collections::BTreeMap;

use dap::Time;
use serde::{Deserialize, Serialize};

use crate::{
    Closed, Format, NodeId, TaskKey,
    control::{
        Authority, ClusterMetadata, Identity, Key, KeyPin, Member, Placement, Policy, TaskRecord,
        TaskSettings, TokenHash,
    },
};

/// What follows the metadata's version number.
#[derive(Serialize, Deserialize)]
pub(crate) struct MetadataV2 {
    pub format: Format,
    pub identity: Identity,
    pub admin_tokens: Vec<TokenHash>,
    pub authority: Authority,
    pub members: BTreeMap<NodeId, Member>,
    pub pins: BTreeMap<NodeId, KeyPin>,
    pub last_node: NodeId,
    pub placement: Placement,
    pub tasks: BTreeMap<TaskKey, TaskRecordV2>,
    pub keys: Vec<Key>,
    pub rotate_keys_every_secs: Option<u64>,
    pub policy: Policy,
    pub watermark: Option<Time>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TaskRecordV2 {
    settings: TaskSettings,
    closed: Closed,
    ends_at: Option<Time>,
}

impl From<TaskRecord> for TaskRecordV2 {
    fn from(live: TaskRecord) -> Self {
        Self { settings: live.settings, closed: live.closed, ends_at: live.ends_at }
    }
}

impl From<TaskRecordV2> for TaskRecord {
    fn from(TaskRecordV2 { settings, closed, ends_at }: TaskRecordV2) -> Self {
        Self { settings, closed, starts_at: None, ends_at, standing: Default::default() }
    }
}

impl From<ClusterMetadata> for MetadataV2 {
    fn from(live: ClusterMetadata) -> Self {
        Self {
            format: live.format,
            identity: live.identity,
            admin_tokens: live.admin_tokens,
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

impl MetadataV2 {
    pub(crate) fn into_metadata(self, version: u64) -> ClusterMetadata {
        ClusterMetadata {
            version,
            format: self.format,
            identity: self.identity,
            admin_tokens: self.admin_tokens,
            authority: self.authority,
            members: self.members,
            pins: self.pins,
            last_node: self.last_node,
            placement: self.placement,
            tasks: self.tasks.into_iter().map(|(key, record)| (key, record.into())).collect(),
            keys: self.keys,
            rotate_keys_every_secs: self.rotate_keys_every_secs,
            policy: self.policy,
            watermark: self.watermark,
        }
    }
}
