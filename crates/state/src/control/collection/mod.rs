//! Collecting: batches, the requests for them, and their results.

mod ages;
mod batches;
mod collection_jobs;
mod demands;
mod overlap;
mod requests;
mod results;
mod second_copies;
mod selected_past;
mod selection;
mod sweep;

use std::collections::BTreeMap;

use dap::Bucket;

pub use self::{ages::*, batches::*, demands::*, requests::*, results::*, second_copies::*, selection::*};
use crate::{
    TaskKey,
    archive::{Archive, Kind},
};

handlers! { ages, batches, demands, requests, results, second_copies, selection }

part! {
    /// Every task's batches, requests and results. Its methods only read the metadata, and see no other part of control.
    Collection {
        batches: Batches,
        /// Holds the [results].
        archive: Archive,
        ages: Ages,
        /// The bodies that collectors get in place of these results' own, from format 6 on.
        second_copies: BTreeMap<ResultKey, bytes::Bytes>,
        holds: Holds,
        /// The first task that the next step of the watermark [sweeps](sweep), from format 6 on.
        sweeps_from: TaskKey,
        demands: Demands,
        /// The batches of each task that has a `batch_size`, from format 6 on.
        selections: BTreeMap<TaskKey, Selection>,
    }
}

impl Collection {
    /// A task's releases stay, and so do the dates of its selected batches, for the bill.
    pub(super) fn forget_task(&mut self, task: TaskKey) {
        self.holds.extract_if((task, Bucket(0))..=(task, Bucket(u64::MAX)), |_, _| true).for_each(drop);
        self.dissolve_where(task, |_| true);
        self.batches.jobs.remove(&task);
        self.selections.entry(task).and_modify(Selection::forget_jobs);
        self.ages.jobs.remove(&task);
        self.archive.delete_before(task, Kind::Body, u64::MAX);
        self.second_copies.retain(|&(of, _), _| of != task);
    }

    pub(super) fn note_restore(&mut self) {
        self.selections.values_mut().for_each(Selection::forget_jobs);
    }
}
