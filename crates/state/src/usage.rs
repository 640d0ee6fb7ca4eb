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
    /// The bytes of the `billed` reports. One that is not among these has `usual_bytes`. If these are more, they include duplicates
    /// that were found before format 9, and so not [taken off](crate::lane::CreateJobWithSizes). Those count as of the mean size.
    pub fn bill(self, billed: u64, usual_bytes: u64) -> u64 {
        match billed.checked_sub(self.reports) {
            Some(unmeasured) => self.bytes + unmeasured * usual_bytes,
            None => (u128::from(self.bytes) * u128::from(billed) / u128::from(self.reports)) as u64,
        }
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

    /// Takes reports off a bucket whose sizes have not been archived.
    pub(crate) fn take_off(&mut self, task: TaskKey, bucket: Bucket, less: Sizes) {
        if self.get(task, bucket).is_some() {
            let sizes = self.get_or_default(task, bucket);
            sizes.reports = sizes.reports.saturating_sub(less.reports);
            sizes.bytes = sizes.bytes.saturating_sub(less.bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_that_were_not_measured_have_the_usual_size_and_duplicates_that_are_still_in_the_mean() {
        let measured = Sizes { reports: 2, bytes: 700 };
        assert_eq!([5, 2, 1].map(|billed| measured.bill(billed, 100)), [1000, 700, 350]);
        assert_eq!(Sizes::default().bill(0, 100), 0);
    }
}
