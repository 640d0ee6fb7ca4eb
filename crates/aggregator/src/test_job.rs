//! What two splitsum operators add to DAP, so that the Leader can test the Helper before it risks a report.
//!
//! A *test job* holds one report that no Helper can accept. Any Helper rejects it. A splitsum Helper also sees the
//! [`TEST_HEADER`], stores nothing, and says in its reply what it holds of the task. Other software ignores the
//! header, and the Leader then goes by the verdict alone.

use std::time::UNIX_EPOCH;

use dap::Time;
use http::{HeaderMap, HeaderValue, header::DATE};
use serde::Serialize;
use state::control::TaskSettings;

/// On a request, marks a test job. On the reply, holds the Helper's [description](describe) of the task.
pub const TEST_HEADER: &str = "splitsum-test";
/// On a Helper's reply to any job, its cluster time in seconds. `Date` is only one machine's clock, or a proxy's.
pub const TIME_HEADER: &str = "splitsum-time";
/// How far apart the operators' times may be. It is well within the five minutes by which a report may be early.
const MAX_SKEW_SECS: u64 = 60;

/// `name=digest` for each parameter that must be the same on both sides, or else no report counts or no result
/// can be read. Digests keep the header short, and the verify key secret.
fn digests(settings: &TaskSettings) -> Vec<String> {
    let TaskSettings { task, verify_key, collector, .. } = settings;
    let mut digests = vec![
        digest("vdaf", &task.vdaf),
        digest("verify_key", verify_key),
        digest("collector_hpke_config", collector),
    ];
    if task.draft.rules().binds_configuration {
        digests.extend([
            digest("name", &task.name),
            digest("leader_url", &task.leader_url),
            digest("helper_url", &task.helper_url),
            digest("time_precision", &task.time_precision_secs),
            digest("min_batch_size", &task.min_batch_size),
        ]);
    }
    digests
}

/// Both operators must compute this alike, whichever release each runs. A new encoding needs a new `name`.
fn digest(name: &str, value: &impl Serialize) -> String {
    let encoded = postcard::to_stdvec(&(name, value)).expect("a task is plain data");
    format!("{name}={}", hex::encode(&blake3::derive_key("splitsum test job, format 1", &encoded)[..8]))
}

/// The Helper's value for the [`TEST_HEADER`].
pub fn describe(settings: &TaskSettings) -> HeaderValue {
    digests(settings).join(", ").try_into().expect("names and hexadecimal digits fit a header")
}

/// The names of the parameters that the Helper holds otherwise, or `None` if its reply does not say.
pub fn differences(settings: &TaskSettings, reply: &HeaderMap) -> Option<Vec<String>> {
    let theirs = reply.get(TEST_HEADER)?.to_str().ok()?;
    let ours = digests(settings);
    let differing = |theirs: &str| {
        let (name, _) = theirs.split_once('=')?;
        let ours = ours.iter().find(|ours| ours.split('=').next() == Some(name))?;
        (ours != theirs).then(|| name.to_owned())
    };
    Some(theirs.split(',').map(str::trim).filter_map(differing).collect())
}

/// The Helper's time when it made this reply, if the reply says.
pub fn helper_time(reply: &HeaderMap) -> Option<Time> {
    let text = |name| reply.get(name)?.to_str().ok();
    let secs = match text(TIME_HEADER) {
        Some(secs) => secs.parse().ok()?,
        None => {
            httpdate::parse_http_date(text(DATE.as_str())?).ok()?.duration_since(UNIX_EPOCH).ok()?.as_secs()
        }
    };
    Some(Time(secs))
}

/// How the Helper's time differs from the Leader's, if that is by too much.
pub fn skew(Time(helper): Time, Time(leader): Time) -> Option<String> {
    let skew = helper.abs_diff(leader);
    let side = if helper < leader { "behind" } else { "ahead of" };
    (skew > MAX_SKEW_SECS).then(|| format!("{skew} s {side} ours"))
}
