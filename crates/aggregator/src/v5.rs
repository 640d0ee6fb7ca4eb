//! What only a partner that runs 0.5.0 needs. All of it goes when format 5 is no longer served.
//!
//! - Its Helper gives no `Status`, and cannot be told to take no more repairs. Nor does its Leader tell ours. So each job
//!   carries the [`PARAMETERS_HEADER`].
//! - Its Leader has no declaration of what the Helper runs. It *marks* the ID of a test report, in a way that takes the verify
//!   key, and a splitsum Helper *greets* it: it follows its rejection of that report with another, whose ID is a MAC.
//! - Its Helper ends a task without asking, so a node that cannot read control keeps a `lone_watch`.

pub(crate) mod attendance;
pub(crate) mod lone_watch;

use dap::{
    Reason, ReportId,
    job::{Answer, decode_response, encode_response},
};
use http::HeaderMap;
use state::{control::TaskSettings, format};

use crate::{
    status::Status,
    test_job::{Description, Harm, compare_description},
};

/// On a real job, the Leader's own description. A Helper that has been repaired since the last test can then refuse it.
pub const PARAMETERS_HEADER: &str = "splitsum-parameters";
/// How much of a marked ID is random. The rest is its MAC.
const RANDOM_BYTES: usize = 8;
/// The longest reply that holds one rejection: the list's length, an ID, a type and a reason.
const LONE_REJECTION_BYTES: usize = 4 + 16 + 1 + 1;

fn mac(settings: &TaskSettings, of: &[u8]) -> ReportId {
    let key = blake3::derive_key("splitsum greetings, format 1", settings.verify_key.expose());
    ReportId(*blake3::keyed_hash(&key, of).as_bytes().first_chunk().expect("the hash has 32 bytes"))
}

/// The marked ID that begins as `id` does.
fn mark(settings: &TaskSettings, mut id: ReportId) -> ReportId {
    let (random, rest) = id.0.split_at_mut(RANDOM_BYTES);
    rest.copy_from_slice(&mac(settings, random).0[RANDOM_BYTES..]);
    id
}

/// Adds the greeting to the `reply` to a job, if that rejects one report and its ID is marked.
pub fn add_greeting(settings: &TaskSettings, reply: &mut Vec<u8>) {
    let task = &settings.task;
    if reply.len() <= LONE_REJECTION_BYTES
        && let Ok(&[(id, Answer::Reject(reason))]) = decode_response(task, reply).as_deref()
        && id == mark(settings, id)
    {
        let greeting = (mac(settings, &id.0), Answer::Reject(Reason::ReportDropped));
        *reply = encode_response(task, [(id, Answer::Reject(reason)), greeting]);
    }
}

/// Whether a job's request shows that the Leader holds the task so differently that nothing could come of it.
pub fn is_hopeless(settings: &TaskSettings, request: &HeaderMap) -> bool {
    let comparison =
        request.get(PARAMETERS_HEADER).and_then(|it| compare_description(settings, it.as_bytes()));
    comparison.is_some_and(|comparison| comparison.harm() == Harm::Total)
}

/// Whether a test job's sender takes the task's start and end from the reply's headers, for all its nodes. They must then not
/// come from a stale cache. Later Leaders put 2 in the header.
pub fn relies_on_test_headers(request: &HeaderMap) -> bool {
    request.get(crate::test_job::TEST_HEADER).is_some_and(|version| version == "1")
}

/// Reads the answer of a Helper that has not seen the rider of a status exchange.
pub(crate) fn read_status(answer: &[u8]) -> Option<(Description, Status, Option<state::control::Testimony>)> {
    Some((format::decode(answer).ok()?, Status::default(), None))
}
