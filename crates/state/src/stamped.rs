//! Keeps a job that was under way when its task's sums were [reset](crate::Closed::resets) out of the new sums.

use std::io;

use serde::{Deserialize, Serialize};

use crate::{Command, Format, Request, TaskKey, message::requests, tags::Tag};

requests! {
    V6 Query ReadResets => u8;
}

/// Asks a lane how often it has reset a task's sums.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadResets(pub TaskKey);

/// What a stamped command begins with. The number of resets follows, and then the command.
pub(crate) const STAMP: [u8; 2] = [Format::V6 as u8, Tag::Stamped as u8];

/// A command that adds to a task's sums, which a group applies only if it has reset those just as often as the proposer knew
/// when it began the job. A bare command stands for no reset.
#[derive(Debug, Serialize, Deserialize)]
pub struct Stamped<C> {
    /// See [`crate::Closed::resets`].
    pub resets: u8,
    /// A [`FinishJob`](crate::lane::FinishJob) or a [`Commit`](crate::shard::Commit).
    pub command: C,
}

impl<C: Command> Request for Stamped<C> {
    const FORMAT: Format = C::FORMAT;
    const TAG: u8 = C::TAG;
    type Reply = C::Reply;

    fn encode(&self) -> Vec<u8> {
        match self.resets {
            0 => self.command.encode(),
            resets => [&STAMP[..], &[resets], &self.command.encode()].concat(),
        }
    }

    fn decode(request: &[u8]) -> io::Result<Self> {
        let (resets, command) = unstamp(request);
        Ok(Self { resets, command: C::decode(command)? })
    }
}

impl<C: Command> Command for Stamped<C> {}

/// The resets that any encoded command names, and the command without them.
pub(crate) fn unstamp(command: &[u8]) -> (u8, &[u8]) {
    match command.strip_prefix(&STAMP) {
        Some([resets, bare @ ..]) => (*resets, bare),
        _ => (0, command),
    }
}
