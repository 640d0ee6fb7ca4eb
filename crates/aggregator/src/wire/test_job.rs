//! What two splitsum operators add to DAP, so that the Leader can test the Helper before it risks a report.
//!
//! A *test job* holds one report that no Helper can accept. Any Helper rejects it. A splitsum Helper also sees the
//! [`TEST_HEADER`], stores nothing, and says in its reply what it holds of the task. Other software ignores the
//! header, and the Leader then goes by the verdict alone.

use std::time::UNIX_EPOCH;

use dap::{
    Ciphertext, Metadata, ReportId, ReportShare, Task, TaskOptions, Time,
    job::{Init, encode_request},
};
use http::{HeaderMap, HeaderValue, header::DATE};
use serde::{Deserialize, Serialize};
use state::{
    TaskKey,
    control::{ClusterMetadata, Phase, TaskSettings, Term, TokenHash},
};

/// On a request, marks a test job. On the reply, holds the Helper's [description](describe) of the task.
pub const TEST_HEADER: &str = "splitsum-test";
/// On a real job, the Leader's own description. A Helper that has been repaired since the last test can then refuse it.
pub const PARAMETERS_HEADER: &str = "splitsum-parameters";
/// On any job, and on a Helper's reply to it, the sender's cluster time in seconds. `Date` is only one machine's clock, or a proxy's.
pub const TIME_HEADER: &str = "splitsum-time";
/// On the reply to a test job, when the task starts at the Helper, in seconds. It is absent if the task has no start.
const START_HEADER: &str = "splitsum-start";
/// Likewise, when it ends there. That is zero if the Helper has withdrawn it, since no report then counts.
const END_HEADER: &str = "splitsum-end";
/// On a Helper's reply from `hpke_config`, the [digest](digest_spans) of its tasks' starts and ends.
pub const SPANS_HEADER: &str = "splitsum-spans";
/// On the reply to a real job, a time in seconds. The job's earlier reports were rejected only because the task had not
/// started, and may be sent again. DAP-09 has no verdict that says so.
pub const NOT_STARTED_HEADER: &str = "splitsum-not-started-before";
/// The headers of a reply that can change a report's fate, which its [receipt](crate::wire::vouching::receipt) covers.
pub(crate) const DECISIVE_HEADERS: [&str; 4] = [NOT_STARTED_HEADER, TEST_HEADER, START_HEADER, END_HEADER];

/// A well-formed job of one report that cannot be decrypted. It ends with `verifier_share`, and the same arguments always
/// give the same bytes.
pub(crate) fn of_junk(task: &Task, id: ReportId, time: Time, verifier_share: &[u8]) -> Vec<u8> {
    /// The type of the ping-pong message that a Leader sends.
    const INITIALIZE: u8 = 0;
    let mut bytes = Vec::new();
    Metadata::encode(task, id, time, &mut bytes);
    let metadata = Metadata { id, time, has_extensions: false, bytes: &bytes };
    let ciphertext = Ciphertext { config_id: 0, enc: &[0], payload: &[0] };
    let share = ReportShare { metadata, public_share: &[], ciphertext };
    encode_request(task, &[Init { share, message: &ping_pong(INITIALIZE, verifier_share) }])
}

/// A ping-pong message of this `kind`, with one field.
pub(crate) fn ping_pong(kind: u8, field: &[u8]) -> Vec<u8> {
    [&[kind][..], &(field.len() as u32).to_be_bytes(), field].concat()
}
/// How far apart the operators' times may be. It is well within the five minutes by which a report may be early.
const MAX_SKEW_SECS: u64 = 60;

/// The parameter whose value the Leader needs, so that it can refuse the uploads that the Helper would drop.
const MAX_REPORT_AGE: &str = "max_report_age";
/// The one parameter that only the Leader can repair.
pub const VERIFY_KEY: &str = "verify_key";
/// The one parameter that can be repaired while the task is in use.
pub(crate) const COLLECTOR_KEY: &str = "collector_hpke_config";

/// What it costs if the operators hold different values of a parameter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Harm {
    /// Nothing: under DAP-09, the name and the URLs are only labels.
    None,
    /// Some reports are dropped, or some batches are refused.
    Partial,
    /// No report counts, or no result can be read.
    Total,
}

/// Each parameter's name, its value in the header, and what a difference costs. Most values are digests, which keep
/// the header short and the verify key secret.
fn parameters(settings: &TaskSettings) -> [(&'static str, String, Harm); 10] {
    fn hashed(name: &'static str, value: &impl Serialize, harm: Harm) -> (&'static str, String, Harm) {
        (name, digest(name, value), harm)
    }
    let TaskSettings { task, verify_key, collector, .. } = settings;
    let unless_bound = |harm| if task.draft.rules().binds_configuration { Harm::Total } else { harm };
    [
        hashed("vdaf", &task.vdaf, Harm::Total),
        hashed(VERIFY_KEY, verify_key, Harm::Total),
        hashed(COLLECTOR_KEY, collector, Harm::Total),
        hashed(
            "name",
            &task.name,
            if task.options.task_info.is_some() { Harm::None } else { unless_bound(Harm::None) },
        ),
        hashed("leader_url", &task.leader_url, unless_bound(Harm::None)),
        hashed("helper_url", &task.helper_url, unless_bound(Harm::None)),
        hashed("time_precision", &task.time_precision_secs, unless_bound(Harm::Partial)),
        hashed("min_batch_size", &task.min_batch_size, unless_bound(Harm::Partial)),
        (MAX_REPORT_AGE, settings.max_report_age_secs.to_string(), Harm::Partial),
        ("expire_after", settings.expire_after_secs.to_string(), Harm::Partial),
    ]
}

/// Each option's name, and its value in the header if it is set. So a release that lacks an option describes it rightly.
/// The meaning is left out, since neither operator acts on it.
fn options(task: &dap::Task) -> [(&'static str, Option<String>); 6] {
    let TaskOptions { privacy, task_info, task_interval, dialect, batch_size, version_tag: _, meaning: _ } =
        &task.options;
    fn hashed(name: &'static str, value: &Option<impl Serialize>) -> (&'static str, Option<String>) {
        (name, value.as_ref().map(|value| digest(name, value)))
    }
    [
        hashed("privacy", privacy),
        hashed("task_info", task_info),
        hashed("task_interval", task_interval),
        hashed("dialect", dialect),
        hashed("batch_size", batch_size),
        // A job looks the same under DAP-18 and 21, so at a URL that names no draft only this tells them apart.
        hashed("dap_or_version_tag", &(task.draft > dap::Draft::V18).then(|| task.version_tag())),
    ]
}

/// Both operators must compute this alike, whichever release each runs. A new encoding needs a new `name`.
pub(crate) fn digest(name: &str, value: &impl Serialize) -> String {
    let encoded = postcard::to_stdvec(&(name, value)).expect("a task is plain data");
    hex::encode(&blake3::derive_key("splitsum test job, format 1", &encoded)[..8])
}

/// Whether a job's request shows that the Leader holds the task so differently that nothing could come of it.
pub fn is_hopeless(settings: &TaskSettings, request: &HeaderMap) -> bool {
    let comparison =
        request.get(PARAMETERS_HEADER).and_then(|it| compare_description(settings, it.as_bytes()));
    comparison.is_some_and(|comparison| comparison.harm() == Harm::Total)
}

/// The value of the [`TEST_HEADER`]: `name=value` for each parameter.
pub fn describe(settings: &TaskSettings) -> HeaderValue {
    let required = parameters(settings).map(|(name, value, _)| (name, Some(value)));
    let all = required.into_iter().chain(options(&settings.task));
    let pairs = Vec::from_iter(all.filter_map(|(name, value)| Some(format!("{name}={}", value?))));
    pairs.join(", ").try_into().expect("names and digits fit a header")
}

/// The headers of the Helper's reply to a test job: its description of the task, and the task's start and end.
pub fn reply_headers(metadata: &ClusterMetadata, key: TaskKey, token: Option<TokenHash>) -> HeaderMap {
    let mut headers = HeaderMap::new();
    headers.insert(TEST_HEADER, describe(&metadata.tasks[&key].settings));
    for (name, time) in
        [START_HEADER, END_HEADER].into_iter().zip(span(metadata, key, term_of(metadata, key, token)))
    {
        if let Some(Time(secs)) = time {
            headers.insert(name, secs.into());
        }
    }
    headers
}

/// What those headers say, as the answer to an [inquiry](crate::wire::vouching::Inquiry::Task). No proxy can strip part of it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Description {
    /// Its [description](describe), and any remarks.
    pub(crate) parameters: Vec<u8>,
    /// When the task starts at the Helper, and when it ends there.
    pub span: [Option<Time>; 2],
}

impl Description {
    /// The task as it is for a Leader that has this `term`.
    pub(crate) fn of(metadata: &ClusterMetadata, key: TaskKey, term: Term) -> Self {
        let parameters = describe(&metadata.tasks[&key].settings).as_bytes().into();
        Self { parameters, span: span(metadata, key, term) }
    }

    /// Compares the Helper's parameters with `settings`.
    pub(crate) fn compare(&self, settings: &TaskSettings) -> Option<Comparison> {
        compare_description(settings, &self.parameters)
    }
}

/// The last term of a Leader that is known only by its `token`.
pub(crate) fn term_of(metadata: &ClusterMetadata, key: TaskKey, token: Option<TokenHash>) -> Term {
    let owners = metadata.owners(key);
    owners.term(Some(owners.of_token(token)), Time(u64::MAX))
}

/// The first timestamp of which a Leader with this `term` is to take uploads, and the first of which it is not.
fn span(metadata: &ClusterMetadata, key: TaskKey, term: Term) -> [Option<Time>; 2] {
    let task = &metadata.tasks[&key];
    let withdrawn = (task.standing.phase == Phase::Withdrawn).then_some(Time(0));
    let ends = [withdrawn, task.ends_at, task.handshake.asked_end, term.end];
    [task.starts_at.max(term.first_start), ends.into_iter().flatten().min()]
}

/// The span for the task's latest Leader, without the buckets that are lost. Each Leader must hear of any change to it.
fn digested_span(metadata: &ClusterMetadata, key: TaskKey) -> [Option<Time>; 2] {
    let task = &metadata.tasks[&key];
    let edge = metadata.has_moved(key).then(|| metadata.owners(key).list().last().map(|it| it.start()));
    let [start, end] = span(metadata, key, Term { first_start: edge.flatten(), ..Term::default() });
    [start.max(task.handshake.restores.lost.map(|lost| task.settings.task.start_of(lost.end))), end]
}

/// Whether two versions of the metadata have the same [digest](digest_spans). It looks only at the tasks that differ.
pub(crate) fn has_same_spans(one: &ClusterMetadata, other: &ClusterMetadata) -> bool {
    let span_in = |metadata: &ClusterMetadata, key| {
        metadata
            .tasks
            .get(&key)
            .filter(|task| metadata.partners[&task.partner].agreement.is_none())
            .map_or([None; 2], |_| digested_span(metadata, key))
    };
    one.format == other.format
        && one.tasks.differences(&other.tasks).all(|key| span_in(one, key) == span_in(other, key))
}

/// A value that changes with the start or end of any task that has no agreement, and when the cluster is upgraded.
/// Anybody can read it, so it is keyed, and shows no more.
pub fn digest_spans(metadata: &ClusterMetadata) -> HeaderValue {
    let spans = metadata.tasks.without_agreement().map(|(key, _)| (key, digested_span(metadata, key)));
    let spans = Vec::from_iter(spans.filter(|(_, span)| *span != [None; 2]));
    digest(SPANS_HEADER, &(&metadata.identity.secret, metadata.format, spans))
        .try_into()
        .expect("digits fit a header")
}

/// How the Helper's description of a task compares with the Leader's settings.
#[derive(Clone, Debug, Default)]
pub struct Comparison {
    /// The parameters that the Helper holds otherwise, with what each costs.
    pub differing: Vec<(&'static str, Harm)>,
    /// Those that it does not describe, because it runs an earlier release.
    pub undescribed: Vec<&'static str>,
    /// Its `max_report_age`, if it says.
    pub max_report_age_secs: Option<u64>,
}

impl Comparison {
    /// What the worst of the differences costs.
    pub fn harm(&self) -> Harm {
        self.differing.iter().map(|&(_, harm)| harm).max().unwrap_or(Harm::None)
    }
}

/// Compares the description in a Helper's reply, if it has one, with `settings`.
pub fn compare(settings: &TaskSettings, reply: &HeaderMap) -> Option<Comparison> {
    compare_description(settings, reply.get(TEST_HEADER)?.as_bytes())
}

/// Compares the other operator's [description](describe) with `settings`.
pub(crate) fn compare_description(settings: &TaskSettings, description: &[u8]) -> Option<Comparison> {
    let description = str::from_utf8(description).ok()?;
    let theirs = |wanted| {
        description
            .split(',')
            .filter_map(|pair| pair.trim().split_once('='))
            .find(|(name, _)| *name == wanted)
    };
    let max_report_age_secs = theirs(MAX_REPORT_AGE).and_then(|(_, secs)| secs.parse().ok());
    let mut comparison = Comparison { max_report_age_secs, ..Comparison::default() };
    for (name, ours, harm) in parameters(settings) {
        match theirs(name) {
            None => comparison.undescribed.push(name),
            Some((_, theirs)) if theirs != ours => comparison.differing.push((name, harm)),
            Some(_) => {}
        }
    }
    for (name, ours) in options(&settings.task) {
        if theirs(name).map(|(_, theirs)| theirs) != ours.as_deref() {
            comparison.differing.push((name, Harm::Total));
        }
    }
    Some(comparison)
}

/// The Leader's time when it sent a job, if the request says.
pub fn leader_time(request: &HeaderMap) -> Option<Time> {
    request.get(TIME_HEADER)?.to_str().ok()?.parse().ok().map(Time)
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

/// The time in the [`NOT_STARTED_HEADER`], if the reply has one.
pub fn not_started_before(reply: &HeaderMap) -> Option<Time> {
    reply.get(NOT_STARTED_HEADER)?.to_str().ok()?.parse().ok().map(Time)
}

/// How the Helper's time differs from the Leader's, if that is by too much.
pub fn skew(Time(helper): Time, Time(leader): Time) -> Option<String> {
    let skew = helper.abs_diff(leader);
    let side = if helper < leader { "behind" } else { "ahead of" };
    (skew > MAX_SKEW_SECS).then(|| format!("{skew} s {side} ours"))
}
