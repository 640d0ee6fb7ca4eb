//! Why a batch has no result yet.

use http::HeaderMap;

/// What a waiting collection job waits for. DAP has no way to say this, so a splitsum Leader adds a header.
///
/// A stage depends on whether reports are pending, but never on how many. Otherwise a collector could add uploads that
/// will be rejected until the stage changed, and so count the reports of a short batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// The interval has not ended.
    Open,
    /// It has ended, is below the minimum size, and no report that was acknowledged before this poll waits to be verified.
    Short,
    /// It has ended, and some of its reports wait to be verified, or late ones are still arriving.
    Filling,
    /// It has enough reports and takes no more. Its result will follow. With a refusal, this says that the refusal
    /// is not final.
    Closed,
}

impl Stage {
    /// The header that names the stage.
    pub const HEADER: &str = "splitsum-stage";

    /// With [`Self::Short`], the header that gives a later end, in Unix seconds, at which the interval would still be short.
    pub const SHORT_UNTIL_HEADER: &str = "splitsum-short-until";

    /// The stage's word in that header.
    pub fn name(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Short => "short",
            Self::Filling => "filling",
            Self::Closed => "closed",
        }
    }

    /// The stage that a reply names, if it names one that this library knows.
    pub fn of(headers: &HeaderMap) -> Option<Self> {
        let name = headers.get(Self::HEADER)?;
        [Self::Open, Self::Short, Self::Filling, Self::Closed].into_iter().find(|stage| name == stage.name())
    }
}
