//! Problem documents (RFC 9457), with which a whole request is refused.

use serde::{Deserialize, Deserializer, Serialize, de::IgnoredAny};

use crate::{Draft, Malformed, Obstacle, ProblemType, TaskId};

/// How the URI of each type that DAP registers begins.
const NAMESPACE: &str = "urn:ietf:params:ppm:dap:error:";

/// The JSON body of a refusal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Problem {
    /// The kind of problem: one of DAP's URNs, or `about:blank`.
    #[serde(rename = "type", deserialize_with = "or_default")]
    pub uri: String,
    /// A short name for that kind.
    #[serde(deserialize_with = "or_default")]
    pub title: String,
    /// The HTTP status of the reply.
    #[serde(deserialize_with = "or_default")]
    pub status: u16,
    /// What went wrong with this request, for a person to read.
    #[serde(deserialize_with = "or_default")]
    pub detail: String,
    /// The task that the request named, if the server knows it.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "or_default")]
    pub taskid: Option<TaskId>,
    /// Why a batch is refused for good. Only a splitsum Leader says this.
    #[serde(rename = "splitsum_obstacle", skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "or_default")]
    pub obstacle: Option<Box<Obstacle>>,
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
    /// The `Content-Type` of a problem document, under every draft.
    pub const MEDIA_TYPE: &str = "application/problem+json";

    /// A 400 with a registered type. A draft's namespace holds only its own types, so others are left blank.
    pub fn new(draft: Draft, kind: ProblemType, detail: impl Into<String>) -> Self {
        if ProblemType::COMMON.contains(&kind) || draft.rules().own_problem_types.contains(&kind) {
            Self::registered(kind, detail)
        } else {
            Self::plain(400, detail)
        }
    }

    fn registered(kind: ProblemType, detail: impl Into<String>) -> Self {
        let token = kind.token();
        Self { uri: format!("{NAMESPACE}{token}"), title: token.into(), ..Self::plain(400, detail) }
    }

    /// A problem that means no more than its HTTP status.
    pub fn plain(status: u16, detail: impl Into<String>) -> Self {
        let title = format!("HTTP {status}");
        Self { uri: "about:blank".into(), title, status, detail: detail.into(), ..Self::default() }
    }

    /// The same problem under another HTTP status.
    pub fn with_status(self, status: u16) -> Self {
        let title = if self.is_dap() { self.title } else { format!("HTTP {status}") };
        Self { status, title, ..self }
    }

    /// Whether the document has this registered type.
    pub fn is(&self, kind: ProblemType) -> bool {
        self.uri.strip_prefix(NAMESPACE) == Some(kind.token())
    }

    /// Whether its type is one of DAP's, so that it comes from an aggregator and not from a proxy.
    pub fn is_dap(&self) -> bool {
        self.uri.starts_with(NAMESPACE)
    }
}

impl From<Malformed> for Problem {
    fn from(fault: Malformed) -> Self {
        Self::registered(ProblemType::InvalidMessage, fault.0)
    }
}

impl std::fmt::Display for Problem {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        // A peer wrote these, so control characters are escaped.
        let kind = self.uri.strip_prefix(NAMESPACE).unwrap_or(&self.title);
        // Janus puts its words in the title.
        let words = if self.detail.is_empty() && self.title != kind { &self.title } else { &self.detail };
        write!(f, "{}: {}", kind.escape_debug(), words.replace(char::is_control, " "))
    }
}

impl std::error::Error for Problem {}
