//! The stored layouts of the `dap` crate's types.
//!
//! `postcard` writes fields in the order in which they are declared, and numbers variants by position. So these
//! copies fix the layouts on disk, apart from the types that go on the wire. Reordering a DAP message then changes
//! nothing here, and adding to one is a compile error until its stored form has been decided.
//!
//! Times, buckets, IDs and drafts need no copy, since each is stored as its plain number or bytes.

use std::{collections::BTreeMap, num::NonZeroU32};

use dap::{
    Dialect, Draft, Edge, Epsilon, HpkeConfig, Interval, Layout, Mean, Meaning, Opaque, PingMetric, Privacy,
    Reason, Role, Task, TaskId, TaskInterval, TaskOptions, Vdaf, collect::ShareRequest,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_with::{As, DeserializeAs, FromInto, Same, SerializeAs};

/// Marks a field as having the layout that is declared here: `#[serde(with = "As::<StoredLayout>")]`.
pub(crate) struct StoredLayout;

/// Some stored types are also shown as JSON, and there the `dap` crate's own names apply.
macro_rules! store_as {
    ($($wire:ty => $stored:ty,)*) => {$(
        impl SerializeAs<$wire> for StoredLayout {
            fn serialize_as<S: Serializer>(value: &$wire, to: S) -> Result<S::Ok, S::Error> {
                if to.is_human_readable() { value.serialize(to) } else { <$stored>::serialize(value, to) }
            }
        }

        impl<'de> DeserializeAs<'de, $wire> for StoredLayout {
            fn deserialize_as<D: Deserializer<'de>>(from: D) -> Result<$wire, D::Error> {
                if from.is_human_readable() { <$wire>::deserialize(from) } else { <$stored>::deserialize(from) }
            }
        }
    )*};
}

store_as! {
    Task => StoredTask,
    Privacy => StoredPrivacy,
    Epsilon => StoredEpsilon,
    Meaning => StoredMeaning,
    Vdaf => StoredVdaf,
    Role => StoredRole,
    HpkeConfig => StoredHpkeConfig,
    ShareRequest => StoredShareRequest,
    Reason => StoredReason,
    Interval => dap::AnyEdges,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Task")]
struct StoredTask {
    id: TaskId,
    name: String,
    draft: Draft,
    #[serde(with = "StoredVdaf")]
    vdaf: Vdaf,
    leader_url: String,
    helper_url: String,
    time_precision_secs: u64,
    min_batch_size: u64,
    #[serde(with = "StoredOptions")]
    options: TaskOptions,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "TaskOptions")]
struct StoredOptions {
    #[serde(with = "As::<Option<StoredLayout>>")]
    privacy: Option<Privacy>,
    task_info: Option<Opaque>,
    task_interval: Option<TaskInterval>,
    dialect: Option<Dialect>,
    #[serde(with = "As::<FromInto<StoredMeasures>>")]
    meaning: Option<Box<Meaning>>,
    version_tag: Option<String>,
    batch_size: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Meaning")]
struct StoredMeaning {
    buckets: Vec<Edge>,
    labels: Vec<String>,
    mean: Option<Mean>,
    rate: bool,
    unit: Option<String>,
    by: BTreeMap<String, Vec<String>>,
    #[serde(skip)]
    metrics: Vec<PingMetric>,
}

/// What a task measures. Before format 8 it was an `Option`, which has the bytes of the first two variants.
#[derive(Serialize, Deserialize)]
enum StoredMeasures {
    Unsaid,
    One(#[serde(with = "StoredMeaning")] Meaning),
    Ping(#[serde(with = "As::<Vec<(Same, StoredLayout)>>")] Vec<(String, Meaning)>),
}

impl From<Option<Box<Meaning>>> for StoredMeasures {
    fn from(live: Option<Box<Meaning>>) -> Self {
        match live {
            None => Self::Unsaid,
            Some(ping) if ping.is_ping() => {
                Self::Ping(ping.metrics.into_iter().map(|it| (it.name, it.meaning)).collect())
            }
            Some(one) => Self::One(*one),
        }
    }
}

impl From<StoredMeasures> for Option<Box<Meaning>> {
    fn from(stored: StoredMeasures) -> Self {
        let meaning = match stored {
            StoredMeasures::Unsaid => return None,
            StoredMeasures::One(one) => one,
            StoredMeasures::Ping(metrics) => Meaning {
                metrics: metrics.into_iter().map(|(name, meaning)| PingMetric { name, meaning }).collect(),
                ..Meaning::default()
            },
        };
        Some(Box::new(meaning))
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Privacy")]
struct StoredPrivacy {
    #[serde(with = "StoredEpsilon")]
    epsilon: Epsilon,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Epsilon")]
struct StoredEpsilon {
    millionths: NonZeroU32,
}

/// New types go last.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Vdaf")]
enum StoredVdaf {
    Count,
    Sum {
        max: u64,
    },
    SumVec {
        length: u32,
        max: u64,
        chunk_length: u32,
    },
    Histogram {
        length: u32,
        chunk_length: u32,
    },
    Multihot {
        length: u32,
        max_weight: u64,
        chunk_length: u32,
    },
    L1BoundSum {
        length: u32,
        max: u64,
        chunk_length: u32,
    },
    MultiproofSumVec {
        length: u32,
        max: u64,
        chunk_length: u32,
        proofs: u8,
    },
    Ping {
        #[serde(with = "As::<StoredLayout>")]
        layout: Layout,
        chunk_length: u32,
        proofs: u8,
    },
}

/// A ping's layout is stored as it is hashed, which never changes.
impl SerializeAs<Layout> for StoredLayout {
    fn serialize_as<S: Serializer>(layout: &Layout, to: S) -> Result<S::Ok, S::Error> {
        layout.encode().serialize(to)
    }
}

impl<'de> DeserializeAs<'de, Layout> for StoredLayout {
    fn deserialize_as<D: Deserializer<'de>>(from: D) -> Result<Layout, D::Error> {
        Layout::decode(&Vec::deserialize(from)?).map_err(serde::de::Error::custom)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Role")]
enum StoredRole {
    Leader,
    Helper,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "HpkeConfig")]
struct StoredHpkeConfig {
    id: u8,
    kem_id: u16,
    kdf_id: u16,
    aead_id: u16,
    public_key: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "ShareRequest")]
struct StoredShareRequest {
    #[serde(with = "dap::AnyEdges")]
    query: Interval,
    batch: Interval,
    count: u64,
    checksum: [u8; 32],
}

/// New reasons go last.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Reason")]
enum StoredReason {
    BatchCollected,
    ReportReplayed,
    ReportDropped,
    HpkeUnknownConfigId,
    HpkeDecryptError,
    VdafVerifyError,
    BatchSaturated,
    TaskExpired,
    InvalidMessage,
    ReportTooEarly,
    TaskNotStarted,
    OutdatedConfig,
}
