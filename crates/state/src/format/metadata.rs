//! How control's metadata is encoded: always in the layout of the format that it names.
//!
//! That is how a node hears of a raise, since it asks for the metadata in the same way before and after. Version 1's
//! layout begins with the metadata's own version number, which is never zero. Later layouts begin with a zero.

use std::{collections::BTreeMap, fmt};

use dap::{Secret, Time};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};

use super::Format;
use crate::{
    Closed, NodeId, TaskKey,
    control::{
        Authority, ClusterMetadata, Identity, Key, KeyState, Member, Placement, TaskRecord, TaskSettings,
        TokenHash,
    },
};

/// What follows the version number in version 1.
#[derive(Serialize, Deserialize)]
struct MetadataV1 {
    identity: Identity,
    admin_tokens: Vec<TokenHash>,
    authority: Authority,
    members: BTreeMap<NodeId, Member>,
    last_node: NodeId,
    placement: Placement,
    tasks: BTreeMap<TaskKey, TaskRecordV1>,
    keys: Vec<KeyV1>,
    rotate_keys_every_secs: Option<u64>,
    watermark: Option<Time>,
}

#[derive(Serialize, Deserialize)]
struct TaskRecordV1 {
    settings: TaskSettings,
    closed: Closed,
    ends_at: Option<Time>,
}

#[derive(Serialize, Deserialize)]
struct KeyV1 {
    id: u8,
    secret: Secret,
    state: KeyState,
    since: Option<Time>,
}

impl From<ClusterMetadata> for MetadataV1 {
    fn from(metadata: ClusterMetadata) -> Self {
        let task = |(key, record): (_, TaskRecord)| {
            (key, TaskRecordV1 { settings: record.settings, closed: record.closed, ends_at: record.ends_at })
        };
        let key = |key: Key| KeyV1 { id: key.id, secret: key.secret, state: key.state, since: key.since };
        Self {
            identity: metadata.identity,
            admin_tokens: metadata.admin_tokens,
            authority: metadata.authority,
            members: metadata.members,
            last_node: metadata.last_node,
            placement: metadata.placement,
            tasks: metadata.tasks.into_iter().map(task).collect(),
            keys: metadata.keys.into_iter().map(key).collect(),
            rotate_keys_every_secs: metadata.rotate_keys_every_secs,
            watermark: metadata.watermark,
        }
    }
}

impl MetadataV1 {
    fn into_metadata(self, version: u64) -> ClusterMetadata {
        let task = |(key, TaskRecordV1 { settings, closed, ends_at })| {
            (key, TaskRecord { settings, closed, ends_at })
        };
        let key =
            |KeyV1 { id, secret, state, since }| Key { id, secret, state, since, usage: Default::default() };
        ClusterMetadata {
            version,
            format: Format::V1,
            identity: self.identity,
            admin_tokens: self.admin_tokens,
            authority: self.authority,
            members: self.members,
            pins: BTreeMap::new(),
            last_node: self.last_node,
            placement: self.placement,
            tasks: self.tasks.into_iter().map(task).collect(),
            keys: self.keys.into_iter().map(key).collect(),
            policy: Default::default(),
            rotate_keys_every_secs: self.rotate_keys_every_secs,
            watermark: self.watermark,
        }
    }
}

/// What follows the zero: the metadata's fields as they are declared.
#[derive(Serialize)]
struct LatestRef<'a>(#[serde(with = "ClusterMetadata")] &'a ClusterMetadata);

#[derive(Deserialize)]
struct Latest(#[serde(with = "ClusterMetadata")] ClusterMetadata);

impl Serialize for ClusterMetadata {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self.format {
            Format::V1 => (self.version, MetadataV1::from(self.clone())).serialize(to),
            Format::V2 => (0_u64, LatestRef(self)).serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for ClusterMetadata {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(2, EitherLayout)
    }
}

struct EitherLayout;

impl<'de> Visitor<'de> for EitherLayout {
    type Value = ClusterMetadata;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a number, and then the metadata")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<ClusterMetadata, A::Error> {
        let metadata = match parts.next_element::<u64>()? {
            Some(0) => parts.next_element()?.map(|Latest(metadata)| metadata),
            Some(version) => {
                parts.next_element()?.map(|metadata: MetadataV1| metadata.into_metadata(version))
            }
            None => None,
        };
        metadata.ok_or_else(|| A::Error::custom("the metadata is cut short"))
    }
}
