//! Counts of the uploads that the Leader turned away, as a lane keeps them.
//!
//! A refused upload is in no log entry, so each node counts its own and hands the counts to a lane in numbered
//! updates. A node that does not hear the outcome sends the same update to the same lane again. Invariants:
//! - An update is added at most once, however often and however late it arrives.
//! - A sender is forgotten only once every update that it has made is too old to be added.

use std::collections::BTreeMap;

use dap::{Bucket, Reason, Time};
use serde::{Deserialize, Serialize};
use serde_with::As;

use crate::{TaskKey, format::StoredLayout, message::requests};

requests! {
    V2 Command CountRefusals => bool;
    V2 Query ReadRefusals => Vec<(Bucket, RefusalReason, u64)>;
}

/// How far the watermark may move on before an update is too old to be added, and its sender can be forgotten.
const UPDATE_LIFETIME_SECS: u64 = 7 * 86_400;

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

/// Adds one update of a node's counts. The reply is false if it came too late to tell whether it is a repeat.
#[derive(Debug, Serialize, Deserialize)]
pub struct CountRefusals {
    /// A random name for one life of a node's process.
    pub sender: [u8; 16],
    /// The update's sequence number. A sender gives a lane a new update only once the lane has answered the
    /// last.
    pub number: u64,
    /// Control's watermark when the update was made.
    pub made_at: Time,
    /// The refusals since the sender's last update.
    pub counts: RefusalCounts,
}

/// Asks for a lane's part of one task's counts.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadRefusals(pub TaskKey);

/// The counts that one lane has been given.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Refusals {
    tasks: BTreeMap<TaskKey, BTreeMap<(Bucket, RefusalReason), u64>>,
    /// The number of each sender's last update, and the latest time at which it made any.
    senders: BTreeMap<[u8; 16], (u64, Time)>,
}

impl Refusals {
    /// Adds an update unless it has been added before. `watermark` is the lane's, and never goes back.
    pub(crate) fn count(&mut self, update: CountRefusals, watermark: Time) -> bool {
        let is_recent = |made_at: Time| watermark < made_at.plus(UPDATE_LIFETIME_SECS);
        self.senders.retain(|_, (_, made_at)| is_recent(*made_at));
        if !is_recent(update.made_at) {
            return false;
        }
        let last = self.senders.get(&update.sender).copied();
        if last.is_none_or(|(number, _)| number < update.number) {
            let latest = last.map_or(update.made_at, |(_, made_at)| made_at.max(update.made_at));
            self.senders.insert(update.sender, (update.number, latest));
            for ((task, reason, bucket), count) in update.counts {
                let total = self.tasks.entry(task).or_default().entry((bucket, reason)).or_default();
                *total = total.saturating_add(count);
            }
        }
        true
    }

    /// Removes and returns the task's counts in each bucket that `is_over`.
    pub(crate) fn take(
        &mut self,
        task: TaskKey,
        is_over: impl Fn(Bucket) -> bool,
    ) -> Vec<((Bucket, RefusalReason), u64)> {
        let Some(counts) = self.tasks.get_mut(&task) else { return Vec::new() };
        let taken = counts.extract_if(.., |&(bucket, _), _| is_over(bucket)).collect();
        if counts.is_empty() {
            self.tasks.remove(&task);
        }
        taken
    }

    /// One task's counts, in the order of their buckets.
    pub(crate) fn read(&self, ReadRefusals(task): ReadRefusals) -> Vec<(Bucket, RefusalReason, u64)> {
        let counts = self.tasks.get(&task).into_iter().flatten();
        counts.map(|(&(bucket, reason), &count)| (bucket, reason, count)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn update(sender: u8, number: u64, made_at: u64) -> CountRefusals {
        let counts = [((TaskKey(1), RefusalReason::TooLarge, Bucket(7)), 1)].into();
        CountRefusals { sender: [sender; 16], number, made_at: Time(made_at), counts }
    }

    fn total(refusals: &Refusals) -> u64 {
        refusals.read(ReadRefusals(TaskKey(1))).iter().map(|(_, _, count)| count).sum()
    }

    #[test]
    fn an_update_that_arrives_again_after_later_ones_is_added_once() {
        let mut refusals = Refusals::default();
        for (sender, number) in [(1, 0), (1, 0), (1, 1), (2, 0), (1, 0), (1, 1)] {
            assert!(refusals.count(update(sender, number, 0), Time(0)));
        }
        assert_eq!(total(&refusals), 3);
    }

    #[test]
    fn a_forgotten_senders_update_is_not_added_again() {
        let (mut refusals, later) = (Refusals::default(), UPDATE_LIFETIME_SECS);
        assert!(refusals.count(update(1, 0, 0), Time(0)));
        assert!(refusals.count(update(2, 0, later), Time(later)));
        assert_eq!(refusals.senders.len(), 1);
        assert!(!refusals.count(update(1, 0, 0), Time(later)));
        assert_eq!(total(&refusals), 2);
    }
}
