//! Why a batch has no result yet.

use http::HeaderMap;

/// What a waiting collection job waits for. DAP has no way to say this, so a splitsum Leader adds a header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// The interval has not ended.
    Open,
    /// It has ended, and would be below the minimum size even if every report that the Leader holds were valid.
    Short,
    /// It has ended, and may have enough reports once the operators have verified them.
    Filling,
    /// It has enough reports and takes no more. Its result will follow.
    Closed,
}

impl Stage {
    /// The header that names the stage.
    pub const HEADER: &str = "splitsum-stage";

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

/// How an interval stands, in the words of a splitsum Leader. Asking for this closes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Preview {
    /// What a collection job for the interval would wait for.
    pub stage: Stage,
    /// How many reports the Leader holds, verified or not. It says so only at the stage [`Stage::Filling`].
    pub reports: Option<u64>,
}

impl Preview {
    /// The resource of a task that answers with a preview.
    pub const RESOURCE: &str = "collection_preview";
    /// The header that gives the number of reports.
    pub const REPORTS_HEADER: &str = "splitsum-reports";

    /// The preview in a reply's headers, if there is one.
    pub fn of(headers: &HeaderMap) -> Option<Self> {
        let reports = headers.get(Self::REPORTS_HEADER).and_then(|count| count.to_str().ok()?.parse().ok());
        Some(Self { stage: Stage::of(headers)?, reports })
    }
}
