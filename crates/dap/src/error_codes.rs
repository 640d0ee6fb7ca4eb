//! The errors that the drafts register: a [`Reason`] rejects one report, and a [`ProblemType`] refuses a request.
//!
//! Which draft has which of them, and under what code, is in the table of drafts.

use serde::{Deserialize, Serialize};

/// Why one report was rejected. Files and the ledger use DAP-18's names under both drafts.
///
/// Stored data numbers these by position, so new reasons go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// The report's batch is closed.
    BatchCollected,
    /// Another report with this ID has been counted.
    ReportReplayed,
    /// The aggregator cannot tell whether the report is valid, as when it is too old.
    ReportDropped,
    /// The share is encrypted to a key that the aggregator does not have.
    HpkeUnknownConfigId,
    /// The share does not decrypt.
    HpkeDecryptError,
    /// The proof that the measurement is valid does not hold.
    VdafVerifyError,
    /// A batch of fixed size is full. Only a foreign Helper can send this.
    BatchSaturated,
    /// The report is dated after the task's end.
    TaskExpired,
    /// The share does not decode, or has an extension.
    InvalidMessage,
    /// The report is dated too far in the future.
    ReportTooEarly,
    /// The report is dated before the task's start.
    TaskNotStarted,
    /// The upload is encrypted to a key that the Leader no longer has. The client should fetch the keys again.
    OutdatedConfig,
}

impl Reason {
    /// Every reason, in stored order.
    pub const ALL: [Self; 12] = [
        Self::BatchCollected,
        Self::ReportReplayed,
        Self::ReportDropped,
        Self::HpkeUnknownConfigId,
        Self::HpkeDecryptError,
        Self::VdafVerifyError,
        Self::BatchSaturated,
        Self::TaskExpired,
        Self::InvalidMessage,
        Self::ReportTooEarly,
        Self::TaskNotStarted,
        Self::OutdatedConfig,
    ];

    /// The name in DAP-18's registry, which files, metrics and the ledger use.
    pub fn name(self) -> &'static str {
        match self {
            Self::BatchCollected => "batch_collected",
            Self::ReportReplayed => "report_replayed",
            Self::ReportDropped => "report_dropped",
            Self::HpkeUnknownConfigId => "hpke_unknown_config_id",
            Self::HpkeDecryptError => "hpke_decrypt_error",
            Self::VdafVerifyError => "vdaf_verify_error",
            Self::BatchSaturated => "batch_saturated",
            Self::TaskExpired => "task_expired",
            Self::InvalidMessage => "invalid_message",
            Self::ReportTooEarly => "report_too_early",
            Self::TaskNotStarted => "task_not_started",
            Self::OutdatedConfig => "outdated_config",
        }
    }
}

impl std::fmt::Display for Reason {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.name())
    }
}

/// Why a whole request was refused: the `type` of a [`crate::Problem`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProblemType {
    /// The request does not decode, or breaks a rule that has no type of its own.
    InvalidMessage,
    /// The server has no task with this ID.
    UnrecognizedTask,
    /// The Helper has no aggregation job with this ID.
    UnrecognizedAggregationJob,
    /// The interval is not made of whole buckets.
    BatchInvalid,
    /// The batch has fewer reports than the task's minimum.
    InvalidBatchSize,
    /// The two aggregators differ on the batch's count or checksum.
    BatchMismatch,
    /// The two aggregators differ on which step an aggregation job has reached.
    StepMismatch,
    /// The interval overlaps a batch that is already collected.
    BatchOverlap,
    /// The report is encrypted to a key that the Leader no longer has.
    OutdatedConfig,
    /// The Leader will not take the report, as when its batch is closed.
    ReportRejected,
    /// The report is dated too far in the future.
    ReportTooEarly,
    /// The request's token is missing or wrong.
    UnauthorizedRequest,
    /// The aggregation parameter is not one that the VDAF takes.
    InvalidAggregationParameter,
    /// The request has an extension that the server does not know.
    UnsupportedExtension,
    /// The request's list of extensions is badly formed.
    InvalidExtension,
    /// The Helper opts out of a task that [taskprov](crate::taskprov) describes.
    InvalidTask,
}

impl ProblemType {
    /// The types that every draft registers.
    pub(crate) const COMMON: [Self; 8] = [
        Self::InvalidMessage,
        Self::UnrecognizedTask,
        Self::UnrecognizedAggregationJob,
        Self::BatchInvalid,
        Self::InvalidBatchSize,
        Self::BatchMismatch,
        Self::StepMismatch,
        Self::BatchOverlap,
    ];

    /// The end of the type's URN.
    pub(crate) fn token(self) -> &'static str {
        match self {
            Self::InvalidMessage => "invalidMessage",
            Self::UnrecognizedTask => "unrecognizedTask",
            Self::UnrecognizedAggregationJob => "unrecognizedAggregationJob",
            Self::BatchInvalid => "batchInvalid",
            Self::InvalidBatchSize => "invalidBatchSize",
            Self::BatchMismatch => "batchMismatch",
            Self::StepMismatch => "stepMismatch",
            Self::BatchOverlap => "batchOverlap",
            Self::OutdatedConfig => "outdatedConfig",
            Self::ReportRejected => "reportRejected",
            Self::ReportTooEarly => "reportTooEarly",
            Self::UnauthorizedRequest => "unauthorizedRequest",
            Self::InvalidAggregationParameter => "invalidAggregationParameter",
            Self::UnsupportedExtension => "unsupportedExtension",
            Self::InvalidExtension => "invalidExtension",
            Self::InvalidTask => "invalidTask",
        }
    }
}
