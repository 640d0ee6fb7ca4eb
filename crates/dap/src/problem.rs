//! Problem documents (RFC 9457), with which a whole request is refused.

use serde::{Deserialize, Deserializer, Serialize, de::IgnoredAny};

use crate::{Draft, Malformed, TaskId};

const NAMESPACE: &str = "urn:ietf:params:ppm:dap:error:";

/// The errors that the drafts register.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProblemType {
    InvalidMessage,
    UnrecognizedTask,
    UnrecognizedAggregationJob,
    BatchInvalid,
    InvalidBatchSize,
    BatchMismatch,
    StepMismatch,
    BatchOverlap,
    OutdatedConfig,
    ReportRejected,
    ReportTooEarly,
    UnauthorizedRequest,
    InvalidAggregationParameter,
    UnsupportedExtension,
    InvalidExtension,
}

impl ProblemType {
    /// The token, and the only draft that registers it if not both do.
    fn row(self) -> (&'static str, Option<Draft>) {
        match self {
            Self::InvalidMessage => ("invalidMessage", None),
            Self::UnrecognizedTask => ("unrecognizedTask", None),
            Self::UnrecognizedAggregationJob => ("unrecognizedAggregationJob", None),
            Self::BatchInvalid => ("batchInvalid", None),
            Self::InvalidBatchSize => ("invalidBatchSize", None),
            Self::BatchMismatch => ("batchMismatch", None),
            Self::StepMismatch => ("stepMismatch", None),
            Self::BatchOverlap => ("batchOverlap", None),
            Self::OutdatedConfig => ("outdatedConfig", Some(Draft::V09)),
            Self::ReportRejected => ("reportRejected", Some(Draft::V09)),
            Self::ReportTooEarly => ("reportTooEarly", Some(Draft::V09)),
            Self::UnauthorizedRequest => ("unauthorizedRequest", Some(Draft::V09)),
            Self::InvalidAggregationParameter => ("invalidAggregationParameter", Some(Draft::V18)),
            Self::UnsupportedExtension => ("unsupportedExtension", Some(Draft::V18)),
            Self::InvalidExtension => ("invalidExtension", Some(Draft::V18)),
        }
    }
}

/// A problem document.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Problem {
    #[serde(rename = "type", deserialize_with = "or_default")]
    pub uri: String,
    #[serde(deserialize_with = "or_default")]
    pub title: String,
    #[serde(deserialize_with = "or_default")]
    pub status: u16,
    #[serde(deserialize_with = "or_default")]
    pub detail: String,
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "or_default")]
    pub taskid: Option<TaskId>,
}

/// A member of the wrong type is ignored, and the rest of the document still counts (RFC 9457, section 3.1).
fn or_default<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(from: D) -> Result<T, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Member<T> {
        Usable(T),
        Other(IgnoredAny),
    }
    Ok(match Member::deserialize(from)? {
        Member::Usable(value) => value,
        Member::Other(_) => T::default(),
    })
}

impl Problem {
    /// A 400 with a registered type. A draft's namespace holds only its own types, so others are left blank.
    pub fn new(draft: Draft, kind: ProblemType, detail: impl Into<String>) -> Self {
        let (token, only) = kind.row();
        match only {
            Some(only) if only != draft => Self::plain(400, detail),
            _ => Self { uri: format!("{NAMESPACE}{token}"), title: token.into(), ..Self::plain(400, detail) },
        }
    }

    /// A problem that means no more than its HTTP status.
    pub fn plain(status: u16, detail: impl Into<String>) -> Self {
        let title = format!("HTTP {status}");
        Self { uri: "about:blank".into(), title, status, detail: detail.into(), taskid: None }
    }

    pub fn with_status(self, status: u16) -> Self {
        let title = if self.uri.starts_with(NAMESPACE) { self.title } else { format!("HTTP {status}") };
        Self { status, title, ..self }
    }

    pub fn is(&self, kind: ProblemType) -> bool {
        self.uri.strip_prefix(NAMESPACE) == Some(kind.row().0)
    }
}

impl From<Malformed> for Problem {
    fn from(fault: Malformed) -> Self {
        Self::new(Draft::V18, ProblemType::InvalidMessage, fault.0)
    }
}

impl std::fmt::Display for Problem {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        // A peer wrote these, so control characters are escaped.
        let kind = self.uri.strip_prefix(NAMESPACE).unwrap_or(&self.title);
        write!(f, "{}: {}", kind.escape_debug(), self.detail.replace(char::is_control, " "))
    }
}

impl std::error::Error for Problem {}
