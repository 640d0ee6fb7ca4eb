//! The queries that add up what many tasks have used in a range of time.

use dap::Interval;
use serde::{Deserialize, Serialize};

use crate::{TaskKey, aggregates::Counts, message::requests};

requests! {
    since V6;
    Query ReadUsage => Vec<Counts>;
    Query CountResults => Vec<u64>;
}

/// Asks a lane or a shard for the sum of each task's counts in these buckets.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadUsage(pub Vec<(TaskKey, Interval)>);

/// Asks control how many of each task's results begin in these buckets.
#[derive(Debug, Serialize, Deserialize)]
pub struct CountResults(pub Vec<(TaskKey, Interval)>);
