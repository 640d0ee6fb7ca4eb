//! How commands, queries and checkpoints are encoded, and how a reply's type follows from its request's.
//!
//! A request is the format's version, a tag, and its fields in `postcard`. Tags are stored in logs,
//! so none is ever reused.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// The version of every command, query and checkpoint in this crate.
pub const FORMAT: u8 = 1;

/// A state machine, as replication sees it. An error means that this replica cannot go on.
pub trait Machine {
    fn apply(&mut self, index: u64, command: &[u8]) -> io::Result<Vec<u8>>;
    fn query(&self, query: &[u8]) -> io::Result<Vec<u8>>;
}

pub trait Request: Serialize + DeserializeOwned + Send + Sync {
    const TAG: u8;
    type Reply: Serialize + DeserializeOwned + Send;

    fn encode(&self) -> Vec<u8> {
        append(self, vec![FORMAT, Self::TAG])
    }

    /// Whether `request` is one of these.
    fn is(request: &[u8]) -> bool {
        request.starts_with(&[FORMAT, Self::TAG])
    }

    fn decode_reply(bytes: &[u8]) -> io::Result<Self::Reply> {
        decode(bytes)
    }
}

/// A request that goes through the log.
pub trait Command: Request {}

/// A request that changes nothing.
pub trait Query: Request {}

macro_rules! requests {
    ($($tag:literal: $kind:ident $name:ty => $reply:ty;)*) => {$(
        impl crate::Request for $name {
            const TAG: u8 = $tag;
            type Reply = $reply;
        }
        impl crate::$kind for $name {}
    )*};
}
pub(crate) use requests;

requests! {
    5: Command Several => Vec<Bytes>;
}

/// Encoded requests for a lane or a shard, none of which describes the entry's body. They are answered in order,
/// just as if each had an entry of its own.
#[derive(Debug, Serialize, Deserialize)]
pub struct Several(pub Vec<Bytes>);

impl Several {
    pub(crate) fn each(self, mut answer: impl FnMut(&[u8]) -> io::Result<Vec<u8>>) -> io::Result<Vec<Bytes>> {
        self.0.iter().map(|request| answer(request).map(Bytes::from)).collect()
    }
}

/// An encoded request.
pub(crate) struct Message<'a> {
    pub tag: u8,
    fields: &'a [u8],
}

impl<'a> Message<'a> {
    pub fn parse(bytes: &'a [u8]) -> io::Result<Self> {
        let (&tag, fields) =
            versioned(bytes)?.split_first().ok_or_else(|| invalid("a request has no tag"))?;
        Ok(Self { tag, fields })
    }

    pub fn decode<R: Request>(&self) -> io::Result<R> {
        decode(self.fields)
    }

    pub fn answer<R: Request>(&self, handle: impl FnOnce(R) -> R::Reply) -> io::Result<Vec<u8>> {
        self.try_answer(|request| Ok(handle(request)))
    }

    pub fn try_answer<R: Request>(
        &self,
        handle: impl FnOnce(R) -> io::Result<R::Reply>,
    ) -> io::Result<Vec<u8>> {
        Ok(append(&handle(self.decode()?)?, Vec::new()))
    }

    pub fn unknown<T>(&self) -> io::Result<T> {
        Err(unsupported(format!("request {} is unknown to this version of splitsum", self.tag)))
    }
}

/// Encodes a checkpoint. It holds keys and sums in the clear, so storage encrypts it.
pub fn save(state: &impl Serialize) -> Vec<u8> {
    append(state, vec![FORMAT])
}

/// Decodes a checkpoint.
pub fn load<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    decode(versioned(bytes)?)
}

fn versioned(bytes: &[u8]) -> io::Result<&[u8]> {
    match bytes {
        [FORMAT, rest @ ..] => Ok(rest),
        [other, ..] => Err(unsupported(format!(
            "this data has state format {other}, and this splitsum reads format {FORMAT}: run a newer version"
        ))),
        [] => Err(invalid("the data is empty")),
    }
}

pub(crate) fn append(value: &impl Serialize, out: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(value, out).expect("state holds only types that postcard encodes")
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(|error| unsupported(format!("undecodable state: {error}")))
}

pub(crate) fn invalid(message: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.into())
}

/// The bytes passed their checksum, so they are not damaged, and replication must not rebuild the replica.
fn unsupported(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::Unsupported, message)
}
