//! When collectors hear that the Helper refuses its share. This has no I/O.
//!
//! A refusal may be a proxy's, and makes collectors give up. So one that is not final reaches them only once it has lasted,
//! and the Leader goes on asking all the same.

use std::time::Duration;

use dap::{Bucket, Interval, Problem, ProblemType};
use state::control::BatchError;
use tokio::time::Instant;

use super::helper_share::NoShare;
use crate::{core::metadata::KnownTask, leader::peer::client::PeerError};

/// How long the Helper must have given the same refusal before collectors hear of it.
const REFUSAL_LASTS: Duration = Duration::from_secs(10);
/// The wait before a Helper is asked for its share again, if it was unavailable or its refusal has not lasted yet.
pub(super) const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// The wait before a Helper that has refused the batch is asked again.
pub(super) const ASK_REFUSED_AFTER: Duration = Duration::from_secs(10);

/// The refusal that every answer about one batch has been, and since when.
#[derive(Default)]
pub(super) struct Refusals(Option<(BatchError, Instant)>);

impl Refusals {
    /// Takes an answer without a share. Returns what collectors are to be told, if anything, and when to ask again.
    pub(super) fn on(
        &mut self,
        answer: &NoShare,
        is_final: impl Fn(BatchError) -> bool,
        now: Instant,
    ) -> (Option<BatchError>, Duration) {
        let last = self.0.take();
        let cause = match answer {
            NoShare::Lost => BatchError::Forgotten,
            NoShare::Peer(PeerError::Expired(_)) => BatchError::ExpiredAtHelper,
            NoShare::Peer(PeerError::Unavailable { .. }) | NoShare::Unfit(_) => {
                return (None, ASK_AGAIN_AFTER);
            }
            NoShare::Peer(PeerError::Refused(problem)) => match batch_error(problem) {
                Some(cause) => cause,
                None => return (None, ASK_REFUSED_AFTER),
            },
        };
        let (_, since) =
            *self.0.insert(last.filter(|&(earlier, _)| earlier == cause).unwrap_or((cause, now)));
        if is_final(cause) || now - since >= REFUSAL_LASTS {
            (Some(cause), ASK_REFUSED_AFTER)
        } else {
            (None, ASK_AGAIN_AFTER)
        }
    }
}

/// A refusal that is about the batch, and so is the collector's business too.
fn batch_error(problem: &Problem) -> Option<BatchError> {
    let errors = [
        (ProblemType::BatchMismatch, BatchError::Mismatch),
        (ProblemType::InvalidBatchSize, BatchError::TooSmall),
        (ProblemType::BatchOverlap, BatchError::Overlap),
        (ProblemType::BatchInvalid, BatchError::Expired),
    ];
    errors.into_iter().find(|(kind, _)| problem.is(*kind)).map(|(_, error)| error)
}

/// Whether the Helper would answer so if it held other reports of the batch, had released it with others, or had forgotten its ID.
pub(super) fn may_show_difference(task: &KnownTask, answer: &NoShare) -> bool {
    let NoShare::Peer(PeerError::Refused(problem)) = answer else { return false };
    batch_error(problem).is_some_and(|cause| cause != BatchError::Expired || task.dap().is_leader_selected())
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

    fn refusal(kind: ProblemType) -> NoShare {
        PeerError::Refused(Problem::new(dap::Draft::V09, kind, "no")).into()
    }

    #[test]
    fn a_refusal_is_timed_from_the_first_of_an_unbroken_series() {
        let (mut refusals, start) = (Refusals::default(), Instant::now());
        let mut told = |answer, spans| refusals.on(&answer, |_| false, start + spans * REFUSAL_LASTS).0;
        assert_eq!(told(refusal(ProblemType::BatchInvalid), 0), None);
        assert_eq!(told(refusal(ProblemType::BatchMismatch), 1), None);
        assert_eq!(told(PeerError::unavailable("down").into(), 1), None);
        assert_eq!(told(refusal(ProblemType::BatchMismatch), 2), None);
        assert_eq!(told(refusal(ProblemType::BatchMismatch), 3), Some(BatchError::Mismatch));
    }

    #[test]
    fn a_result_is_lost_only_if_the_helper_vouches_for_that() {
        let (mut refusals, start) = (Refusals::default(), Instant::now());
        let gone = PeerError::Refused(Problem::plain(410, "gone")).into();
        for now in [start, start + 1000 * REFUSAL_LASTS] {
            assert_eq!(refusals.on(&gone, |_| true, now).0, None);
        }
        assert_eq!(refusals.on(&NoShare::Lost, |_| true, start).0, Some(BatchError::Forgotten));
    }
}
