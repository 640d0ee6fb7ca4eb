//! Control, as the latest version stores it: its metadata, and then the fields of its four parts.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
};

use bytes::Bytes;
use dap::Time;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    NodeId, TaskKey,
    archive::Archive,
    control::{
        Ages, Audit, Batches, Bearer, Demands, EarlyEpochs, ExposedCopy, Founded, HelperConfig, Holds,
        Incomplete, LatestCalls, OwnReport, PartnerKey, ResultKey, Selection, Timelines, TokenHash, Try,
    },
};

/// Declares a released layout: what comes first, and then fields in their order, with the types that they had. Each is the field
/// of [`Stored`] that has its name.
macro_rules! layout {
    ($(#[$meta:meta])* $name:ident { $first:ty; $($field:ident: $type:ty,)* }) => {
        $(#[$meta])*
        #[derive(serde::Serialize, serde::Deserialize)]
        pub struct $name {
            first: $first,
            $($field: $type,)*
        }

        impl $name {
            fn of(first: $first, live: Stored<'_>) -> Self {
                Self { first, $($field: live.$field.into_owned(),)* }
            }

            fn put_into(self, live: &mut Stored<'_>) -> $first {
                $(live.$field = std::borrow::Cow::Owned(self.$field);)*
                self.first
            }
        }
    };
}
pub(super) use layout;

/// What follows the metadata. A state lends its fields to this, so saving it takes no copy.
#[derive(Default, Serialize, Deserialize)]
#[expect(clippy::owned_cow, reason = "each field has the type that its part declares")]
pub(crate) struct Stored<'a> {
    pub batches: Cow<'a, Batches>,
    pub archive: Cow<'a, Archive>,
    pub ages: Cow<'a, Ages>,
    pub second_copies: Cow<'a, BTreeMap<ResultKey, Bytes>>,
    pub invitations: Cow<'a, BTreeMap<TokenHash, Time>>,
    pub invitations_dated: Cow<'a, Option<Time>>,
    pub rotated_at: Cow<'a, BTreeMap<Bearer, u64>>,
    pub retried: Cow<'a, Vec<Try>>,
    pub last_pause_orders: Cow<'a, BTreeMap<TaskKey, u64>>,
    pub key_holders: Cow<'a, BTreeSet<NodeId>>,
    pub holds: Cow<'a, Holds>,
    pub sweeps_from: Cow<'a, TaskKey>,
    pub demands: Cow<'a, Demands>,
    pub latest_calls: Cow<'a, LatestCalls>,
    pub audit: Cow<'a, Audit>,
    pub timelines: Cow<'a, Timelines>,
    pub selections: Cow<'a, BTreeMap<TaskKey, Selection>>,
    pub restoring: Cow<'a, Vec<Bytes>>,
    pub index: Cow<'a, u64>,
    pub own_reports: Cow<'a, BTreeMap<TaskKey, OwnReport>>,
    pub helper_configs: Cow<'a, BTreeMap<PartnerKey, Vec<HelperConfig>>>,
    pub replaced_tokens: Cow<'a, BTreeSet<TokenHash>>,
    pub backups_outdated_at: Cow<'a, u64>,
    pub early_epochs: Cow<'a, EarlyEpochs>,
    pub exposed_copies: Cow<'a, BTreeMap<PartnerKey, ExposedCopy>>,
    pub generations: Cow<'a, BTreeMap<TaskKey, BTreeMap<[u8; 8], Time>>>,
    pub incomplete: Cow<'a, Incomplete>,
}

impl Serialize for Founded {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        (&self.metadata, self.stored()).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Founded {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Deserialize::deserialize(from).map(|(metadata, stored)| Self::new(metadata, stored))
    }
}
