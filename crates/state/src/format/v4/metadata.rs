//! Control's metadata, as version 4 stores and sends it.

use std::collections::BTreeMap;

use dap::Time;
use serde::{Deserialize, Serialize};

use crate::{
    Closed, Format, NodeId, TaskKey,
    control::{
        Authority, ClusterMetadata, Identity, Key, KeyPin, Member, Placement, Policy, Standing, TaskRecord,
        TaskSettings, TokenHash,
    },
};

/// What follows the numbers that name the layout.
#[derive(Serialize, Deserialize)]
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
    pub keys: Vec<Key>,
    pub rotate_keys_every_secs: Option<u64>,
    pub policy: Policy,
    pub watermark: Option<Time>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TaskRecordV4 {
    pub settings: TaskSettings,
    pub closed: Closed,
    pub starts_at: Option<Time>,
    pub ends_at: Option<Time>,
    pub helper_ends_at: Option<Time>,
    pub standing: Standing,
}

impl From<TaskRecord> for TaskRecordV4 {
    fn from(live: TaskRecord) -> Self {
        let TaskRecord { settings, closed, starts_at, ends_at, helper_ends_at, standing, .. } = live;
        Self { settings, closed, starts_at, ends_at, helper_ends_at, standing }
    }
}

impl From<TaskRecordV4> for TaskRecord {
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

impl From<ClusterMetadata> for MetadataV4 {
    fn from(live: ClusterMetadata) -> Self {
        Self {
            version: live.version,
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

impl From<MetadataV4> for ClusterMetadata {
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
