//! Which batches keep their buckets from other intervals, and what expiry does to a batch that has no result.
//!
//! Sealed buckets never change, so they can be added up in any interval. Only a result must overlap no other. From
//! format 5 on, a batch that cannot be released therefore costs only the buckets that are at fault:
//!
//! - One that the Helper refuses stands in nobody's way. It is still driven on, and whichever of two overlapping batches
//!   gets its result first dissolves the other. The Helper releases only one of them, so no refusal, true or false, can
//!   make the operators choose differently.
//! - One whose first bucket expires is dissolved. While the Helper may have released it, that waits until its last
//!   bucket expires too. That is so from the first request on, and a refusal does not end it: a proxy may have made it,
//!   and the Helper is asked again. Only the Helper's own word that the batch has expired there does.

use dap::{Bucket, Interval};

use crate::control::{Batch, BatchError, Batches, ClusterMetadata, Collection, Founded};
use crate::{Capability, Closed, TaskKey};

impl Collection {
    /// The intervals of the task's batches that have no result, in order.
    pub(super) fn unfinished(&self, task: TaskKey) -> Vec<Interval> {
        self.batches
            .pending_of(task)
            .filter(|&interval| self.batches.batches.contains_key(&(task, interval)))
            .collect()
    }

    /// Answers the jobs for each pending interval that `is_over`, and deletes its batch if it has one.
    pub(in crate::control) fn dissolve_where(&mut self, task: TaskKey, is_over: impl Fn(Interval) -> bool) {
        for interval in self.unfinished(task).into_iter().filter(|&interval| is_over(interval)) {
            self.batches.batches.remove(&(task, interval));
        }
        self.dismiss_where(task, is_over);
    }

    /// The earliest batch that the Helper may have released, and that has buckets on both sides of `edge`.
    pub(in crate::control) fn asked_across(
        &self,
        metadata: &ClusterMetadata,
        task: TaskKey,
        edge: Bucket,
    ) -> Option<Interval> {
        let is_asked = |&interval: &Interval| match self.batches.batches.get(&(task, interval)) {
            Some(Batch::Asked { .. }) => true,
            Some(Batch::Sealed { failure: Some(cause), .. }) => {
                *cause != BatchError::ExpiredAtHelper && metadata.format.has(Capability::LooseEdges)
            }
            _ => false,
        };
        self.batches
            .pending_of(task)
            .take_while(|it| it.start < edge)
            .filter(|it| it.end > edge)
            .find(is_asked)
    }

    /// Whether some bucket of `interval`, which is no batch, belongs to one that has or may get a result.
    pub(super) fn is_taken(
        &self,
        metadata: &ClusterMetadata,
        task: TaskKey,
        closed: &Closed,
        interval: Interval,
    ) -> bool {
        if self.has_released(metadata, task, interval) {
            return true;
        } else if !closed.any_sealed(interval) || !metadata.format.has(Capability::LooseEdges) {
            return closed.any_sealed(interval);
        }
        let key = |start| (task, Interval { start, end: Bucket(0) });
        let mut earlier = self.batches.batches.range(key(Bucket(0))..key(interval.end));
        earlier.any(|((_, other), batch)| {
            other.overlaps(&interval) && !matches!(batch, Batch::Sealed { failure: Some(_), .. })
        })
    }

    /// Frees the buckets of the batches that died in an earlier format. That did not record which of the others the
    /// Helper had been asked for, so it may have released any.
    pub(in crate::control) fn loosen_edges(&mut self) {
        let Batches { batches, pending, .. } = &mut self.batches;
        batches.retain(|key, _| pending.contains(key));
        for batch in batches.values_mut() {
            if let Batch::Sealed { lanes, failure: None } = batch {
                *batch = Batch::Asked { lanes: std::mem::take(lanes), share: None };
            }
        }
    }
}

impl Founded {
    /// Expires the task's buckets before `edge`, as far as they may be. The caller tells the nodes.
    pub(in crate::control) fn expire_buckets(&mut self, task: TaskKey, edge: Bucket) {
        let edge = self.collection.asked_across(&self.metadata, task, edge).map_or(edge, |batch| batch.start);
        if let Some(record) = self.metadata.tasks.get_mut(&task) {
            record.closed.expire_before(edge);
        }
        if self.metadata.format.has(Capability::LooseEdges) {
            self.collection.dissolve_where(task, |interval| interval.start < edge);
            self.collection.dissolve_selected(&self.metadata, task);
        } else {
            self.collection.expire_v4(task, edge);
        }
    }
}
