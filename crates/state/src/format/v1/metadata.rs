//! Control's metadata, as version 1 stores it.

use std::collections::BTreeMap;

use dap::{Secret, Time};
use serde::Deserialize;

use crate::{
    Format, NodeId, TaskKey,
    control::{Authority, Identity, Key, KeyState, Member, Placement, TokenHash},
    format::v2::metadata::{MetadataV2, TaskRecordV2},
};

/// What follows the metadata's version number.
#[derive(Deserialize)]
pub(crate) struct MetadataV1 {
    identity: Identity,
    admin_tokens: Vec<TokenHash>,
    authority: Authority,
    members: BTreeMap<NodeId, Member>,
    last_node: NodeId,
    placement: Placement,
    tasks: BTreeMap<TaskKey, TaskRecordV2>,
    keys: Vec<KeyV1>,
    rotate_keys_every_secs: Option<u64>,
    watermark: Option<Time>,
}

#[derive(Deserialize)]
struct KeyV1 {
    id: u8,
    secret: Secret,
    state: KeyState,
    since: Option<Time>,
}

impl From<MetadataV1> for MetadataV2 {
    fn from(stored: MetadataV1) -> Self {
        let key = |KeyV1 { id, secret, state, since }| Key {
            id,
            secret,
            state,
            since,
            usage: Default::default(),
            kind: dap::KeyKind::X25519,
        };
        Self {
            format: Format::V1,
            identity: stored.identity,
            admin_tokens: stored.admin_tokens,
            authority: stored.authority,
            members: stored.members,
            pins: BTreeMap::new(),
            last_node: stored.last_node,
            placement: stored.placement,
            tasks: stored.tasks,
            keys: stored.keys.into_iter().map(key).collect(),
            rotate_keys_every_secs: stored.rotate_keys_every_secs,
            policy: Default::default(),
            watermark: stored.watermark,
        }
    }
}
