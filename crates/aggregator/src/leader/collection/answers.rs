//! When the Helper's answer to a request for its share is believed. This has no I/O.
//!
//! The path to the Helper may damage a request or a reply, so no single answer is acted on. A share is stored for good,
//! and only the collector can decrypt it. A refusal makes collectors give up.
//!
//! The rules for shares are for a Helper that does not [vouch](crate::vouching). One that does proves its share.

use std::time::Duration;

use bytes::Bytes;
use dap::{Bucket, Ciphertext, Interval};
use state::control::BatchError;
use tokio::time::Instant;

use crate::core::metadata::KnownTask;

/// How long the Helper must have given the same refusal before collectors hear of it.
const REFUSAL_LASTS: Duration = Duration::from_secs(10);
/// How long requests for another copy of a share must have failed in other ways, before the Helper is tested.
const OUTAGE_LASTS: Duration = Duration::from_secs(600);
/// How many copies of a share are compared. With fewer, one that was replaced whole would look like a fresh encryption.
const COPIES_COMPARED: usize = 3;

/// What the Helper has answered about one batch.
#[derive(Default)]
pub(super) struct Answers {
    /// The latest copies of its share, the oldest first. Each is a well-formed ciphertext.
    copies: Vec<Bytes>,
    /// The refusal that every answer has been since this moment.
    refusal: Option<(BatchError, Instant)>,
    /// When the Helper is tested, if no other copy has come by then.
    test_at: Option<Instant>,
    /// That test has shown other software at work.
    is_at_work: bool,
}

/// What follows when a request for a further copy has failed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Next {
    AskAgain,
    /// Find out whether the Helper, or the path to it, is just out of order.
    TestHelper,
    /// Store the latest copy as it is.
    Settle,
}

impl Answers {
    /// Notes a copy of the share, and returns it if it can be stored.
    ///
    /// That is so once it has come twice. Some Helpers encrypt afresh for each reply, and their copies have nothing in
    /// common. Those cannot confirm each other, so the last is taken as it is.
    pub(super) fn note_share(&mut self, share: Bytes) -> Option<Bytes> {
        (self.refusal, self.test_at, self.is_at_work) = (None, None, false);
        if self.copies.contains(&share) {
            return Some(share);
        }
        if self.copies.len() == COPIES_COMPARED {
            self.copies.remove(0);
        }
        self.copies.push(share.clone());
        let parts = Vec::from_iter(self.copies.iter().filter_map(|copy| Ciphertext::decode(copy).ok()));
        let is_fresh = |(at, one): (usize, &Ciphertext<'_>)| {
            parts[..at].iter().all(|other| other.enc != one.enc && other.payload != one.payload)
        };
        (parts.len() == COPIES_COMPARED && parts.iter().enumerate().all(is_fresh)).then_some(share)
    }

    /// Notes an answer that was neither a share nor a refusal of the batch.
    pub(super) fn note_nothing(&mut self) {
        self.refusal = None;
    }

    /// Notes a refusal, and returns whether it has lasted.
    pub(super) fn note_refusal(&mut self, cause: BatchError, now: Instant) -> bool {
        let since = self.refusal.filter(|&(earlier, _)| earlier == cause).map_or(now, |(_, since)| since);
        self.refusal = Some((cause, since));
        now - since >= REFUSAL_LASTS
    }

    /// Whether any copy has come.
    pub(super) fn has_copy(&self) -> bool {
        !self.copies.is_empty()
    }

    /// The latest copy, confirmed or not.
    pub(super) fn last_copy(&self) -> Option<Bytes> {
        self.copies.last().cloned()
    }

    /// Notes that a request for a further copy has failed. A Helper may give its share only once, however it words its
    /// refusal. That is believed if the failures last, and go on just after a test has passed. An outage is waited out.
    pub(super) fn note_no_further_copy(&mut self, is_refused: bool, now: Instant) -> Next {
        if self.is_at_work {
            return Next::Settle;
        }
        let at = now + if is_refused { REFUSAL_LASTS } else { OUTAGE_LASTS };
        let test_at = *self.test_at.insert(self.test_at.map_or(at, |earlier| earlier.min(at)));
        if now >= test_at { Next::TestHelper } else { Next::AskAgain }
    }

    /// Notes whether the test has shown other software at work. If not, the wait begins again.
    pub(super) fn note_test(&mut self, is_at_work: bool) {
        (self.test_at, self.is_at_work) = (None, is_at_work);
    }
}

/// Whether a refusal is final: the Helper has vouched for it, or the Leader can see the reason itself. A first bucket from
/// before the task's start can have no report that counts, and an operator may have expired it.
pub(super) fn is_borne_out(task: &KnownTask, interval: Interval, cause: BatchError) -> bool {
    matches!(cause, BatchError::ExpiredAtHelper | BatchError::Forgotten)
        || (cause == BatchError::Expired && task.precedes_start(interval.start))
}

/// Whether the task's start explains a refusal that has lasted. The operator that has not moved holds reports of a bucket from
/// before the start, or has released it. No interval with that bucket can then be collected, though its later buckets can.
pub(super) fn is_due_to_a_move(task: &KnownTask, interval: Interval, cause: BatchError) -> bool {
    match cause {
        BatchError::Mismatch | BatchError::Overlap => task.precedes_start(interval.start),
        BatchError::TooSmall => task.precedes_start(Bucket(interval.end.0 - 1)),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which of these copies, each given by its `enc` and its payload, is the first to be believed.
    fn believed(copies: &[(u8, u8)]) -> Option<usize> {
        let mut answers = Answers::default();
        copies.iter().position(|&(enc, payload)| {
            let mut bytes = Vec::new();
            Ciphertext { config_id: 1, enc: &[enc], payload: &[payload] }.encode(&mut bytes);
            answers.note_share(bytes.into()).is_some()
        })
    }

    #[test]
    fn a_share_is_believed_once_it_has_come_twice() {
        assert_eq!(believed(&[(1, 1), (1, 1)]), Some(1));
        assert_eq!(believed(&[(1, 2), (1, 1), (1, 1)]), Some(2));
        assert_eq!(believed(&[(1, 1), (9, 9), (1, 1)]), Some(2));
        assert_eq!(believed(&[(1, 2), (2, 1), (1, 3), (1, 4), (1, 1)]), None);
    }

    #[test]
    fn a_helper_that_encrypts_afresh_is_believed_at_its_third_copy() {
        assert_eq!(believed(&[(1, 1), (2, 2), (3, 3)]), Some(2));
    }

    /// This is open: only the collector's key could tell a damaged third copy from a fresh encryption.
    #[test]
    #[should_panic(expected = "the damaged copy is stored")]
    fn a_damaged_copy_from_a_helper_that_encrypts_afresh_is_not_believed() {
        assert_ne!(believed(&[(1, 1), (2, 2), (3, 3 ^ 0x80)]), Some(2), "the damaged copy is stored");
    }

    #[test]
    fn a_refusal_is_timed_from_the_first_of_an_unbroken_series() {
        let (mut answers, start) = (Answers::default(), Instant::now());
        assert!(!answers.note_refusal(BatchError::Expired, start));
        assert!(!answers.note_refusal(BatchError::Mismatch, start + REFUSAL_LASTS));
        answers.note_nothing();
        assert!(!answers.note_refusal(BatchError::Mismatch, start + 2 * REFUSAL_LASTS));
        assert!(answers.note_refusal(BatchError::Mismatch, start + 3 * REFUSAL_LASTS));
    }
}
