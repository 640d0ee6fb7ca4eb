//! What follows from control's going back in time, whether by a restore, a recovery or an old copy of its disks.

use dap::{Bucket, Role, Time};

use crate::control::{Founded, Loss, TaskSettings};
use crate::{Capability, TaskKey};

impl Founded {
    /// Goes on with a task of which control may have forgotten anything up to the time `until`. The forgotten past may have numbered
    /// batches, and filled one further. If reports are dropped, `first_open` is the bucket after theirs.
    pub(super) fn go_back(&mut self, task: TaskKey, until: Time, first_open: Option<Bucket>) {
        self.collection.skip_numbers(&self.metadata, task, until);
        self.collection.skip_helpers_numbers(&self.metadata, task, until);
        self.collection.doubt_filling(&self.metadata, task);
        first_open.into_iter().for_each(|edge| self.lose_before(task, edge));
    }

    /// The same for every task, after a rollback that was noticed at this time.
    pub(super) fn take_all_back(&mut self, noticed_at: Time) {
        for task in Vec::from_iter(self.metadata.tasks.keys().copied()) {
            self.go_back(task, noticed_at.plus(TaskSettings::MAX_LEAD_SECS), None);
        }
    }

    /// Takes it as certain that control's disks are old copies, which concerns every partner's tasks.
    pub(super) fn notice_copy(&mut self, now: Time) {
        self.date_copy(now);
        self.await_partners_times();
        self.outrun_revisions(now);
        self.take_all_back(now);
    }

    /// Marks the results that an old copy may have shortened.
    pub(super) fn date_copy(&mut self, noticed_at: Time) {
        let known = &mut self.change_metadata().copy_noticed_at;
        *known = Some(noticed_at).max(*known);
        self.note_rollback();
    }

    /// Closes every bucket of which a task may have accepted a report by this time. A Leader's operator knows why its own expire, but
    /// a Helper calls them lost, so that its Leader is told.
    pub(super) fn drop_reports(&mut self, task: TaskKey, time: Time) {
        let dap = &self.metadata.tasks[&task].settings.task;
        let releases_early = dap.is_leader_selected();
        let now = if releases_early { time } else { time.plus(TaskSettings::MAX_LEAD_SECS) };
        let edge =
            Loss { now, lost_at: None, releases_early, keeps_last: false }.first_open(|it| dap.bucket_of(it));
        let is_told =
            self.metadata.identity.role == Role::Helper && self.metadata.format.has(Capability::LossesByTask);
        if releases_early || is_told { self.lose_before(task, edge) } else { self.expire_buckets(task, edge) }
    }
}
