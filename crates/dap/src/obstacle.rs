//! What a splitsum Leader adds to its refusal of a batch, so that a collector need not guess how to go on.

use serde::{Deserialize, Serialize};

use crate::Time;

/// Why an interval will never have a result. It is an extension member of a problem document (RFC 9457, section 3.2).
///
/// DAP's refusals do not say whether they are final, nor which buckets are at fault. A refusal with an obstacle does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Obstacle {
    /// The interval overlaps a batch that has a result. This is the earliest such batch.
    Collected {
        /// The start of its first bucket.
        start: Time,
        /// The end of its last bucket.
        end: Time,
    },
    /// The interval's first bucket has expired.
    Expired {
        /// The end of the expired buckets that follow one another from there.
        until: Time,
    },
    /// An operator has lost the sums or the result of one of the interval's buckets.
    Lost {
        /// The start of the first that is known to be lost, if the interval has several buckets.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        first: Option<Time>,
    },
    /// The Leader selects the batches, and may have forgotten one with this number. It has gone on from a later one.
    LostBefore {
        /// The next number that can have a result.
        batch: u32,
    },
    /// The task has moved to another Leader within the interval.
    Moved {
        /// The edge from which the buckets are that Leader's.
        at: Time,
    },
    /// The interval is below the minimum, and can take no more reports.
    Short,
    /// The same, and the task has ended, so that no later bucket can make up for it or give a batch.
    Ended,
}
