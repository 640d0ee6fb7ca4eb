//! The errors of the protocol code. One that is the node's own is kept apart from one that is the request's fault.

use state::{Format, GroupId, control::BatchError};

use crate::env::{GroupError, NO_ROOM};

/// A failure of the node or its cluster, which may pass. It fails the attempt and never the report, so a client
/// sees 503 and may send the same request again.
#[derive(Clone, Debug, thiserror::Error)]
pub enum TransientError {
    /// The node does not yet have the cluster's metadata or time.
    #[error("this node has not yet reached its cluster")]
    Starting,
    /// The node cannot take this work now. The cause is safe to show to a client.
    #[error("{0}")]
    Busy(&'static str),
    /// A Raft group refused a request, or did not answer it.
    #[error("{group}: {error}")]
    Group {
        /// The group that was asked.
        group: GroupId,
        /// Whether the request may still take effect.
        error: GroupError,
    },
    /// The request needs this format version, which some member may be unable to read.
    #[error("this needs format version {0}, and the cluster has not been raised to it: upgrade every node")]
    NotRaised(Format),
    /// Any other fault of this node, such as a log entry that it cannot read.
    #[error("{0}")]
    Local(String),
}

impl TransientError {
    pub(crate) fn local(cause: impl ToString) -> Self {
        Self::Local(cause.to_string())
    }

    /// Whether a command that failed with this error may still have been applied.
    pub(crate) fn is_unknown(&self) -> bool {
        !matches!(self, Self::Group { error: GroupError::Refused(_), .. } | Self::NotRaised(_))
    }

    /// Whether a group refused an entry because its disks do not meet the entry's need.
    pub(crate) fn is_lack_of_room(&self) -> bool {
        matches!(self, Self::Group { error: GroupError::Refused(cause), .. } if cause == NO_ROOM)
    }
}

/// Why a DAP request to either role failed.
#[derive(Debug)]
pub enum RequestError {
    /// The body cannot be decoded, or does not suit the task. The decoder's problem document says why.
    Invalid(dap::Problem),
    /// The batch that the request names cannot be collected.
    Batch(BatchError),
    /// The same, and the Leader knows that this is final.
    Obstructed(BatchError, dap::Obstacle),
    /// No collection job has this ID.
    UnknownCollectionJob,
    /// No aggregation job has this ID.
    UnknownAggregationJob,
    /// The request continues an aggregation job, but Prio3 finishes every report in the first step.
    AlreadyFinished,
    /// An aggregation job with this ID was made with another body.
    JobIdReused,
    /// The Leader has had this aggregation job [cancelled](crate::wire::vouching::Ask::Cancel).
    JobCancelled,
    /// The aggregation job would need too much memory.
    JobTooLarge {
        /// The most reports that a job of the task may hold.
        reports: usize,
    },
    /// A [test job](crate::wire::test_job) does not hold exactly one report.
    InvalidTestJob,
    /// Nothing is wrong with the request. It may or may not have taken effect, and should be sent again.
    Transient(TransientError),
}

impl From<dap::Problem> for RequestError {
    fn from(error: dap::Problem) -> Self {
        Self::Invalid(error)
    }
}

impl From<BatchError> for RequestError {
    fn from(error: BatchError) -> Self {
        Self::Batch(error)
    }
}

impl From<TransientError> for RequestError {
    fn from(error: TransientError) -> Self {
        Self::Transient(error)
    }
}
