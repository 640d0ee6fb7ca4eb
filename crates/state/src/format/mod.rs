//! The versions of what a cluster stores and sends, and how each is encoded.
//!
//! Control holds the cluster's format version, and raises it once every member can read the next one. Each group
//! then switches at the first command of the new version in its own log. Until that entry it gives old commands
//! their old meaning and writes its checkpoints in the old layout, so that a node can still go back.
//!
//! The requests of a released version never change, nor do the types inside them. The machines' own types do, so
//! each released version has a folder here with a frozen copy of its layouts. A build *serves* its own version and the last
//! release's. It raises an older cluster a step at a time before it takes any work.

mod capability;
mod checkpoint;
mod control;
mod metadata;
mod stored;
mod v1;
mod v2;
mod v3;
mod v4;
mod v5;
mod v6;
mod v7;

use std::{fmt, io};

use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub(crate) use self::control::Stored;
pub use self::{
    capability::Capability,
    checkpoint::{Checkpoint, comparable, load, save},
};
pub(crate) use self::{stored::StoredLayout, v5::task::AsSettingsV5};

/// A format version. It is the first byte of every request and checkpoint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub enum Format {
    /// That of release 0.1.0. An empty group starts here.
    #[default]
    V1 = 1,
    /// That of release 0.2.0.
    V2 = 2,
    /// That of release 0.3.0.
    V3 = 3,
    /// That of release 0.4.0.
    V4 = 4,
    /// That of release 0.5.0.
    V5 = 5,
    /// That of release 0.6.0.
    V6 = 6,
    /// That of release 0.7.0.
    V7 = 7,
    /// That of release 0.8.0.
    V8 = 8,
    /// What this build adds.
    V9 = 9,
}

impl Format {
    /// The newest version that this build reads.
    pub const LATEST: Self = Self::V9;
    /// The last release's version.
    pub const PREVIOUS: Self = Self::V8;
    /// Every version, the oldest first.
    pub const ALL: [Self; 9] =
        [Self::V1, Self::V2, Self::V3, Self::V4, Self::V5, Self::V6, Self::V7, Self::V8, Self::V9];

    /// Whether a cluster or a group at this version has `capability`.
    pub fn has(self, capability: Capability) -> bool {
        self >= capability.since()
    }

    /// Whether a cluster at this version takes work. An older one only raises its version.
    pub fn is_served(self) -> bool {
        self >= Self::PREVIOUS
    }

    /// The version that this one is raised to, unless it is the latest.
    pub fn next(self) -> Option<Self> {
        Self::ALL.into_iter().find(|&later| later > self)
    }

    /// Splits encoded data into its version and the rest.
    pub(crate) fn split(bytes: &[u8]) -> io::Result<(Self, &[u8])> {
        let (&number, rest) = bytes.split_first().ok_or_else(|| damaged("the data is empty"))?;
        Ok((number.try_into()?, rest))
    }
}

impl From<Format> for u8 {
    fn from(format: Format) -> u8 {
        format as u8
    }
}

impl TryFrom<u8> for Format {
    type Error = io::Error;

    fn try_from(number: u8) -> io::Result<Self> {
        Self::ALL.into_iter().find(|&format| u8::from(format) == number).ok_or_else(|| {
            unsupported(format!(
                "this data has state format {number}, and this splitsum reads formats up to {}: run a newer version",
                Self::LATEST
            ))
        })
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        u8::from(*self).fmt(f)
    }
}

/// Adds the `postcard` encoding of `value` to `out`.
pub fn append(value: &impl Serialize, out: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(value, out).expect("state holds only types that postcard encodes")
}

/// Decodes all of `bytes`. Bytes that are left over would be fields that this build does not know, and replicas
/// that ignored them would diverge from those that do not.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        Ok((_, rest)) => Err(unsupported(format!("{} bytes follow the last known field", rest.len()))),
        Err(error) => Err(unsupported(format!("undecodable state: {error}"))),
    }
}

/// Stored data is missing or wrong. Replication rebuilds the replica from the others.
pub(crate) fn damaged(message: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.into())
}

/// The bytes passed their checksum, but this build cannot read them. Replication halts the replica and keeps its
/// files, without blaming the disk.
pub(crate) fn unsupported(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::Unsupported, message)
}

/// The machine's own state contradicts itself. The replica halts and keeps its files, since going on could give
/// a wrong total.
pub fn broken_invariant(what: impl fmt::Display) -> io::Error {
    unsupported(format!("an invariant is broken, which is a bug in splitsum: {what}"))
}
