//! The drafts of DAP, and the table of everything in which they differ.
//!
//! The protocol code never asks which draft it has. It asks [`Draft::rules`] for a named property, such as whether an
//! upload may hold many reports. To add a draft:
//!
//! 1. Add a variant to [`Draft`] and to [`Draft::ALL`]. The match in [`Draft::rules`] then fails to compile until the
//!    draft has a row, and a row must give every property a value.
//! 2. If the draft differs in a way that no property names, add one to [`Rules`], and read it where it matters.
//! 3. If it uses another version of Prio3, add a [`VdafVersion`]. The compiler then lists the places to mend.
//! 4. Stored tasks name their draft, and an older build cannot read a number that it does not know. So let a cluster
//!    take the draft's tasks only from a new format version on.
//! 5. Search for `Draft::V` and `/v18/`, for the few checks and messages outside this crate that name a draft.

use serde::{Deserialize, Serialize};

use crate::{Dialect, ProblemType, Reason};

/// A draft of the Distributed Aggregation Protocol. Files name it by its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub enum Draft {
    /// DAP-09, which Firefox and Janus 0.7 speak.
    V09,
    /// DAP-18, which adds bulk uploads and binds each report to its task's parameters.
    V18,
    /// DAP-21, which has fewer report errors. With batches that are time intervals, 19 and 20 differ from it only in their
    /// [version tags](crate::TaskOptions::version_tag).
    V21,
}

impl Draft {
    /// Every supported draft, oldest first.
    pub const ALL: [Self; 3] = [Self::V09, Self::V18, Self::V21];

    /// This draft's row of the table.
    #[inline]
    pub const fn rules(self) -> &'static Rules {
        match self {
            Self::V09 => &DAP_09,
            Self::V18 => &DAP_18,
            Self::V21 => &DAP_21,
        }
    }

    /// Where a splitsum node serves this draft, below its URL.
    #[inline]
    pub fn path(self) -> &'static str {
        self.rules().path
    }
}

impl Dialect {
    /// The draft that this departs from.
    pub(crate) fn draft(self) -> Draft {
        match self {
            Self::Janus09 => Draft::V18,
        }
    }

    /// This dialect's row of the table.
    #[inline]
    pub(crate) fn rules(self) -> &'static Rules {
        match self {
            Self::Janus09 => &JANUS_09,
        }
    }
}

impl Rules {
    /// The code of `reason` on the wire. A reason that the draft lacks is sent as `report_dropped`.
    pub(crate) fn code_of(&self, reason: Reason) -> u8 {
        let find = |wanted| self.reason_codes.iter().find(|(known, _)| *known == wanted);
        find(reason).or_else(|| find(Reason::ReportDropped)).expect("every draft has report_dropped").1
    }

    /// What the other party hears of `reason`.
    pub fn as_heard(&self, reason: Reason) -> Reason {
        self.reason_of(self.code_of(reason)).expect("the code is from the table")
    }

    /// The reason that `code` stands for, if the draft registers it.
    pub(crate) fn reason_of(&self, code: u8) -> Option<Reason> {
        self.reason_codes.iter().find(|(_, known)| *known == code).map(|&(reason, _)| reason)
    }
}

impl From<Draft> for u8 {
    fn from(draft: Draft) -> u8 {
        draft.rules().number
    }
}

impl TryFrom<u8> for Draft {
    type Error = String;

    fn try_from(number: u8) -> Result<Self, String> {
        Self::ALL.into_iter().find(|&draft| u8::from(draft) == number).ok_or_else(|| {
            let [earlier @ .., last] = Self::ALL.map(|draft| u8::from(draft).to_string());
            format!("the DAP draft must be {} or {last}", earlier.join(", "))
        })
    }
}

/// Everything that differs by draft. The private fields are the layout of messages, which only this crate reads.
#[derive(Debug)]
pub struct Rules {
    /// The version of Prio3.
    pub vdaf: VdafVersion,
    /// Whether HPKE's associated data holds all of a task's parameters, and not only its ID. If so, a report
    /// decrypts only at an aggregator whose copy of the task equals the client's, byte for byte.
    pub binds_configuration: bool,
    /// How reports are uploaded.
    pub uploads: Uploads,
    /// How aggregation jobs, collection jobs and aggregate shares get their URLs.
    pub job_naming: JobNaming,
    /// Whether a request for an aggregator's HPKE keys names the task, in a `task_id` parameter.
    pub key_request_names_task: bool,
    /// Why an aggregator rejects a share that is encrypted to a key which it does not have.
    pub unknown_key_reason: Reason,
    /// The code that each report gets if its job names an unknown verification key. Without one, the job is refused.
    pub unknown_verify_key_code: Option<u8>,
    /// Whether the Leader may ask again for the share of a collected batch, so that a request with another count or
    /// checksum is a `batchMismatch`. Otherwise any request but the very same bytes is a `batchOverlap`.
    pub allows_repeated_batch: bool,

    /// The draft's number, as files hold it.
    number: u8,
    /// See [`Draft::path`].
    path: &'static str,
    /// The string that separates this draft's cryptography from that of other drafts, unless a task names another.
    pub(crate) version_tag: &'static [u8],
    /// Whether times are counted in the task's time precision, instead of in seconds.
    pub(crate) counts_time_in_buckets: bool,
    /// Whether a report's metadata ends in a list of public extensions.
    pub(crate) has_public_extensions: bool,
    /// Whether the requests that create aggregation and collection jobs hold a list of extensions.
    pub(crate) has_job_extensions: bool,
    /// Whether an aggregation job starts with the ID of a verification key.
    pub(crate) has_verify_key_id: bool,
    /// Whether an aggregation job and a collection's result each name the batch mode, in a `PartialBatchSelector`.
    pub(crate) has_partial_batch_selector: bool,
    /// Whether the lists of an aggregation job's reports and answers have a length before them. Otherwise they run
    /// to the end of the body.
    pub(crate) has_list_lengths: bool,
    /// Whether an empty ping-pong message is well formed.
    pub(crate) allows_empty_message: bool,
    /// Whether the interval in a query or a batch selector has a length before it.
    pub(crate) has_selector_length: bool,
    /// Whether the request for an aggregate share, and the share's associated data, hold the collector's whole
    /// request. The batch may then be narrower than what the collector asked for.
    pub(crate) shares_bind_request: bool,
    /// The error for an aggregation parameter that is not empty.
    pub(crate) bad_aggregation_parameter: ProblemType,
    /// The problem types that the draft registers beyond [`ProblemType::COMMON`].
    pub(crate) own_problem_types: &'static [ProblemType],
    /// The report errors that the draft registers, with their codes. Of two with one reason or one code, the first counts.
    reason_codes: &'static [(Reason, u8)],
    /// The `Content-Type` of each message.
    pub(crate) media_types: MediaTypes,
}

/// A draft of the VDAF specification, which defines Prio3.
///
/// It has no `==`, so that code must match on it, and a new version cannot pass for an old one.
#[derive(Clone, Copy, Debug)]
pub enum VdafVersion {
    /// VDAF-08, as in version 0.16 of the `prio` crate.
    V08,
    /// VDAF-18, as in version 0.18 of the `prio` crate. Drafts 19 to 22 are the same on the wire.
    V18,
}

/// How a client uploads reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Uploads {
    /// A PUT holds exactly one report. A refusal of the report is a problem document.
    Single,
    /// A POST holds any number of reports. The reply is a success that lists the refused ones.
    Bulk,
}

/// Who names a job, and so how it is created and polled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobNaming {
    /// The requester draws an ID, and PUTs the job there. A collection job is polled with POST, which gets 202 while
    /// the job waits and 204 once it is deleted. The Helper answers at once, and its aggregate shares have no URL.
    ByRequester,
    /// The requester POSTs the job, so equal bodies are one job, and the server names it in `Location`. Any job or
    /// aggregate share may be answered with an empty body, and is then polled with GET.
    ByServer,
}

/// One draft's name for each [`crate::Media`] that differs by draft.
#[derive(Debug)]
pub(crate) struct MediaTypes {
    pub hpke_config_list: &'static str,
    pub upload: &'static str,
    pub job_request: &'static str,
    pub job_response: &'static str,
    pub collection_request: &'static str,
    pub collection: &'static str,
    pub share_request: &'static str,
    pub share: &'static str,
}

const DAP_09: Rules = Rules {
    vdaf: VdafVersion::V08,
    binds_configuration: false,
    uploads: Uploads::Single,
    job_naming: JobNaming::ByRequester,
    key_request_names_task: true,
    unknown_key_reason: Reason::HpkeUnknownConfigId,
    unknown_verify_key_code: None,
    allows_repeated_batch: true,
    number: 9,
    path: "v09/",
    version_tag: b"dap-09",
    counts_time_in_buckets: false,
    has_public_extensions: false,
    has_job_extensions: false,
    has_verify_key_id: false,
    has_partial_batch_selector: true,
    has_list_lengths: true,
    allows_empty_message: true,
    has_selector_length: false,
    shares_bind_request: false,
    bad_aggregation_parameter: ProblemType::InvalidMessage,
    own_problem_types: &[
        ProblemType::OutdatedConfig,
        ProblemType::ReportRejected,
        ProblemType::ReportTooEarly,
        ProblemType::UnauthorizedRequest,
    ],
    reason_codes: &[
        (Reason::BatchCollected, 0),
        (Reason::ReportReplayed, 1),
        (Reason::ReportDropped, 2),
        (Reason::HpkeUnknownConfigId, 3),
        (Reason::HpkeDecryptError, 4),
        (Reason::VdafVerifyError, 5),
        (Reason::BatchSaturated, 6),
        (Reason::TaskExpired, 7),
        (Reason::InvalidMessage, 8),
        (Reason::ReportTooEarly, 9),
    ],
    media_types: MediaTypes {
        hpke_config_list: "application/dap-hpke-config-list",
        upload: "application/dap-report",
        job_request: "application/dap-aggregation-job-init-req",
        job_response: "application/dap-aggregation-job-resp",
        collection_request: "application/dap-collect-req",
        collection: "application/dap-collection",
        share_request: "application/dap-aggregate-share-req",
        share: "application/dap-aggregate-share",
    },
};

const DAP_18: Rules = Rules {
    vdaf: VdafVersion::V18,
    binds_configuration: true,
    uploads: Uploads::Bulk,
    job_naming: JobNaming::ByServer,
    key_request_names_task: false,
    unknown_key_reason: Reason::HpkeDecryptError,
    unknown_verify_key_code: None,
    allows_repeated_batch: false,
    number: 18,
    path: "v18/",
    version_tag: b"dap-18",
    counts_time_in_buckets: true,
    has_public_extensions: true,
    has_job_extensions: true,
    has_verify_key_id: true,
    has_partial_batch_selector: false,
    has_list_lengths: false,
    allows_empty_message: false,
    has_selector_length: true,
    shares_bind_request: true,
    bad_aggregation_parameter: ProblemType::InvalidAggregationParameter,
    own_problem_types: &[
        ProblemType::InvalidAggregationParameter,
        ProblemType::UnsupportedExtension,
        ProblemType::InvalidExtension,
        ProblemType::InvalidTask,
    ],
    reason_codes: &[
        (Reason::BatchCollected, 1),
        (Reason::ReportReplayed, 2),
        (Reason::ReportDropped, 3),
        (Reason::HpkeUnknownConfigId, 4),
        (Reason::HpkeDecryptError, 5),
        (Reason::VdafVerifyError, 6),
        (Reason::TaskExpired, 7),
        (Reason::InvalidMessage, 8),
        (Reason::ReportTooEarly, 9),
        (Reason::TaskNotStarted, 10),
        (Reason::OutdatedConfig, 11),
    ],
    media_types: MediaTypes {
        hpke_config_list: "application/ppm-dap;message=hpke-config-list",
        upload: "application/ppm-dap;message=upload-req",
        job_request: "application/ppm-dap;message=aggregation-job-init-req",
        job_response: "application/ppm-dap;message=aggregation-job-resp",
        collection_request: "application/ppm-dap;message=collection-job-req",
        collection: "application/ppm-dap;message=collection-job-resp",
        share_request: "application/ppm-dap;message=aggregate-share-req",
        share: "application/ppm-dap;message=aggregate-share",
    },
};

const DAP_21: Rules = Rules {
    unknown_key_reason: Reason::HpkeUnknownConfigId,
    unknown_verify_key_code: Some(9),
    number: 21,
    path: "v21/",
    version_tag: b"dap-21",
    reason_codes: &[
        (Reason::BatchCollected, 1),
        (Reason::ReportReplayed, 2),
        (Reason::ReportDropped, 3),
        (Reason::HpkeUnknownConfigId, 4),
        (Reason::OutdatedConfig, 4),
        (Reason::HpkeDecryptError, 5),
        (Reason::VdafVerifyError, 6),
        (Reason::InvalidMessage, 7),
        (Reason::ReportTooEarly, 8),
        // `unsupported_extension`, which another Leader may say of an upload.
        (Reason::InvalidMessage, 10),
    ],
    ..DAP_18
};

/// It differs only in what this crate reads through [`crate::Task::rules`]. A body cannot show the dialect, since the four
/// bytes of a list's length are otherwise the start of a report's ID, which a client picks.
const JANUS_09: Rules = Rules {
    has_list_lengths: true,
    reason_codes: &[
        (Reason::BatchCollected, 1),
        (Reason::ReportReplayed, 2),
        (Reason::ReportDropped, 3),
        (Reason::HpkeUnknownConfigId, 4),
        (Reason::HpkeDecryptError, 5),
        (Reason::VdafVerifyError, 6),
        (Reason::TaskExpired, 7),
        (Reason::InvalidMessage, 8),
        (Reason::ReportTooEarly, 9),
        (Reason::TaskNotStarted, 10),
        // Janus's client cannot decode 11, and its Leader sends this.
        (Reason::OutdatedConfig, 4),
    ],
    ..DAP_18
};
