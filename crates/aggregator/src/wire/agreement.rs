//! What two splitsum operators tell each other under a standing [agreement](state::control::Agreement).
//!
//! The Leader posts a `Request` to the Helper's [`RESOURCE`], with the partner's bearer token. One request is about many tasks:
//! it launches or deletes them, or carries their [status exchange](crate::wire::status), [jobs](crate::wire::bundle) or requests for shares.
//! Its body and the reply's each end with a MAC under the agreement's secret, so a proxy can lose or repeat them,
//! but never change them.
//!
//! No secret is sent. Both operators derive a task's ID from its parameters, and its verify key from its ID. So a launch that is
//! repeated makes the same task, and a Leader can choose neither.

use dap::{Secret, Task, TaskId, Time};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use state::{
    control::{Agreement, AgreementId, KeyName, Launch, LeaderId, Room, Testimony},
    format,
};

use crate::wire::{
    bundle::Bundle,
    lost_keys,
    status::{Status, StatusAsk},
    test_job::Description,
    vouching::Digest,
};

/// The path below a Helper's URL. The agreement's ID follows, in hexadecimal.
pub const RESOURCE: &str = "splitsum_partners/";
/// The most tasks that one request or reply is about.
pub const MAX_TASKS: usize = 500;
/// The largest request. Common proxies pass this much.
pub const MAX_BODY_BYTES: usize = 1 << 20;
/// The ID of the agreement that has this secret.
pub fn id_of(secret: &Secret) -> AgreementId {
    let hash = blake3::derive_key("splitsum agreement ID, format 1", secret.expose());
    AgreementId(*hash.first_chunk().expect("a hash has 32 bytes"))
}

/// The agreement that a path below a Helper's URL names.
pub fn named_by(path: &str) -> Option<AgreementId> {
    hex::FromHex::from_hex(path.rsplit_once(RESOURCE)?.1).ok().map(AgreementId)
}

fn derive(agreement: &Agreement, context: &str, parts: &[&[u8]]) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new_keyed(&blake3::derive_key(context, agreement.secret.expose()));
    parts.iter().for_each(|part| _ = hasher.update(part));
    hasher.finalize()
}

/// Stands for the agreement's task with these parameters, which must have passed [`Task::check`].
pub(crate) fn seed_of(agreement: &Agreement, task: &Task) -> blake3::Hash {
    derive(agreement, "splitsum task salt, format 1", &[&task.hashed_parameters()])
}

/// The verify key of one of the agreement's tasks.
pub fn verify_key(agreement: &Agreement, task: &Task) -> Secret {
    let key = derive(agreement, "splitsum verify key, format 1", &[&task.id.0]);
    Secret::new(&key.as_bytes()[..crypto::verify_key_len(task.draft, &task.vdaf)])
}

/// A request, or with that request's digest its reply. No request has the digest zero.
pub fn seal(agreement: &Agreement, answers: Option<Digest>, message: &impl Serialize) -> Vec<u8> {
    let mut body = format::append(message, Vec::new());
    body.extend(mac(agreement, answers, &body).as_bytes());
    body
}

/// Reads what [`seal`] made, and nothing else.
pub(crate) fn open<T: DeserializeOwned>(
    agreement: &Agreement,
    answers: Option<Digest>,
    body: &[u8],
) -> Option<T> {
    let (message, given) = body.split_last_chunk::<{ blake3::OUT_LEN }>()?;
    (mac(agreement, answers, message) == *given).then(|| format::decode(message).ok())?
}

/// The bundle in a request's `body`, if it is one.
pub fn bundle_in(agreement: &Agreement, body: &[u8]) -> Option<Bundle> {
    match open(agreement, None, body)? {
        Request { question: Question::Jobs(bundle), .. } => Some(bundle),
        _ => None,
    }
}

/// The body of a request with this bundle.
pub fn request_with(agreement: &Agreement, bundle: Bundle, nonce: [u8; 16]) -> Vec<u8> {
    seal(agreement, None, &Request { nonce, question: Question::Jobs(bundle) })
}

/// The requests for shares in a request's `body`, if it has those.
pub fn share_asks_in(agreement: &Agreement, body: &[u8]) -> Option<Vec<ShareAsk>> {
    match open(agreement, None, body)? {
        Request { question: Question::Shares(asks), .. } => Some(asks),
        _ => None,
    }
}

/// The body of a request for these shares.
pub fn request_for_shares(agreement: &Agreement, asks: Vec<ShareAsk>, nonce: [u8; 16]) -> Vec<u8> {
    seal(agreement, None, &Request { nonce, question: Question::Shares(asks) })
}

/// The answers in the `reply` to a request with this `body`.
pub fn answers_in<T: DeserializeOwned>(agreement: &Agreement, body: &[u8], reply: &[u8]) -> Option<T> {
    open(agreement, Some(Digest::of(body)), reply)
}

fn mac(agreement: &Agreement, answers: Option<Digest>, message: &[u8]) -> blake3::Hash {
    derive(agreement, "splitsum partner messages, format 1", &[&answers.unwrap_or_default().0, message])
}

/// What a Leader sends. None of it can name a limit, a collector that was not agreed, or a start.
#[derive(Serialize, Deserialize)]
pub(crate) struct Request {
    /// It is random, so that no earlier reply fits.
    pub nonce: [u8; 16],
    pub question: Question,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Question {
    /// The reply is [`Admissions`].
    Launch {
        /// Each [`Asked`] as JSON, so that one with a parameter from a later release is refused alone.
        tasks: Vec<String>,
        /// Nothing is to change.
        is_trial: bool,
    },
    /// The reply is [`Changes`].
    Changes(Box<ChangesAsk>),
    /// This Leader has deleted these tasks. The reply is empty.
    Delete(LeaderId, Vec<TaskId>),
    /// The reply is [`Answers`](crate::wire::bundle::Answers).
    Jobs(Bundle),
    /// The reply has an encoded [`ResultBody`](state::control::ResultBody) for each, or none if the Leader must ask for that share by
    /// itself. Only a Helper that has made the [remark](crate::wire::status::Remark::TAKES_SHARES) is asked.
    Shares(Vec<ShareAsk>),
}

/// One batch of a request for many shares.
#[derive(Serialize, Deserialize)]
pub struct ShareAsk {
    /// Its task.
    pub task: TaskId,
    /// The very bytes that it would have in DAP.
    pub request: bytes::Bytes,
    /// The [name](crate::wire::collector_key) of the collector's key.
    pub collector_key: String,
}

impl ShareAsk {
    /// A longer share would keep the others waiting for its noise and its bytes.
    pub(crate) const LONGEST_SHARE_BYTES: usize = 16 << 10;
}

/// One task of [`Question::Launch`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Asked {
    #[serde(flatten)]
    pub launch: Launch,
    /// How many slices its task is to have in all. They may come in several requests, and a trial keeps nothing between those.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slices: Option<u64>,
}

/// What a Helper makes of a launch.
#[derive(Serialize, Deserialize)]
pub(crate) struct Admissions {
    /// For each task, the ID under which the Helper now has it, or why it refuses it. In a trial, a new task has no ID.
    pub tasks: Vec<Result<Option<TaskId>, String>>,
    pub room: Room,
}

/// How far a Leader has followed the changes to its tasks at the Helper.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Cursor {
    /// The Helper's cluster, its latest restore and its era. Revisions of any other mean nothing.
    pub origin: (LeaderId, Option<Time>, u16),
    pub revision: u64,
}

/// Asks what has changed at the Helper, and for the status of some tasks.
#[derive(Serialize, Deserialize)]
pub(crate) struct ChangesAsk {
    pub since: Option<Cursor>,
    pub tasks: Vec<(TaskId, StatusAsk)>,
    /// See [`crate::wire::vouching::Inquiry::Keys`].
    pub keys: Vec<KeyName>,
    pub testimony: Option<Testimony>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Changes {
    /// Those of the tasks that were asked about which the Helper has deleted.
    pub deleted: Vec<TaskId>,
    /// Where to go on from.
    pub cursor: Cursor,
    /// The first tasks that have changed. `None` means that any may have, or be gone.
    pub changed: Option<Vec<TaskId>>,
    /// For each task that was asked about. `None` means that this partner has no such task.
    pub tasks: Vec<Option<(Description, Status)>>,
    pub keys: lost_keys::Answer,
    pub testimony: Option<Testimony>,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn agreement(byte: u8) -> Agreement {
        let secret = Secret::new([byte; 32]);
        let (leader_url, helper_url, collectors, is_taskprov) = Default::default();
        Agreement { id: id_of(&secret), secret, leader_url, helper_url, collectors, is_taskprov }
    }

    #[test]
    fn a_message_opens_only_whole_under_its_agreement_and_for_its_request() {
        let request = Some(Digest([1; 32]));
        let reply = seal(&agreement(1), request, &7u8);
        assert_eq!(open(&agreement(1), request, &reply), Some(7u8));
        assert_eq!(open::<u8>(&agreement(2), request, &reply), None);
        for other in [None, Some(Digest([2; 32]))] {
            assert_eq!(open::<u8>(&agreement(1), other, &reply), None);
        }
        for at in 0..reply.len() {
            let mut damaged = reply.clone();
            damaged[at] ^= 1;
            assert_eq!(open::<u8>(&agreement(1), request, &damaged), None);
        }
    }
}
