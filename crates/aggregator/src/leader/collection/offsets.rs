//! Takes the Leader's [own report](state::control::OwnReport) out of the batch in which its Helper has counted it.
//!
//! The Helper is asked for a share with that report in its count and checksum, and the Leader subtracts the Helper's share of
//! the report from its own. So the collector gets the exact count and totals of the others, and the minimum applies to those.
//!
//! The Helper's answers to such reports may have been lost, or its task set up anew. So while it finds a mismatch, it is asked with
//! each other set of them. It gives a share only for the reports that it has, so a wrong guess cannot make a wrong total.

use std::collections::BTreeMap;

use crypto::BatchAggregation;
use dap::{Interval, ProblemType, collect::ShareRequest};
use state::{GroupId, control::ReadOwnReport};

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
    /// That of each report which may be in the batch.
    each: Vec<BatchAggregation>,
    /// The sets that are yet to be tried, the next one last. Each has a bit for every report.
    untried: Vec<u32>,
}

impl Offsets {
    pub(super) async fn of(core: &Core, task: &KnownTask, batch: Interval) -> Result<Self, TransientError> {
        // With selected batches, a test's is never collected.
        if task.dap().is_leader_selected() {
            return Ok(Self::default());
        }
        let Some(own) = core.read(GroupId::CONTROL, &ReadOwnReport(task.key)).await? else {
            return Ok(Self::default());
        };
        let mut reports =
            BTreeMap::from_iter(own.doubted.into_iter().map(|it| (it.id, (it.time, it.offset))));
        reports.extend((own.is_counted != Some(false)).then_some((own.id, (own.time, own.offset))));
        reports.retain(|_, (time, offset)| {
            // A repair may have changed the task's type.
            offset.expose_share().len() == task.verifier.shape().output_bytes()
                && batch.contains(task.dap().bucket_of(*time))
        });
        let likely =
            reports.keys().position(|&id| id == own.id && !own.shows_difference).map_or(0, |at| 1 << at);
        let mut untried = Vec::from_iter(0..1u32 << reports.len());
        untried.sort_by_key(|set| (set ^ likely).count_zeros());
        let each = reports.into_values().map(|(_, offset)| offset).collect();
        let mut offsets = Self { each, untried, ..Self::default() };
        offsets.move_on();
        Ok(offsets)
    }

    /// Moves on to another offset, if there is one.
    pub(super) fn move_on(&mut self) -> bool {
        let Some(set) = self.untried.pop() else { return false };
        self.likely = BatchAggregation::default();
        (0..)
            .zip(&self.each)
            .filter(|(at, _)| set >> at & 1 == 1)
            .for_each(|(_, offset)| self.likely.add(offset));
        true
    }

    /// What to ask of the Helper, given the request for the reports that the Leader has counted.
    pub(super) fn added_to(&self, NamedRequest { request, selector }: &NamedRequest) -> NamedRequest {
        let checksum = std::array::from_fn(|at| request.checksum[at] ^ self.likely.checksum[at]);
        let request = ShareRequest { count: request.count + self.likely.count, checksum, ..*request };
        NamedRequest { request, selector: selector.clone() }
    }

    /// Moves on to another offset, if there is one and the `error` speaks against this one.
    pub(super) fn tries_other(&mut self, error: &NoShare) -> bool {
        let is_mismatch =
            matches!(error, NoShare::Peer(PeerError::Refused(it)) if it.is(ProblemType::BatchMismatch));
        is_mismatch && self.move_on()
    }
}
