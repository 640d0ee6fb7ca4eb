//! Control's metadata, as version 4 stores and sends it.

use std::collections::BTreeMap;

use dap::Time;
use serde::Deserialize;

use crate::{
    Closed, Format, NodeId, TaskKey,
    control::{Authority, Identity, Key, KeyPin, Member, Placement, Policy, Standing, TokenHash},
    format::v5::{
        metadata::{MetadataV5, TaskRecordV5},
        task::TaskSettingsV5,
    },
};

/// What follows the numbers that name the layout.
#[derive(Deserialize)]
pub(crate) struct MetadataV4 {
    pub version: u64,
    pub format: Format,
    pub identity: Identity,
    pub admin_tokens: Vec<TokenHash>,
    pub authority: Authority,
    pub members: BTreeMap<NodeId, Member>,
    pub pins: BTreeMap<NodeId, KeyPin>,
    pub last_node: NodeId,
    pub placement: Placement,
    pub tasks: BTreeMap<TaskKey, TaskRecordV4>,
    #[serde(with = "crate::format::v5::key::AsKeysV5")]
    pub keys: Vec<Key>,
    pub rotate_keys_every_secs: Option<u64>,
    #[serde(with = "crate::format::v5::metadata::PolicyV5")]
    pub policy: Policy,
    pub watermark: Option<Time>,
}

#[derive(Deserialize)]
pub(crate) struct TaskRecordV4 {
    pub settings: TaskSettingsV5,
    pub closed: Closed,
    pub starts_at: Option<Time>,
    pub ends_at: Option<Time>,
    pub helper_ends_at: Option<Time>,
    pub standing: Standing,
}

impl From<TaskRecordV4> for TaskRecordV5 {
    fn from(
        TaskRecordV4 { settings, closed, starts_at, ends_at, helper_ends_at, standing }: TaskRecordV4,
    ) -> Self {
        Self {
            helper_vouches: false,
            helper_keys: Vec::new(),
            spoiled: Vec::new(),
            imported_at: None,
            settings,
            closed,
            starts_at,
            ends_at,
            helper_ends_at,
            standing,
        }
    }
}

impl From<MetadataV4> for MetadataV5 {
    fn from(stored: MetadataV4) -> Self {
        Self {
            version: stored.version,
            format: stored.format,
            identity: stored.identity,
            admin_tokens: stored.admin_tokens,
            lapsing: BTreeMap::new(),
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
