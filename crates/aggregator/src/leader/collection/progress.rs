//! What a collector is told of its job.

use dap::{Obstacle, Time};
use state::control::{BatchError, ResultBody};
use transport::Stage;

/// How far a collection job has got.
pub enum CollectionState {
    /// The batch has its result, whose message is the encoded `Collection`.
    Finished(ResultBody),
    /// The batch has no result yet.
    Waiting {
        /// What it waits for.
        stage: Stage,
        /// When another poll is worth while. It is zero only if the batch waits for nothing else.
        poll_in_secs: u64,
        /// A later end at which a short interval would still be short.
        short_until: Option<Time>,
    },
    /// The Leader has found the interval below its minimum size, for good. A wider one can still be asked for, and is short
    /// too if it ends by this time.
    TooSmall(Obstacle, Option<Time>),
    /// The Leader selects the task's batches, and has no full one for this query. No job was made.
    NoFullBatch {
        /// It is [`Stage::Short`] if no report from before the request is left to verify.
        stage: Stage,
        /// The task has ended, so none ever will be full.
        has_ended: bool,
    },
    /// The Helper refuses the batch. The Leader goes on asking, so this is not final.
    HelperRefuses(BatchError),
    /// The interval overlaps a batch that has no result, or did so. That batch may give way, so this is not final either.
    OverlapsForNow,
}
