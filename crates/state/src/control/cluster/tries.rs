//! How 0.5.0 ends the earlier tries of an admin call. Its logs still replay, and [`Guarded`](crate::control::Guarded) replaces it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::control::Founded;
use crate::message::requests;

/// How many calls that needed a second try are remembered.
const MAX_RETRIED_CALLS: usize = 1024;

requests! {
    V5 Command NoteTry => ();
    V5 Command UnlessRetried => Option<Bytes>;
}

handlers! { commands: note_try; }

/// One try of an admin call.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Try {
    /// A random number that all of the call's tries share.
    pub call: u64,
    /// How many came before this one.
    pub number: u32,
}

/// Ends the earlier tries of a call. It comes before anything else that this one does.
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteTry(pub Try);

/// Applies an encoded command, unless its call has been tried again.
#[derive(Debug, Serialize, Deserialize)]
pub struct UnlessRetried {
    /// The try that has made the command.
    pub made_by: Try,
    /// The encoded command. The reply is its reply, or `None` if there has been a later try.
    pub command: Bytes,
}

impl Founded {
    pub(in crate::control) fn is_retried(&self, this: Try) -> bool {
        self.cluster.retried.iter().any(|later| later.call == this.call && later.number > this.number)
    }

    fn note_try(&mut self, NoteTry(this): NoteTry) {
        if !self.is_retried(this) {
            self.cluster.retried.retain(|earlier| earlier.call != this.call);
            self.cluster.retried.truncate(MAX_RETRIED_CALLS - 1);
            self.cluster.retried.insert(0, this);
        }
    }
}
