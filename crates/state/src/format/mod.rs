//! The versions of what a cluster stores and sends, and how each is encoded.
//!
//! Control holds the cluster's format version, and raises it once every member can read the next one. Each group
//! then switches at the first command of the new version in its own log. Until that entry it gives old commands
//! their old meaning and writes its checkpoints in the old layout, so that a node can still go back.
//!
//! The requests of a released version never change, nor do the types inside them. The machines' own types do,
//! so the modules below keep a frozen copy of each released layout, with conversions both ways.

mod aggregates_v1;
mod control_v1;
mod lane_v1;
mod metadata;
mod stored;

use std::{fmt, io};

use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub(crate) use self::stored::StoredLayout;

/// A format version. It is the first byte of every request and checkpoint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub enum Format {
    /// What release 0.1.0 reads and writes. An empty group starts here.
    #[default]
    V1 = 1,
    /// What this build adds.
    V2 = 2,
}

impl Format {
    /// The newest version that this build reads.
    pub const LATEST: Self = Self::V2;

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
        [Self::V1, Self::V2].into_iter().find(|&format| u8::from(format) == number).ok_or_else(|| {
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

/// A state that is saved in the layout of the version that its group has reached.
pub trait Checkpoint: Serialize + DeserializeOwned {
    /// Its layout in version 1.
    type V1: Serialize + DeserializeOwned;

    /// The version that the group has switched to.
    fn format(&self) -> Format;
    /// The same state in version 1's layout. It is called only before the switch, so nothing is lost.
    fn to_v1(&self) -> Self::V1;
    /// The state that a checkpoint of version 1 holds.
    fn from_v1(stored: Self::V1) -> Self;
}

/// A state, followed by something whose layout is the same in every version.
impl<T: Checkpoint, Extra: Clone + Serialize + DeserializeOwned> Checkpoint for (T, Extra) {
    type V1 = (T::V1, Extra);

    fn format(&self) -> Format {
        self.0.format()
    }

    fn to_v1(&self) -> Self::V1 {
        (self.0.to_v1(), self.1.clone())
    }

    fn from_v1((stored, extra): Self::V1) -> Self {
        (T::from_v1(stored), extra)
    }
}

/// Encodes a checkpoint. It holds keys and sums in the clear, so storage encrypts it.
pub fn save(state: &impl Checkpoint) -> Vec<u8> {
    let header = vec![state.format().into()];
    match state.format() {
        Format::V1 => append(&state.to_v1(), header),
        Format::V2 => append(state, header),
    }
}

/// Decodes a checkpoint of any version.
pub fn load<T: Checkpoint>(bytes: &[u8]) -> io::Result<T> {
    match Format::split(bytes)? {
        (Format::V1, rest) => decode(rest).map(T::from_v1),
        (Format::V2, rest) => decode(rest),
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
