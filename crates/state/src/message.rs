//! How commands and queries are encoded, and how a reply's type follows from its request's.
//!
//! A request is the format version that introduced it, its number in `tags.rs`, and its fields in `postcard`.

use std::{cell::Cell, io};

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::format::{Format, append, damaged, decode, unsupported};

/// A state machine, as replication sees it. An error means that this replica cannot go on.
pub trait Machine {
    /// Applies the committed [`Command`] at log index `index`, and returns its encoded reply.
    fn apply(&mut self, index: u64, command: &[u8]) -> io::Result<Vec<u8>>;
    /// Answers an encoded [`Query`] from the present state.
    fn query(&self, query: &[u8]) -> io::Result<Vec<u8>>;
}

/// A command or a query, with the type of its reply.
pub trait Request: Serialize + DeserializeOwned + Send + Sync {
    /// The version that introduced it. It may be sent once the cluster has reached that.
    const FORMAT: Format;
    /// The number that tells this request from all others.
    const TAG: u8;
    /// What the state machine answers.
    type Reply: Serialize + DeserializeOwned + Send;

    /// The bytes that are sent to a group and, for a command, stored in its log.
    fn encode(&self) -> Vec<u8> {
        append(self, vec![Self::FORMAT.into(), Self::TAG])
    }

    /// Whether `request` is one of these.
    fn is(request: &[u8]) -> bool {
        request.starts_with(&[Self::FORMAT.into(), Self::TAG])
    }

    /// Decodes what [`Self::encode`] made.
    fn decode(request: &[u8]) -> io::Result<Self> {
        Message::parse(request)?.decode()
    }

    /// Decodes what the state machine answered to one of these.
    fn decode_reply(bytes: &[u8]) -> io::Result<Self::Reply> {
        decode(bytes)
    }
}

/// A request that goes through the log.
pub trait Command: Request {}

/// A request that changes nothing.
pub trait Query: Request {}

/// A command that takes a group to another format version. Its first byte is that version.
pub trait Step: Command {
    /// The bytes of the step to `format`.
    fn encode_for(&self, format: Format) -> Vec<u8> {
        append(self, vec![format.into(), Self::TAG])
    }
}

/// Declares a module's requests, each with the version that introduced it, its kind and its reply.
macro_rules! requests {
    (@tag $tag:ident $($name:ident)?) => { crate::tags::Tag::$tag as u8 };
    ($($format:ident $kind:ident $name:ident $(as $tag:ident)? => $reply:ty;)*) => {$(
        impl crate::Request for $name {
            const FORMAT: crate::Format = crate::Format::$format;
            const TAG: u8 = crate::message::requests!(@tag $($tag)? $name);
            type Reply = $reply;
        }
        impl crate::$kind for $name {}
    )*};
}
pub(crate) use requests;

requests! {
    V1 Command Several => Vec<Bytes>;
    V2 Command Switch => ();
    V6 Command Commands => Vec<Bytes>;
    V6 Query Queries => Vec<Bytes>;
}

/// What [`Several`] is to a lane, for control.
#[derive(Debug, Serialize, Deserialize)]
pub struct Commands(pub Vec<Bytes>);

/// Encoded queries for any group. If the answers are large or take much reading, only the first few are given, and the rest must be asked again.
#[derive(Debug, Serialize, Deserialize)]
pub struct Queries(pub Vec<Bytes>);

impl Queries {
    /// The encoded reply, given how to `answer` one query.
    pub(crate) fn answer(
        self,
        effort: &Effort,
        answer: impl Fn(&[u8]) -> io::Result<Vec<u8>>,
    ) -> io::Result<Vec<u8>> {
        let mut replies = Vec::new();
        for query in self.0 {
            let reply = Bytes::from(answer(&query)?);
            effort.add(reply.len());
            replies.push(reply);
            if effort.is_enough() {
                break;
            }
        }
        Ok(append(&replies, Vec::new()))
    }
}

/// The bytes that a group has read from its disk, or put in answers, for one message. It does nothing else meanwhile, and its
/// caller waits only for seconds.
#[derive(Default)]
pub(crate) struct Effort(Cell<usize>);

impl Effort {
    const ENOUGH_BYTES: usize = 4 << 20;

    pub(crate) fn add(&self, bytes: usize) {
        self.0.set(self.0.get() + bytes);
    }

    /// Whether the rest should be left to another message.
    pub(crate) fn is_enough(&self) -> bool {
        self.0.get() >= Self::ENOUGH_BYTES
    }
}

/// Switches a lane or a shard to a later version. Any other command of that version does so too.
#[derive(Debug, Serialize, Deserialize)]
pub struct Switch;

impl Step for Switch {}

/// Encoded requests for a lane or a shard, none of which describes the entry's body. They are answered in order,
/// just as if each had an entry of its own.
#[derive(Debug, Serialize, Deserialize)]
pub struct Several(pub Vec<Bytes>);

impl Several {
    pub(crate) fn each(self, mut answer: impl FnMut(&[u8]) -> io::Result<Vec<u8>>) -> io::Result<Vec<Bytes>> {
        self.0.iter().map(|request| answer(request).map(Bytes::from)).collect()
    }
}

/// An encoded request whose version and tag have been read, but not yet its fields.
pub(crate) struct Message<'a> {
    pub format: Format,
    pub tag: u8,
    fields: &'a [u8],
}

impl<'a> Message<'a> {
    pub(crate) fn parse(bytes: &'a [u8]) -> io::Result<Self> {
        let (format, rest) = Format::split(bytes)?;
        let (&tag, fields) = rest.split_first().ok_or_else(|| damaged("a request has no tag"))?;
        Ok(Self { format, tag, fields })
    }

    pub(crate) fn decode<R: Request>(&self) -> io::Result<R> {
        if (self.format, self.tag) == (R::FORMAT, R::TAG) { decode(self.fields) } else { self.unknown() }
    }

    pub(crate) fn answer<R: Request>(&self, handle: impl FnOnce(R) -> R::Reply) -> io::Result<Vec<u8>> {
        self.try_answer(|request| Ok(handle(request)))
    }

    /// Answers the request if it is the one that `handle` takes.
    pub(crate) fn answer_if<R: Request>(
        &self,
        handle: impl FnOnce(R) -> R::Reply,
    ) -> Option<io::Result<Vec<u8>>> {
        (self.tag == R::TAG).then(|| self.answer(handle))
    }

    pub(crate) fn try_answer<R: Request>(
        &self,
        handle: impl FnOnce(R) -> io::Result<R::Reply>,
    ) -> io::Result<Vec<u8>> {
        Ok(append(&handle(self.decode()?)?, Vec::new()))
    }

    /// Answers a [`Step`], whose handler is also told the version that it leads to.
    pub(crate) fn answer_step<S: Step>(
        &self,
        handle: impl FnOnce(S, Format) -> S::Reply,
    ) -> io::Result<Vec<u8>> {
        Self { format: self.format.min(S::FORMAT), ..*self }.answer(|step| handle(step, self.format))
    }

    pub(crate) fn unknown<T>(&self) -> io::Result<T> {
        let Self { format, tag, .. } = self;
        Err(unsupported(format!("request {tag} of format {format} is unknown to this version of splitsum")))
    }
}
