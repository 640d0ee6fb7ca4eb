//! The *status exchange*: all that two splitsum operators tell each other of a task, apart from its jobs, shares and keys.
//!
//! The Leader sends a `StatusAsk` as the rider of an [`Inquiry::Task`](crate::vouching::Inquiry::Task). The Helper answers
//! with its `Description` of the task and a `Status`. Both have a MAC under the verify key, and travel in the bodies of a
//! job and its reply, so a proxy can lose them but never change them.
//!
//! A Helper of 0.5.0 does not see the rider, and gives its description alone.

use dap::{Bucket, Interval, Time};
use serde::{Deserialize, Serialize};
use state::control::{Blank, Generation, Identity, LeaderId, Testimony};

#[cfg(doc)]
use crate::test_job::Description;

/// What stands between a bearer token and the ID of the Leader that shows it.
const NAME_SEPARATOR: u8 = b'~';

/// What the Leader says.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StatusAsk {
    pub leader: LeaderId,
    /// Its cluster time.
    pub time: Option<Time>,
    /// Its own [description](crate::test_job::describe) of the task.
    pub parameters: Vec<u8>,
    /// Its start, if the task may have had another Leader before that, and it has not ended the task.
    pub leads_from: Option<Time>,
    /// It awaits the Helper's confirmation, so it takes the place of any earlier Leader.
    pub is_new: bool,
    /// It is about to send reports, or has sent some, so no repair of the Helper may follow.
    pub freezes: bool,
    /// It takes no more uploads, and has none with this timestamp or a later one.
    pub no_reports_from: Option<Time>,
    /// What it has to say on [restores](crate::restores). The Helper's follows its [`Status`].
    pub testimony: Option<Testimony>,
    /// Its generation, if it has been restored from a backup.
    pub generation: Option<Generation>,
    /// When it may have had the task before, and forgotten it.
    pub blank: Option<Blank>,
}

/// What the Helper says besides its description.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Status {
    /// Its cluster time.
    pub time: Option<Time>,
    /// The end in its description is a request, which the Leader has yet to answer.
    pub asks_for_end: bool,
    /// It knows this Leader as the task's [successor](state::control::Successor).
    pub names_leader: bool,
    /// Its generation, if it has been restored from a backup.
    pub generation: Option<Generation>,
    /// The first bucket that this has left open.
    pub lost_before: Option<Bucket>,
    /// It first had the task after the Leader's [blank](StatusAsk::blank).
    pub is_after_blank: bool,
    /// The buckets that it may have forgotten along with the task.
    pub forgotten: Option<Interval>,
}

/// The ID by which Helpers know this cluster.
pub(crate) fn leader_id(identity: &Identity) -> LeaderId {
    let hash = blake3::derive_key("splitsum leader ID, format 1", identity.secret.expose());
    LeaderId(*hash.first_chunk().expect("a hash has 32 bytes"))
}

/// The bearer token with which a successor sends its jobs. Unlike a header of its own, no proxy strips it.
pub(crate) fn named_token(token: &[u8], id: LeaderId) -> Vec<u8> {
    [token, &[NAME_SEPARATOR], hex::encode(id.0).as_bytes()].concat()
}

/// The agreed token and the Leader's ID, if `shown` has the form of a successor's token.
pub fn split_token(shown: &[u8]) -> Option<(&[u8], LeaderId)> {
    let (rest, digits) = shown.split_last_chunk::<16>()?;
    let mut id = [0; 8];
    hex::decode_to_slice(digits, &mut id).ok()?;
    Some((rest.strip_suffix(&[NAME_SEPARATOR])?, LeaderId(id)))
}
