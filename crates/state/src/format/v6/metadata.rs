//! Control's metadata, as version 6 stores and sends it.

use std::collections::BTreeMap;

use dap::Time;
use serde::{Deserialize, Serialize};

use crate::{
    Format, NodeId,
    control::{
        Authority, Backups, Bearer, ClusterMetadata, Copies, DeletedTasks, Grant, Identity, Key, KeyPin,
        Losses, Member, Partner, PartnerKey, Placement, Policy, Table, Tasks, TokenHash,
    },
};

/// What follows the numbers that name the layout.
#[derive(Serialize, Deserialize)]
pub struct MetadataV6 {
    version: u64,
    format: Format,
    identity: Identity,
    admin_tokens: Vec<TokenHash>,
    grants: BTreeMap<TokenHash, Grant>,
    lapsing: BTreeMap<(Bearer, TokenHash), Time>,
    authority: Authority,
    members: BTreeMap<NodeId, Member>,
    pins: BTreeMap<NodeId, KeyPin>,
    last_node: NodeId,
    placement: Placement,
    copies: Copies,
    tasks: Tasks,
    deleted: DeletedTasks,
    partners: Table<PartnerKey, Partner>,
    keys: Vec<Key>,
    founded_at: Option<Time>,
    backups: Backups,
    losses: Losses,
    rotate_keys_every_secs: Option<u64>,
    policy: Policy,
    watermark: Option<Time>,
}

impl From<ClusterMetadata> for MetadataV6 {
    fn from(live: ClusterMetadata) -> Self {
        Self {
            version: live.version,
            format: live.format,
            identity: live.identity,
            admin_tokens: live.admin_tokens,
            grants: live.grants,
            lapsing: live.lapsing,
            authority: live.authority,
            members: live.members,
            pins: live.pins,
            last_node: live.last_node,
            placement: live.placement,
            copies: live.copies,
            tasks: live.tasks,
            deleted: live.deleted,
            partners: live.partners,
            keys: live.keys,
            founded_at: live.founded_at,
            backups: live.backups,
            losses: live.losses,
            rotate_keys_every_secs: live.rotate_keys_every_secs,
            policy: live.policy,
            watermark: live.watermark,
        }
    }
}

impl From<MetadataV6> for ClusterMetadata {
    fn from(stored: MetadataV6) -> Self {
        Self {
            version: stored.version,
            format: stored.format,
            admin_tokens: stored.admin_tokens,
            grants: stored.grants,
            lapsing: stored.lapsing,
            members: stored.members,
            pins: stored.pins,
            last_node: stored.last_node,
            copies: stored.copies,
            tasks: stored.tasks,
            deleted: stored.deleted,
            partners: stored.partners,
            keys: stored.keys,
            founded_at: stored.founded_at,
            backups: stored.backups,
            losses: stored.losses,
            rotate_keys_every_secs: stored.rotate_keys_every_secs,
            policy: stored.policy,
            watermark: stored.watermark,
            ..Self::empty(stored.identity, stored.authority, stored.placement)
        }
    }
}
