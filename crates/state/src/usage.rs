//! What many tasks have used in a range of time, and the sizes of their reports.
//!
//! Each client chooses its keys, so a task's reports need not have one size. A group notes the sizes that it is shown, and any
//! other report counts as one of the [usual size](dap::Shape::report_bytes).

use std::iter::Sum;

use dap::{Bucket, Interval};
use serde::{Deserialize, Serialize};

use crate::{TaskKey, aggregates::Counts, by_bucket::ByBucket, message::requests};

requests! {
    V6 Query ReadUsage => Vec<Counts>;
    V6 Query CountResults => Vec<u64>;
    V8 Query ReadSizes => Vec<Sizes>;
}

/// Asks a lane or a shard for the sum of each task's counts in these buckets.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadUsage(pub Vec<(TaskKey, Interval)>);

/// Asks control how many of each task's results begin in these buckets.
#[derive(Debug, Serialize, Deserialize)]
pub struct CountResults(pub Vec<(TaskKey, Interval)>);

/// Asks a lane or a shard for the sizes that it has noted of each task's reports in these buckets.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadSizes(pub Vec<(TaskKey, Interval)>);

/// Some stored reports whose sizes are known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sizes {
    /// How many they are.
    pub reports: u64,
    /// What they took as uploads.
    pub bytes: u64,
}

impl Sizes {
    /// The bytes of `billed` of the `stored` reports, which include these. The others that are stored have `usual_bytes` each.
    /// Those that are left out count as of the mean size.
    pub fn bill(self, billed: u64, stored: u64, usual_bytes: u64) -> u64 {
        let all = self.bytes + stored.saturating_sub(self.reports) * usual_bytes;
        (u128::from(all) * u128::from(billed) / u128::from(stored.max(1))) as u64
    }
}

impl Sum for Sizes {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |a, b| Self { reports: a.reports + b.reports, bytes: a.bytes + b.bytes })
    }
}

impl ByBucket<Sizes> {
    pub(crate) fn add(&mut self, task: TaskKey, bucket: Bucket, more: Sizes) {
        let sizes = self.get_or_default(task, bucket);
        *sizes = [*sizes, more].into_iter().sum();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_that_were_not_measured_have_the_usual_size_and_duplicates_the_mean() {
        let measured = Sizes { reports: 2, bytes: 700 };
        assert_eq!([5, 4].map(|billed| measured.bill(billed, 5, 100)), [1000, 800]);
        assert_eq!(Sizes::default().bill(0, 0, 100), 0);
    }
}
