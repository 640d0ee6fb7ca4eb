//! How control's metadata is encoded: in a layout that its first bytes name.
//!
//! That is how a node hears of a raise, since it asks for the metadata in the same way before and after. The
//! metadata's own version number is never zero. It comes first in format 1, and after one zero in format 2. Every
//! later layout begins with two zeros and the format that introduced it.

use std::fmt;

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};

use super::{
    Format, v1::metadata::MetadataV1, v2::metadata::MetadataV2, v3::metadata::MetadataV3,
    v4::metadata::MetadataV4, v5::metadata::MetadataV5, v6::metadata::MetadataV6, v7::metadata::MetadataV7,
};
use crate::control::ClusterMetadata;

/// The metadata's fields as they are declared.
#[derive(Serialize)]
struct LatestRef<'a>(#[serde(with = "ClusterMetadata")] &'a ClusterMetadata);

#[derive(Deserialize)]
struct Latest(#[serde(with = "ClusterMetadata")] ClusterMetadata);

impl Serialize for ClusterMetadata {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self.format {
            // The metadata itself says which of these the cluster has reached.
            Format::V1 | Format::V2 | Format::V3 | Format::V4 | Format::V5 => {
                (0_u64, 0_u64, Format::V5, MetadataV5::from(self.clone())).serialize(to)
            }
            Format::V6 => (0_u64, 0_u64, Format::V6, MetadataV6::from(self.clone())).serialize(to),
            Format::V7 => (0_u64, 0_u64, Format::V7, MetadataV7::from(self.clone())).serialize(to),
            format @ (Format::V8 | Format::V9) => (0_u64, 0_u64, format, LatestRef(self)).serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for ClusterMetadata {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(4, AnyLayout)
    }
}

struct AnyLayout;

impl<'de> Visitor<'de> for AnyLayout {
    type Value = ClusterMetadata;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("numbers that name a layout, and then the metadata")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<ClusterMetadata, A::Error> {
        if let version @ 1_u64.. = next(&mut parts)? {
            return Ok(from_v3(MetadataV2::from(next::<MetadataV1, _>(&mut parts)?).into_v3(version)));
        }
        if let version @ 1_u64.. = next(&mut parts)? {
            return Ok(from_v3(next::<MetadataV2, _>(&mut parts)?.into_v3(version)));
        }
        match next(&mut parts)? {
            Format::V1 | Format::V2 => Err(A::Error::custom("the metadata has no version number")),
            Format::V3 => next(&mut parts).map(from_v3),
            Format::V4 => next(&mut parts).map(from_v4),
            Format::V5 => next::<MetadataV5, _>(&mut parts).map(Into::into),
            Format::V6 => next::<MetadataV6, _>(&mut parts).map(Into::into),
            Format::V7 => next::<MetadataV7, _>(&mut parts).map(Into::into),
            Format::V8 | Format::V9 => next(&mut parts).map(|Latest(metadata)| metadata),
        }
    }
}

fn from_v3(stored: MetadataV3) -> ClusterMetadata {
    from_v4(stored.into())
}

fn from_v4(stored: MetadataV4) -> ClusterMetadata {
    MetadataV5::from(stored).into()
}

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(parts: &mut A) -> Result<T, A::Error> {
    parts.next_element()?.ok_or_else(|| A::Error::custom("the metadata is cut short"))
}
