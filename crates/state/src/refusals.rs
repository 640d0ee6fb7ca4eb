//! Counts of the uploads that the Leader turned away, as a lane keeps them.
//!
//! A refused upload is in no log entry, so each node counts its own and hands the counts to a lane in numbered
//! batches. A node that does not hear the outcome sends the same batch to the same lane again. Invariants:
//! - A batch is added at most once, however often and however late it arrives.
//! - A sender is forgotten only once every batch that it has made is too old to be added.

use std::collections::BTreeMap;

use dap::{Bucket, Reason, Time};
use serde::{Deserialize, Serialize};
use serde_with::As;

use crate::{TaskKey, format::StoredLayout, message::requests};

requests! {
    since V2;
    170: Command CountRefusals => bool;
    171: Query ReadRefusals => Vec<(Bucket, RefusalReason, u64)>;
}

/// How far the watermark may move on before a batch is too old to be added, and its sender can be forgotten.
const BATCH_LIFETIME_SECS: u64 = 7 * 86_400;

/// Why an upload was turned away. Stored data numbers these by position, so new reasons go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RefusalReason {
    /// The report failed a check, or the body could not be decoded.
    Report(#[serde(with = "As::<StoredLayout>")] Reason),
    /// The answer was 503. The client may have sent the report again, and this very upload may have been stored.
    Unavailable,
    /// The body was larger than the task allows.
    TooLarge,
    /// The body did not arrive in time.
    TooSlow,
    /// The method, the content type or the draft in the URL was not the task's.
    WrongProtocol,
}

impl RefusalReason {
    /// Every reason.
    pub fn all() -> impl Iterator<Item = Self> {
        let of_requests = [Self::Unavailable, Self::TooLarge, Self::TooSlow, Self::WrongProtocol];
        Reason::ALL.into_iter().map(Self::Report).chain(of_requests)
    }

    /// Its name in the ledger and the metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::Report(reason) => reason.name(),
            Self::Unavailable => "unavailable",
            Self::TooLarge => "too_large",
            Self::TooSlow => "too_slow",
            Self::WrongProtocol => "wrong_protocol",
        }
    }
}

/// How many uploads were refused, for each task, reason and bucket.
pub type RefusalCounts = BTreeMap<(TaskKey, RefusalReason, Bucket), u64>;

/// One batch of a node's counts. The reply is false if it came too late to tell whether it is a repeat.
#[derive(Debug, Serialize, Deserialize)]
pub struct CountRefusals {
    /// A random name for one run of a node's process.
    pub sender: [u8; 16],
    /// It rises with each batch. A sender gives a lane a new one only once the lane has answered the last.
    pub number: u64,
    /// Control's watermark when the batch was made.
    pub made_at: Time,
    pub counts: RefusalCounts,
}

/// Asks for a lane's part of one task's counts.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadRefusals(pub TaskKey);

/// The counts that one lane has been given.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Refusals {
    tasks: BTreeMap<TaskKey, BTreeMap<(Bucket, RefusalReason), u64>>,
    /// The number of each sender's last batch, and the latest time at which it made any.
    senders: BTreeMap<[u8; 16], (u64, Time)>,
}

impl Refusals {
    /// Adds a batch unless it has been added before. `watermark` is the lane's, and never goes back.
    pub fn count(&mut self, batch: CountRefusals, watermark: Time) -> bool {
        let is_recent = |made_at: Time| watermark < made_at.plus(BATCH_LIFETIME_SECS);
        self.senders.retain(|_, (_, made_at)| is_recent(*made_at));
        if !is_recent(batch.made_at) {
            return false;
        }
        let last = self.senders.get(&batch.sender).copied();
        if last.is_none_or(|(number, _)| number < batch.number) {
            let latest = last.map_or(batch.made_at, |(_, made_at)| made_at.max(batch.made_at));
            self.senders.insert(batch.sender, (batch.number, latest));
            for ((task, reason, bucket), count) in batch.counts {
                let total = self.tasks.entry(task).or_default().entry((bucket, reason)).or_default();
                *total = total.saturating_add(count);
            }
        }
        true
    }

    /// One task's counts, in the order of their buckets.
    pub fn read(&self, ReadRefusals(task): ReadRefusals) -> Vec<(Bucket, RefusalReason, u64)> {
        let counts = self.tasks.get(&task).into_iter().flatten();
        counts.map(|(&(bucket, reason), &count)| (bucket, reason, count)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn batch(sender: u8, number: u64, made_at: u64) -> CountRefusals {
        let counts = [((TaskKey(1), RefusalReason::TooLarge, Bucket(7)), 1)].into();
        CountRefusals { sender: [sender; 16], number, made_at: Time(made_at), counts }
    }

    fn total(refusals: &Refusals) -> u64 {
        refusals.read(ReadRefusals(TaskKey(1))).iter().map(|(_, _, count)| count).sum()
    }

    #[test]
    fn a_batch_that_arrives_again_after_later_ones_is_added_once() {
        let mut refusals = Refusals::default();
        for (sender, number) in [(1, 0), (1, 0), (1, 1), (2, 0), (1, 0), (1, 1)] {
            assert!(refusals.count(batch(sender, number, 0), Time(0)));
        }
        assert_eq!(total(&refusals), 3);
    }

    #[test]
    fn a_forgotten_senders_batch_is_not_added_again() {
        let (mut refusals, later) = (Refusals::default(), BATCH_LIFETIME_SECS);
        assert!(refusals.count(batch(1, 0, 0), Time(0)));
        assert!(refusals.count(batch(2, 0, later), Time(later)));
        assert_eq!(refusals.senders.len(), 1);
        assert!(!refusals.count(batch(1, 0, 0), Time(later)));
        assert_eq!(total(&refusals), 2);
    }
}
