//! Control's metadata, as version 2 stores it.

use std::collections::BTreeMap;

use dap::Time;
use serde::Deserialize;

use crate::{
    Closed, Format, NodeId, TaskKey,
    control::{Authority, Identity, Key, KeyPin, Member, Placement, Policy, TokenHash},
    format::{
        v3::metadata::{MetadataV3, TaskRecordV3},
        v5::task::TaskSettingsV5,
    },
};

/// What follows the metadata's version number.
#[derive(Deserialize)]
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
    #[serde(with = "crate::format::v5::key::AsKeysV5")]
    pub keys: Vec<Key>,
    pub rotate_keys_every_secs: Option<u64>,
    #[serde(with = "crate::format::v5::metadata::PolicyV5")]
    pub policy: Policy,
    pub watermark: Option<Time>,
}

#[derive(Deserialize)]
pub(crate) struct TaskRecordV2 {
    settings: TaskSettingsV5,
    closed: Closed,
    ends_at: Option<Time>,
}

impl From<TaskRecordV2> for TaskRecordV3 {
    fn from(TaskRecordV2 { settings, closed, ends_at }: TaskRecordV2) -> Self {
        Self { settings, closed, starts_at: None, ends_at, standing: Default::default() }
    }
}

impl MetadataV2 {
    pub(crate) fn into_v3(self, version: u64) -> MetadataV3 {
        MetadataV3 {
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
