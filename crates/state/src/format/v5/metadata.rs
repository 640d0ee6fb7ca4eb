//! Control's metadata, as version 5 stores and sends it.

use std::collections::BTreeMap;

use dap::{Bucket, Role, Time};
use serde::{Deserialize, Serialize};

use super::task::TaskSettingsV5;
use crate::{
    Closed, Format, NodeId, TaskKey,
    control::{
        Authority, Bearer, ClusterMetadata, HelperKey, Identity, Key, KeyPin, Member, Partner, PartnerKey,
        Placement, Policy, Software, Standing, TaskRecord, TokenHash,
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
    #[serde(with = "crate::format::v5::key::AsKeysV5")]
    pub keys: Vec<Key>,
    pub rotate_keys_every_secs: Option<u64>,
    #[serde(with = "PolicyV5")]
    pub policy: Policy,
    pub watermark: Option<Time>,
}

impl From<ClusterMetadata> for MetadataV5 {
    fn from(live: ClusterMetadata) -> Self {
        let join = |(&key, record): (_, &TaskRecord)| {
            (key, TaskRecordV5::join(&live.partners[&record.partner], record.clone()))
        };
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
            tasks: live.tasks.iter().map(join).collect(),
            keys: live.keys,
            rotate_keys_every_secs: live.rotate_keys_every_secs,
            policy: live.policy,
            watermark: live.watermark,
        }
    }
}

impl From<MetadataV5> for ClusterMetadata {
    fn from(stored: MetadataV5) -> Self {
        let split = |(key, record): (_, TaskRecordV5)| {
            let (record, partner) = record.split(key, stored.identity.role);
            ((record.partner, partner), (key, record))
        };
        let (partners, tasks): (Vec<_>, Vec<_>) = stored.tasks.into_iter().map(split).unzip();
        Self {
            version: stored.version,
            format: stored.format,
            admin_tokens: stored.admin_tokens,
            lapsing: stored.lapsing,
            members: stored.members,
            pins: stored.pins,
            last_node: stored.last_node,
            tasks: tasks.into_iter().collect(),
            partners: partners.into_iter().collect(),
            keys: stored.keys,
            rotate_keys_every_secs: stored.rotate_keys_every_secs,
            policy: stored.policy,
            watermark: stored.watermark,
            ..Self::empty(stored.identity, stored.authority, stored.placement)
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

impl TaskRecordV5 {
    fn join(partner: &Partner, live: TaskRecord) -> Self {
        Self {
            settings: partner.put_into(live.settings).into(),
            closed: live.closed,
            starts_at: live.starts_at,
            ends_at: live.ends_at,
            helper_ends_at: live.helper_ends_at,
            helper_vouches: partner.is_splitsum(),
            helper_keys: partner.helper_keys.clone(),
            spoiled: live.spoiled,
            imported_at: live.imported_at,
            standing: live.standing,
        }
    }

    fn split(self, key: TaskKey, role: Role) -> (TaskRecord, Partner) {
        let mut settings = self.settings.into();
        let partner = Partner {
            software: if self.helper_vouches { Software::Splitsum } else { Software::Other },
            helper_keys: self.helper_keys,
            abandoned_keys: Vec::new(),
            ..Partner::take_from(&mut settings, role)
        };
        let record = TaskRecord {
            settings,
            partner: PartnerKey::made_for(key),
            group: None,
            closed: self.closed,
            starts_at: self.starts_at,
            ends_at: self.ends_at,
            helper_ends_at: self.helper_ends_at,
            spoiled: self.spoiled,
            imported_at: self.imported_at,
            standing: self.standing,
            handshake: Default::default(),
            keep_results_secs: None,
        };
        (record, partner)
    }
}

/// The policy, as versions 2 to 5 store it.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Policy")]
pub(crate) struct PolicyV5 {
    min_batch_size: Option<u64>,
    max_report_age_secs: u64,
    max_expire_after_secs: u64,
    min_time_precision_secs: u64,
    max_time_precision_secs: u64,
    #[serde(skip)]
    max_epsilon: Option<dap::Epsilon>,
}
