//! A hook that sees everything a fleet sends and gets back, as plain data that can pass between its processes.

use std::time::{Duration, Instant};

use client::{Error, Measurement, upload::Reply};
use dap::{Bucket, ProblemType, Reason, ReportId};
use serde::{Deserialize, Serialize};

use super::{Content, Delays, child, make::Report};

/// Is told of each report and request, in order. It is called on the fleet's threads, so it must be quick.
pub trait Observer: Send + Sync {
    /// Takes in one event.
    fn see(&self, seen: Seen);
}

/// One event in a fleet. Tasks and nodes are given as positions in the plan.
#[derive(Debug, Serialize, Deserialize)]
pub enum Seen {
    /// A fresh report is about to have its first try.
    Report {
        /// Its task.
        task: usize,
        /// The time bucket of its timestamp.
        bucket: Bucket,
    },
    /// One try has ended.
    Request(Request),
    /// A fresh report has had its last try. Repeats come later, and only as requests.
    Outcome {
        /// Its task.
        task: usize,
        /// The time bucket of its timestamp.
        bucket: Bucket,
    },
}

/// One try of one request, as an observer sees it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Request {
    /// The task of its reports.
    pub task: usize,
    /// The Leader node that was asked.
    pub node: usize,
    /// Whether these reports had been sent before.
    pub kind: TryKind,
    /// When the schedule wanted the first try sent.
    #[serde(with = "child::instant")]
    pub scheduled: Instant,
    /// From `scheduled` until this try began.
    pub waited: Duration,
    /// From when this try began until it ended.
    pub took: Duration,
    /// The HTTP status, if there was a response.
    pub status: Option<u16>,
    /// Whether a refusal said when to try again.
    pub has_retry_after: bool,
    /// The reports in the request, each with its answer.
    pub reports: Vec<Sent>,
}

/// Why a request was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TryKind {
    /// Its reports are new.
    First,
    /// Sent again, because no try has had a final answer.
    Resend,
    /// Sent again after it was accepted.
    Repeat,
}

/// One report in one request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sent {
    /// The first half of the report's ID, which is enough to tell reports apart.
    pub id: [u8; 8],
    /// The time bucket of its timestamp.
    pub bucket: Bucket,
    /// What it should add to the totals.
    pub value: Value,
    /// What this request did with it.
    pub answer: Answer,
}

/// What a report should do to its batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value {
    /// What the report adds to the totals, by position, without the zeros.
    Valid(Vec<(u32, u64)>),
    /// The report is forged, and must be rejected for this reason.
    Invalid(Reason),
}

/// What a client learned about one report from one try.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// It is stored durably.
    Accepted,
    /// Refused, because its batch is closed.
    Closed,
    /// Refused for good, for the other cause given.
    Refused(String),
    /// It certainly stored nothing, and may be sent again.
    NotTaken,
    /// It may or may not have been stored.
    Unknown,
}

/// One try of one request.
#[derive(Debug)]
pub(super) struct Attempt<'a> {
    /// The task's position in the plan.
    pub task: usize,
    /// The reports in the request.
    pub reports: &'a [Report],
    /// The position in the plan of the Leader node that was asked.
    pub node: usize,
    /// Zero for the first try.
    pub number: u32,
    /// Whether these reports were accepted before, and are being repeated on purpose.
    pub is_repeat: bool,
    /// When the schedule wanted the first try sent.
    pub scheduled: Instant,
    /// No byte of this try was sent earlier. It may still have waited for a connection.
    pub began: Instant,
    /// When the response had arrived, or the try had failed.
    pub ended: Instant,
    /// What part of this try's time was not the node's doing.
    pub delays: Delays,
    /// The HTTP status, if there was a response.
    pub status: Option<u16>,
    /// The reports that the Leader refused, or the error of the whole request.
    pub reply: &'a Reply,
}

impl Request {
    pub(super) fn of(attempt: &Attempt<'_>) -> Self {
        let sent = |report: &Report| {
            let outcome = match attempt.reply {
                Ok(refused) => refused.get(&report.sealed.id).map(|&reason| Error::Rejected(reason)),
                Err(error) => Some(error.clone()),
            };
            Sent::new(report.sealed.id, report.bucket, &report.content, outcome.as_ref())
        };
        Self {
            task: attempt.task,
            node: attempt.node,
            kind: match (attempt.is_repeat, attempt.number) {
                (true, _) => TryKind::Repeat,
                (false, 0) => TryKind::First,
                (false, _) => TryKind::Resend,
            },
            scheduled: attempt.scheduled,
            waited: attempt.began - attempt.scheduled,
            took: attempt.ended - attempt.began,
            status: attempt.status,
            has_retry_after: attempt.reply.as_ref().is_err_and(|error| error.retry_after().is_some()),
            reports: attempt.reports.iter().map(sent).collect(),
        }
    }
}

impl Sent {
    /// Describes a report and its answer. No `error` means that it was accepted.
    pub fn new(id: ReportId, bucket: Bucket, content: &Content, error: Option<&Error>) -> Self {
        let answer = match error {
            None => Answer::Accepted,
            Some(Error::Rejected(Reason::BatchCollected)) => Answer::Closed,
            Some(Error::Refused(problem)) if problem.is(ProblemType::ReportRejected) => Answer::Closed,
            Some(Error::Retry { .. }) => Answer::NotTaken,
            Some(Error::Unknown { .. }) => Answer::Unknown,
            Some(other) => Answer::Refused(other.to_string()),
        };
        let value = match content {
            Content::Valid(measurement) => Value::Valid(addends(measurement)),
            Content::Forged(forgery) => Value::Invalid(forgery.reason()),
        };
        Self { id: *id.0.first_chunk().expect("an ID has 16 bytes"), bucket, value, answer }
    }
}

fn addends(measurement: &Measurement) -> Vec<(u32, u64)> {
    let values = match measurement {
        Measurement::Histogram(position) => return vec![(*position as u32, 1)],
        Measurement::Ping(_) => unreachable!("`Content::valid` spells a ping out"),
        Measurement::Count(flag) => vec![u64::from(*flag)],
        Measurement::Sum(value) => vec![*value],
        Measurement::SumVec(values) => values.clone(),
        Measurement::Multihot(flags) => flags.iter().map(|&flag| flag.into()).collect(),
    };
    (0..).zip(values).filter(|&(_, value)| value > 0).collect()
}
