//! Takes the Leader's [own report](state::control::OwnReport) out of the batch in which its Helper has counted it.
//!
//! The Helper is asked for a share with that report in its count and checksum, and the Leader subtracts the Helper's share of
//! the report from its own. So the collector gets the exact count and totals of the others, and the minimum applies to those.
//!
//! The Helper's answer to that report may have been lost, or its task set up anew. So if it finds a mismatch, it is asked the
//! other way. It gives a share only for the reports that it has, so a wrong guess cannot make a wrong total.

use crypto::BatchAggregation;
use dap::{Interval, ProblemType, collect::ShareRequest};
use state::{Capability, GroupId, control::ReadOwnReport};

use super::helper_share::NoShare;
use crate::{
    core::{Core, metadata::KnownTask},
    error::TransientError,
    leader::peer::client::PeerError,
    share::NamedRequest,
};

/// The [offset](BatchAggregation::into_offset) that a batch most likely needs, and any other that it may need.
#[derive(Default)]
pub(super) struct Offsets {
    pub likely: BatchAggregation,
    other: Option<BatchAggregation>,
}

impl Offsets {
    pub(super) async fn of(core: &Core, task: &KnownTask, batch: Interval) -> Result<Self, TransientError> {
        // With selected batches, a test's is never collected.
        if !core.can(Capability::OwnReports) || task.dap().is_leader_selected() {
            return Ok(Self::default());
        }
        let own = core.read(GroupId::CONTROL, &ReadOwnReport(task.key)).await?.filter(|own| {
            // A repair may have changed the task's type.
            let fits = own.offset.expose_share().len() == task.verifier.shape().output_bytes();
            fits && own.is_counted != Some(false) && batch.contains(task.dap().bucket_of(own.time))
        });
        Ok(match own {
            None => Self::default(),
            Some(own) if own.shows_difference => Self { other: Some(own.offset), ..Self::default() },
            Some(own) => Self { likely: own.offset, other: Some(BatchAggregation::default()) },
        })
    }

    /// What to ask of the Helper, given the request for the reports that the Leader has counted.
    pub(super) fn added_to(&self, NamedRequest { request, selector }: &NamedRequest) -> NamedRequest {
        let checksum = std::array::from_fn(|at| request.checksum[at] ^ self.likely.checksum[at]);
        let request = ShareRequest { count: request.count + self.likely.count, checksum, ..*request };
        NamedRequest { request, selector: selector.clone() }
    }

    /// Moves on to the other offset, if there is one and the `error` speaks against this one.
    pub(super) fn tries_other(&mut self, error: &NoShare) -> bool {
        let is_mismatch =
            matches!(error, NoShare::Peer(PeerError::Refused(it)) if it.is(ProblemType::BatchMismatch));
        self.other.take_if(|_| is_mismatch).map(|other| self.likely = other).is_some()
    }
}
