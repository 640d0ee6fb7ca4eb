//! Deleting results and answered collection jobs once they are old.
//!
//! Both go by control's *age*, which counts the steps of the watermark. It stands still while the cluster is down, and never
//! runs ahead of real time. So a collector has all of `keep_results` to fetch a result, however late that was released.

use std::collections::BTreeMap;

use dap::{Bucket, Interval, Role};
use serde::{Deserialize, Serialize};

use super::collection_jobs::{MAX_JOBS, Sequence};
use crate::control::{Advance, ClusterMetadata, Collection, Declined, Founded, TaskRecord, TaskSettings};
use crate::{Capability, TaskKey, archive::Kind, message::requests};

/// No answered job goes for its age before this.
const JOB_SECS: u64 = 3600;

requests! {
    V6 Command KeepResults => Result<(), Declined>;
}

handlers! { commands: keep_results; }

/// Sets [`TaskRecord::keep_results_secs`](crate::control::TaskRecord::keep_results_secs).
#[derive(Debug, Serialize, Deserialize)]
pub struct KeepResults(pub TaskKey, pub Option<u64>);

impl KeepResults {
    /// Refuses a span within which an outage could keep a result from its Leader or its collector.
    pub fn check(secs: Option<u64>) -> Result<(), Declined> {
        Declined::unless(secs.is_none_or(|secs| secs >= 86_400), "keep_results: it must be at least a day")
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Ages {
    /// Control's age. It is zero until format 6.
    pub(super) secs: u64,
    /// For each task with more than its share of answered jobs: an age, and the first job that was answered after that.
    pub(super) jobs: BTreeMap<TaskKey, (u64, Sequence)>,
}

impl ClusterMetadata {
    /// How long after its release each of a task's results is deleted.
    ///
    /// A Helper never learns that its share has reached the Leader's disks, and cannot make it again. So it keeps the share at
    /// least until the batch would have expired without one. The batch's first bucket may only have begun at the release.
    pub(super) fn keeps_results_for(&self, record: &TaskRecord) -> Option<u64> {
        let (asked, settings) = (record.keep_results_secs?, &record.settings);
        if self.identity.role == Role::Leader || !self.format.has(Capability::LastingShares) {
            return Some(asked);
        }
        let until_end = settings.task.time_precision_secs.saturating_add(TaskSettings::MAX_LEAD_SECS);
        Some(asked.max(settings.expire_after_secs.saturating_add(until_end)))
    }
}

impl Collection {
    /// Follows a step of the watermark.
    pub(in crate::control) fn grow_older(&mut self, metadata: &ClusterMetadata, step_secs: u64) {
        if metadata.format.has(Capability::Archives) {
            self.ages.secs += step_secs.min(Advance::EVERY_SECS);
        }
    }

    pub(super) fn delete_results_older_than(&mut self, task: TaskKey, secs: u64) {
        self.archive.delete_before(task, Kind::Body, self.ages.secs.saturating_sub(secs));
        let [first, last] = [0, u64::MAX].map(|at| (task, Interval::of(Bucket(at))));
        let is_gone =
            |(_, it): &(_, Interval), _: &mut _| self.archive.find(task, Kind::Body, it.end.0).is_none();
        self.second_copies.extract_if(first..=last, is_gone).for_each(drop);
    }

    /// Most collectors never delete a job. So a task keeps old ones only as far as its share of one pool goes.
    pub(super) fn evict_old_jobs(&mut self, metadata: &ClusterMetadata, task: TaskKey) {
        let share = MAX_JOBS / metadata.tasks.len();
        let Some(jobs) = self.batches.jobs.get_mut(&task).filter(|jobs| jobs.read().answered() > share)
        else {
            return;
        };
        let now = (self.ages.secs, jobs.read().next_answer());
        let mark = self.ages.jobs.entry(task).or_insert(now);
        if now.0 > mark.0 + JOB_SECS {
            jobs.change(|jobs| jobs.evict_answered_before(std::mem::replace(mark, now).1, share));
        }
    }
}

impl Founded {
    pub(in crate::control) fn keep_results(
        &mut self,
        KeepResults(task, secs): KeepResults,
    ) -> Result<(), Declined> {
        if self.metadata.task(task)?.keep_results_secs != secs {
            self.change_task(task).keep_results_secs = secs;
        }
        Ok(())
    }
}
