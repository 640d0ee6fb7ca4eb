//! How a Leader learns that its Helper [vouches](crate::vouching), past a proxy that passes nothing but DAP's own routes,
//! headers and messages.
//!
//! An inquiry gets past such a proxy if it is sent as a job, but to other software that job is malformed. So the Leader
//! first *marks* the ID of a test report, in a way that takes the task's verify key. To any other Helper that ID is random.
//! One that vouches *greets* the Leader: it follows its rejection of that report with another, whose ID is a MAC.

use bytes::Bytes;
use dap::{
    Reason, ReportId,
    job::{Answer, decode_response, encode_response},
};
use state::control::TaskSettings;

/// How much of a marked ID is random. The rest is its MAC.
const RANDOM_BYTES: usize = 8;
/// The longest reply that holds one rejection: the list's length, an ID, a type and a reason.
const LONE_REJECTION_BYTES: usize = 4 + 16 + 1 + 1;

fn mac(settings: &TaskSettings, of: &[u8]) -> ReportId {
    let key = blake3::derive_key("splitsum greetings, format 1", settings.verify_key.expose());
    ReportId(*blake3::keyed_hash(&key, of).as_bytes().first_chunk().expect("the hash has 32 bytes"))
}

/// The marked ID that begins as `id` does.
pub(crate) fn mark(settings: &TaskSettings, mut id: ReportId) -> ReportId {
    let (random, rest) = id.0.split_at_mut(RANDOM_BYTES);
    rest.copy_from_slice(&mac(settings, random).0[RANDOM_BYTES..]);
    id
}

/// Adds the greeting to the `reply` to a job, if that rejects one report and its ID is marked.
pub fn add(settings: &TaskSettings, reply: &mut Vec<u8>) {
    let task = &settings.task;
    if reply.len() <= LONE_REJECTION_BYTES
        && let Ok(&[(id, Answer::Reject(reason))]) = decode_response(task, reply).as_deref()
        && id == mark(settings, id)
    {
        let greeting = (mac(settings, &id.0), Answer::Reject(Reason::ReportDropped));
        *reply = encode_response(task, [(id, Answer::Reject(reason)), greeting]);
    }
}

/// Takes the greeting off the `reply` to a test job, and returns whether it had one.
pub(crate) fn take(settings: &TaskSettings, reply: &mut Bytes) -> bool {
    let task = &settings.task;
    let rest = match decode_response(task, reply).as_deref() {
        Ok(&[verdict, (greeting, _)]) if greeting == mac(settings, &verdict.0.0) => {
            encode_response(task, [verdict])
        }
        _ => return false,
    };
    *reply = rest.into();
    true
}
