//! What went wrong, sorted by what the caller should do next.

use std::time::Duration;

use bytes::Bytes;
use dap::{Draft, Media, Problem, ProblemType, Reason};
use http::{Response, StatusCode, header::CONTENT_TYPE};
use transport::{oblivious::KEY_PROBLEM, retry_after};

use crate::SealedReport;

/// The type of the problem, with status 500, by which Janus says that it will never finish a collection job.
pub(crate) const JOB_ABANDONED: &str =
    "https://docs.divviup.org/references/janus-errors#collection-job-abandoned";
/// The type of the problem by which Janus 0.9 refuses to make a job, as for an interval that has expired.
pub(crate) const JOB_REJECTED: &str =
    "https://docs.divviup.org/references/janus-errors#collection-job-request-rejected";
/// How the cause of an unknown outcome begins if no later try can settle it.
const NO_LONGER_TAKEN: &str = "no longer taken, but ";
/// How it begins if the report can still be sent under a new key.
const KEY_OUTDATED: &str = "its key is outdated, but ";

/// A failed upload or collection. The variant says whether it is safe, and of any use, to try again.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The server refused the request, and stored nothing. Sending it again does not help.
    #[error("refused: {0}")]
    Refused(Box<Problem>),
    /// A DAP-18 Leader refused this report, whatever became of the others in the request.
    #[error("refused: {reason}{}", meaning(*.0), reason = .0)]
    Rejected(Reason),
    /// The request took no effect, and may succeed later.
    #[error("try again later: {cause}")]
    Retry {
        /// What went wrong, for a person to read.
        cause: String,
        /// The wait that the server asked for, in `Retry-After`.
        after: Option<Duration>,
    },
    /// The request may have taken effect. The same bytes can be sent again safely, but a new report of
    /// the same measurement may count twice. A 503 belongs here, and so does a proxy's page. If the Leader has since
    /// refused the report for good, the error is not [transient](Error::is_transient), and sending it again settles nothing.
    #[error("outcome unknown: {cause}")]
    Unknown {
        /// What went wrong, for a person to read.
        cause: String,
        /// The wait that the server asked for, in `Retry-After`.
        after: Option<Duration>,
        /// If this is an upload's outcome, the report to give to [`Client::send`](crate::Client::send).
        report: Option<SealedReport>,
    },
    /// The task, measurement, credential or address cannot work. Nothing was sent.
    #[error("{0}")]
    Input(String),
    /// The server's reply breaks the protocol.
    #[error("bad reply: {0}")]
    Reply(String),
}

impl Error {
    /// An [`Error::Unknown`] with only a cause.
    pub fn unknown(cause: impl Into<String>) -> Self {
        Self::Unknown { cause: cause.into(), after: None, report: None }
    }

    /// Whether the same request may succeed later.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Unknown { cause, .. } => !cause.starts_with(NO_LONGER_TAKEN),
            other => matches!(other, Self::Retry { .. }),
        }
    }

    /// The wait that the server asked for.
    pub fn retry_after(&self) -> Option<Duration> {
        match self {
            Self::Retry { after, .. } | Self::Unknown { after, .. } => *after,
            _ => None,
        }
    }

    /// Whether the report was encrypted to a key that the Leader no longer has.
    pub fn is_outdated_config(&self) -> bool {
        match self {
            Self::Refused(problem) => problem.is(ProblemType::OutdatedConfig),
            // Janus gives the second.
            other => matches!(other, Self::Rejected(Reason::OutdatedConfig | Reason::HpkeUnknownConfigId)),
        }
    }

    /// Whether the report's key is outdated, even if an earlier try may have been stored. Make the report again under the
    /// same ID and time, since only one of those counts.
    pub fn needs_new_key(&self) -> bool {
        match self {
            Self::Unknown { cause, .. } => cause.starts_with(KEY_OUTDATED),
            other => other.is_outdated_config(),
        }
    }

    /// Whether the report's time is ahead of the Leader's clock, so that the same report may be taken later.
    pub fn is_too_early(&self) -> bool {
        match self {
            Self::Refused(problem) => problem.is(ProblemType::ReportTooEarly),
            other => matches!(other, Self::Rejected(Reason::ReportTooEarly)),
        }
    }

    /// Whether this refusal says nothing of the report, and an operator can end it: a restored Leader is given the task again,
    /// or a proxy stops limiting requests' sizes or changing their headers.
    pub(crate) fn can_be_mended(&self) -> bool {
        let statuses = [StatusCode::PAYLOAD_TOO_LARGE, StatusCode::UNSUPPORTED_MEDIA_TYPE].map(u16::from);
        matches!(self, Self::Refused(it) if it.is(ProblemType::UnrecognizedTask) || statuses.contains(&it.status))
    }

    /// Whether Janus will make no job for the interval, as when that has expired.
    pub fn is_rejected_job(&self) -> bool {
        matches!(self, Self::Refused(problem) if problem.uri == JOB_REJECTED)
    }

    /// Whether the Leader has given up a collection job. A new job for the same interval may succeed.
    pub fn is_abandoned_job(&self) -> bool {
        matches!(self, Self::Refused(problem) if problem.uri == JOB_ABANDONED)
    }

    /// The outcome of a report that ended in this error, but may have been stored before, for the reason `why`.
    /// A refusal stays final, unless a new key or a wait may help.
    pub(crate) fn in_doubt(self, why: &str) -> Self {
        let start = match &self {
            Self::Unknown { .. } => return self,
            Self::Refused(problem) if problem.uri == KEY_PROBLEM => "",
            _ if self.can_be_mended() || self.is_too_early() => "",
            _ if self.is_outdated_config() => KEY_OUTDATED,
            Self::Refused(_) | Self::Rejected(_) => NO_LONGER_TAKEN,
            _ => "",
        };
        Self::Unknown { cause: format!("{start}{why}: {self}"), after: self.retry_after(), report: None }
    }

    /// Puts `context`, such as the operator that failed, before the cause.
    pub(crate) fn context(mut self, context: impl std::fmt::Display) -> Self {
        let cause = match &mut self {
            Self::Rejected(_) => return self,
            Self::Refused(problem) => &mut problem.detail,
            Self::Retry { cause, .. }
            | Self::Unknown { cause, .. }
            | Self::Input(cause)
            | Self::Reply(cause) => cause,
        };
        *cause = format!("{context}: {cause}");
        self
    }

    /// A successful reply that is not the `expected` one of DAP's, such as a captive portal's or a proxy's notice.
    pub(crate) fn page(expected: &str) -> Self {
        Self::unknown(format!("a page has come in place of {expected}"))
    }

    pub(crate) fn input(cause: impl ToString) -> Self {
        Self::Input(cause.to_string())
    }

    pub(crate) fn reply(cause: impl ToString) -> Self {
        Self::Reply(cause.to_string())
    }
}

/// What follows DAP's name for a reason, if that does not explain itself.
fn meaning(reason: Reason) -> &'static str {
    match reason {
        Reason::ReportDropped => {
            ": the report's time is older than the task's max_report_age allows or is before the task's start, \
             or the task has ended, or a restore has lost the report's bucket"
        }
        Reason::ReportTooEarly => ": the report's time is too far ahead of the Leader's clock",
        Reason::BatchCollected => ": the report's batch is closed",
        Reason::TaskExpired => ": the task has ended",
        _ => "",
    }
}

impl From<crate::http::Error> for Error {
    fn from(error: crate::http::Error) -> Self {
        let cause = error.to_string();
        match error {
            // Waiting brings no other password, and a directory may lock the account.
            _ if error.is_refused_by_proxy() => Self::Input(cause),
            crate::http::Error::Connect(_) | crate::http::Error::Withheld(_) => {
                Self::Retry { cause, after: None }
            }
            _ if error.may_have_arrived() => Self::unknown(cause),
            _ => Self::Input(cause),
        }
    }
}

/// A request that failed, before it is decided whether a DAP server refused it or something stood in the way.
#[derive(Clone)]
pub(crate) struct Failure {
    pub error: Error,
    /// The reply was a DAP server's. Gateways write problem documents (RFC 9457) too, but theirs have neither one of
    /// DAP's types nor a task's ID.
    pub is_dap: bool,
    /// The reply had no body.
    pub is_bare: bool,
    /// No connection was made, or the reply was 429 or 503, so a smaller request would have failed too.
    pub is_unavailable: bool,
    /// No connection was made, or the request ended before its body had left.
    pub is_unsent: bool,
}

impl Failure {
    /// Whether the server, or whatever answered in its place, refused the request with this status.
    pub(crate) fn is(&self, status: StatusCode) -> bool {
        matches!(&self.error, Error::Refused(problem) if problem.status == status.as_u16())
    }

    /// Whether the request surely changed nothing at the server.
    pub(crate) fn took_no_effect(&self) -> bool {
        match self.error {
            Error::Retry { .. } | Error::Input(_) => true,
            Error::Refused(_) => self.is_dap || self.is(StatusCode::UNAUTHORIZED),
            _ => false,
        }
    }

    /// The outcome of an upload that failed like this. A proxy that has passed a request on can answer with any status,
    /// as when its error page is missing, or it tries a second server, which limits its rate or a request's size.
    pub(crate) fn of_upload(self) -> Error {
        let may_be_stored = !self.is_unsent;
        match self.into() {
            Error::Retry { cause, after } if may_be_stored => Error::Unknown { cause, after, report: None },
            error => error,
        }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self { error, is_dap: false, is_bare: false, is_unavailable: false, is_unsent: false }
    }
}

/// Only a DAP server can refuse for good. Any other reply is an outage, so that no report is dropped for it.
impl From<Failure> for Error {
    fn from(Failure { error, is_dap, .. }: Failure) -> Self {
        match &error {
            Self::Refused(problem) if !is_dap => {
                Self::Retry { cause: format!("the reply is not a DAP server's: {problem}"), after: None }
            }
            _ => error,
        }
    }
}

/// Passes a 2xx response through, and turns any other into a failure.
pub(crate) fn check_status(response: &Response<Bytes>) -> Result<(), Failure> {
    let status = response.status();
    if status.is_success() {
        return Ok(());
    }
    let document = serde_json::from_slice::<Problem>(response.body()).ok();
    let is_dap = document.as_ref().is_some_and(|problem| {
        problem.is_dap() || problem.taskid.is_some() || [KEY_PROBLEM, JOB_ABANDONED].contains(&&*problem.uri)
    });
    let problem = document
        .unwrap_or_else(|| Problem::plain(status.as_u16(), status.canonical_reason().unwrap_or_default()))
        .with_status(status.as_u16());
    let after = retry_after(response.headers());
    let error = match status {
        StatusCode::REQUEST_TIMEOUT | StatusCode::TOO_MANY_REQUESTS => {
            Error::Retry { cause: problem.to_string(), after }
        }
        _ if status.is_server_error() && problem.uri != JOB_ABANDONED => {
            Error::Unknown { cause: problem.to_string(), after, report: None }
        }
        _ => Error::Refused(Box::new(problem)),
    };
    let is_unavailable = matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE);
    Err(Failure { error, is_dap, is_bare: response.body().is_empty(), is_unavailable, is_unsent: false })
}

/// Whether a reply says that it holds this message of DAP's. It is `None` if the reply names no media type.
pub(crate) fn is_labelled(response: &Response<Bytes>, draft: Draft, media: Media) -> Option<bool> {
    response.headers().get(CONTENT_TYPE).map(|name| media.matches(draft, name.as_bytes()))
}
